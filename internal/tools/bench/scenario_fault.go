package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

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

func (t Target) signalNodes(names []string, signal syscall.Signal) (err error) {
	for _, name := range names {
		n, signalErr := t.findLocalNode(name)
		if signalErr == nil {
			signalErr = syscall.Kill(n.PID, signal)
		}
		err = errors.Join(err, signalErr)
	}
	return err
}

// listNodeNames returns the names of the nodes of role.
func (t Target) listNodeNames(role string) (names []string) {
	for _, n := range t.Nodes {
		if n.Role == role {
			names = append(names, n.Name)
		}
	}
	return names
}

// replaceWorkers kills every query worker after delay, unless that is 0. The supervisor starts new ones.
func (t Target) replaceWorkers(ctx context.Context, delay time.Duration) error {
	if delay == 0 || !retry.Sleep(ctx, delay) {
		return nil
	}
	names := t.listNodeNames("query-worker")
	if len(names) == 0 {
		return errors.New("--replace-workers-at needs the development cluster in --data-dir")
	}
	return t.signalNodes(names, syscall.SIGKILL)
}

// injectFaults kills and freezes nodes once the noise is at its full rate. It resumes them even if ctx ends.
func (s *scenarioRun) injectFaults(ctx context.Context) error {
	if !s.hasFault() || !retry.Sleep(ctx, time.Until(s.noisyBlocks[0].start.Add(s.getRampTime()))) {
		return nil
	}
	err := errors.Join(s.target.signalNodes(s.Kill, syscall.SIGKILL), s.target.signalNodes(s.Freeze, syscall.SIGSTOP))
	retry.Sleep(ctx, time.Until(s.noisyBlocks[0].end))
	return errors.Join(err, s.target.signalNodes(s.Freeze, syscall.SIGCONT))
}
