package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// SetReadinessCheck makes check decide the node's /readyz. A node is ready once it does its share of its role's work, so
// that a rolling restart may stop the next one. Until this call it is not ready.
func (n *Node) SetReadinessCheck(check func() error) { n.readinessCheck.Store(&check) }

// SetWaitReason makes /readyz fail with reason, whatever the readiness check says, until a call with nil.
func (n *Node) SetWaitReason(reason error) { n.waitReason.Store(&reason) }

func (n *Node) checkReadiness() error {
	if reason := n.waitReason.Load(); reason != nil && *reason != nil {
		return *reason
	}
	if _, reason := n.GetImpairment(); reason != nil {
		return reason
	}
	if check := n.readinessCheck.Load(); check != nil {
		return (*check)()
	}
	return errors.New("the node is starting")
}

// WaitUntilReady reports whether the node became ready before ctx ended.
func (n *Node) WaitUntilReady(ctx context.Context) bool {
	const pollInterval = 500 * time.Millisecond
	for retry.Sleep(ctx, pollInterval) {
		if n.checkReadiness() == nil {
			return true
		}
	}
	return false
}

func (n *Node) newReadinessGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_node_ready", Help: "1 if /readyz answers 200."}, func() float64 {
		if n.checkReadiness() != nil {
			return 0
		}
		return 1
	})
}

func (n *Node) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	if err := n.checkReadiness(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// CheckReady returns nil if the node whose internal listener is at url is ready, and otherwise the reason.
func CheckReady(ctx context.Context, client *rpc.Client, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("unreachable: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // The status is an answer even if the body is cut.
	return errors.New(strings.TrimSpace(string(reason)))
}
