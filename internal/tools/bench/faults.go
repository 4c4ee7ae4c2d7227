package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

const readyPollInterval = 50 * time.Millisecond

func (t Target) findLocalNode(name string) (devcluster.Node, error) {
	index := slices.IndexFunc(t.Nodes, func(n devcluster.Node) bool { return n.Name == name && n.PID > 0 })
	if index < 0 {
		return devcluster.Node{}, fmt.Errorf("the development cluster in --data-dir has no node %q", name)
	}
	return t.Nodes[index], nil
}

// excludeGateways returns t without the gateways among the named nodes, as a load balancer would see it during their fault.
func (t Target) excludeGateways(names []string) (Target, error) {
	for _, name := range names {
		n, err := t.findLocalNode(name)
		if err != nil {
			return t, err
		}
		t.GatewayURLs = slices.DeleteFunc(slices.Clone(t.GatewayURLs), func(url string) bool { return url == n.URL })
	}
	if len(t.GatewayURLs) == 0 {
		return t, errors.New("--kill and --freeze leave no gateway")
	}
	return t, nil
}

// signalNodes reads the current process IDs first, since the supervisor restarts nodes.
func (t Target) signalNodes(names []string, signal syscall.Signal) (err error) {
	if t.DataDirectory != "" {
		if t.Nodes, err = devcluster.ReadNodes(t.DataDirectory); err != nil {
			return err
		}
	}
	for _, name := range names {
		n, signalErr := t.findLocalNode(name)
		if signalErr == nil {
			signalErr = syscall.Kill(n.PID, signal)
		}
		err = errors.Join(err, signalErr)
	}
	return err
}

// pauseNodes stops the named nodes until end. It resumes them even if ctx ends.
func (t Target) pauseNodes(ctx context.Context, names []string, end time.Time) error {
	err := t.signalNodes(names, syscall.SIGSTOP)
	retry.Sleep(ctx, time.Until(end))
	return errors.Join(err, t.signalNodes(names, syscall.SIGCONT))
}

func (t Target) selectNodeNames(isSelected func(devcluster.Node) bool) (names []string) {
	for _, n := range t.Nodes {
		if isSelected(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (t Target) listNodeNames(role string) []string {
	return t.selectNodeNames(func(n devcluster.Node) bool { return n.Role == role })
}

// killWorkers kills every query worker. The supervisor starts new ones.
func (t Target) killWorkers() error {
	return t.signalNodes(t.listNodeNames("query-worker"), syscall.SIGKILL)
}

// waitUntilReady returns once every node of role is ready.
func (t Target) waitUntilReady(ctx context.Context, role string) error {
	for _, n := range t.Nodes {
		for isReady := n.Role != role; !isReady; {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.InternalURL+"/readyz", nil)
			if err != nil || !retry.Sleep(ctx, readyPollInterval) {
				return fmt.Errorf("wait for %s: %w", n.Name, errors.Join(err, ctx.Err()))
			}
			if response, err := http.DefaultClient.Do(request); err == nil {
				isReady = response.Body.Close() == nil && response.StatusCode == http.StatusOK
			}
		}
	}
	return nil
}
