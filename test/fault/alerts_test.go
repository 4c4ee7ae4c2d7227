package fault

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// alertWindow is both the range and the interval of the rules, so that each event is in one window, and a skipped window loses a firing.
const alertWindow = 10 * time.Second

// alertedTenant sends events with two kinds of label: "steady", and one that changes with each window.
type alertedTenant struct {
	key      string
	client   *client.Client
	receiver *notifytest.Receiver

	mutex sync.Mutex // Guards windows.
	// windows has each label and end of a window for which an event was sent. It is true if one was acknowledged before that end.
	windows map[labelledWindow]bool
}

type labelledWindow struct {
	label string
	end   int64
}

func (a *alertedTenant) sendEvents(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for retry.Sleep(ctx, time.Second) {
		requests.Go(func() {
			now := time.Now()
			end := now.Truncate(alertWindow).Add(alertWindow)
			labels := []string{"steady", fmt.Sprint("until-", end.Unix())}
			var body []byte
			for _, label := range labels {
				body = fmt.Appendf(body, `{"_time": %q, "label": %q}`+"\n", now.Format(time.RFC3339Nano), label)
			}
			attemptCtx, cancel := context.WithDeadline(context.WithoutCancel(ctx), end)
			defer cancel()
			_, err := a.client.Ingest(attemptCtx, client.IngestRequest{Table: tenant.Logs, Body: body})
			isAcknowledged := err == nil && time.Now().Before(end)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			for _, label := range labels {
				window := labelledWindow{label, end.Unix()}
				a.windows[window] = a.windows[window] || isAcknowledged
			}
		})
	}
}

// checkNotifications compares the windows in which the delivered instances fired with those that had events.
func (a *alertedTenant) checkNotifications() error {
	firings, resolutions := map[string]notifytest.Notification{}, map[string]notifytest.Notification{}
	for _, n := range a.receiver.List() {
		key := fmt.Sprint(n.Labels["label"], " ", n.StartsAt.Unix())
		received := map[string]map[string]notifytest.Notification{notify.StatusFiring: firings, notify.StatusResolved: resolutions}[n.Status]
		if earlier, isRepeated := received[key]; isRepeated && (earlier.Key != n.Key || !earlier.EndsAt.Equal(n.EndsAt)) {
			return fmt.Errorf("two notifications of %s differ: %+v and %+v", key, earlier, n)
		} else if _, hasFired := firings[key]; n.Status == notify.StatusResolved && !hasFired {
			return fmt.Errorf("%s was resolved before it fired", key)
		}
		received[key] = n
	}
	if len(firings) != len(resolutions) {
		return fmt.Errorf("the firings are %v, and the resolutions %v", slices.Sorted(maps.Keys(firings)), slices.Sorted(maps.Keys(resolutions)))
	}
	covered := map[labelledWindow]bool{}
	for key, n := range resolutions {
		for end := n.StartsAt; end.Before(n.EndsAt); end = end.Add(alertWindow) {
			window := labelledWindow{n.Labels["label"], end.Unix()}
			if _, hadEvents := a.windows[window]; !hadEvents || covered[window] {
				return fmt.Errorf("%s fired in the window %v, which has no event or another instance", key, window)
			}
			covered[window] = true
		}
	}
	for window, isAcknowledged := range a.windows {
		if isAcknowledged && !covered[window] {
			return fmt.Errorf("the window %v has an acknowledged event, and is in none of the instances %v", window, slices.Sorted(maps.Keys(resolutions)))
		}
	}
	return nil
}

func TestAlertsAreDeliveredThroughKillsPausesAndALostQuorum(t *testing.T) {
	h := startHarness(t, options{})
	h.startLoad()
	ctx, stopEvents := context.WithCancel(t.Context())
	defer stopEvents()
	var senders sync.WaitGroup
	tenants := make([]*alertedTenant, 6)
	for index := range tenants {
		key := h.CreateTenant(fmt.Sprint("alerted-", index), nil)
		a := &alertedTenant{key: key, client: h.Admin.WithToken(key), receiver: notifytest.Start(t), windows: map[labelledWindow]bool{}}
		a.receiver.IsDead.Store(index == 0)
		_, err := a.client.PutAlert(t.Context(), api.AlertRule{
			ID: "labels", Title: "Labels", SQL: "SELECT label, count(*) AS n FROM logs GROUP BY 1", Range: tenant.Duration(alertWindow), Every: tenant.Duration(alertWindow),
			AlertDestination: api.AlertDestination{Webhook: a.receiver.URL},
		})
		require.NoError(t, err)
		tenants[index] = a
		senders.Go(func() { a.sendEvents(ctx) })
	}
	waitForState := func(gateway string, expected api.AlertState) {
		t.Helper()
		for _, a := range tenants {
			direct := client.New(client.Config{URLs: []string{h.GetNode(gateway).URL}, Token: a.key, MaxAttempts: 1})
			h.waitUntil(fmt.Sprint("a rule is ", expected), func(ctx context.Context) error {
				alert, err := direct.GetAlert(ctx, "labels")
				if err == nil && (alert.State != expected || len(alert.Instances) == 0) {
					return fmt.Errorf("the rule is %+v", alert)
				}
				return err
			})
			direct.CloseIdleConnections()
		}
	}
	waitForState("gateway-0", api.AlertFiring)

	resumeWriters := h.pauseNodes(h.listNames("writer")...)
	waitForState("gateway-0", api.AlertNoData)
	resumeGateway := h.pauseNodes("gateway-0") // It returns with queries and states that its successor has overtaken.
	resumeWriters()
	waitForState("gateway-1", api.AlertFiring)
	resumeGateway()

	restartMembers := h.killNodes("metastore-0", "metastore-1")
	for _, name := range []string{"gateway-0", "gateway-1", "query-worker-0"} {
		h.killNodes(name)()
	}
	waitForState("gateway-1", api.AlertNoData)
	restartMembers()
	stopEvents()
	senders.Wait()
	for _, a := range tenants[1:] {
		h.waitUntil("the notifications match the events", func(context.Context) error { return a.checkNotifications() })
	}
	require.Empty(t, tenants[0].receiver.List())
	tenants[0].receiver.IsDead.Store(false)
	h.checkPromises()
	h.waitUntil("the revived webhook has every notification", func(context.Context) error { return tenants[0].checkNotifications() })
	for _, a := range tenants {
		assert.NoError(t, a.checkNotifications())
		assert.Greater(t, len(a.windows), 2*3, "the events span at least four windows")
	}
}

func TestAlertsOfAGatewayThatReachesNoQueryWorker(t *testing.T) {
	h := startHarness(t, options{})
	receiver := notifytest.Start(t)
	defer h.partitionNetwork([]string{"gateway-0"}, h.listNames("query-worker"), allPackets)()
	const tenantCount = 8
	for index := range tenantCount {
		_, err := h.Admin.WithToken(h.CreateTenant(fmt.Sprint("alerted-", index), nil)).PutAlert(t.Context(), api.AlertRule{
			ID: "silent", Title: "No events", SQL: "SELECT count(*) AS n FROM logs HAVING n = 0", AlertDestination: api.AlertDestination{Webhook: receiver.URL},
		})
		require.NoError(t, err)
	}
	h.waitUntil("every rule has fired", func(context.Context) error {
		keys := map[string]bool{} // A notification can be delivered more than once.
		for _, n := range receiver.List() {
			keys[n.Key] = true
		}
		if len(keys) != tenantCount {
			return fmt.Errorf("the webhook has %d distinct notifications", len(keys))
		}
		return nil
	})
	h.waitForMetric("zorvane_alert_notifications_total", 1, "gateway-0")
}

// putErrorRule saves a rule whose query fails in a window that has a status that is not a number. It returns the client of a new tenant.
func (h *harness) putErrorRule(limits map[string]any, receiver *notifytest.Receiver) *client.Client {
	owner := h.Admin.WithToken(h.CreateTenant("alerted", limits))
	_, err := owner.PutAlert(h.t.Context(), api.AlertRule{
		ID: "errors", Title: "Errors", SQL: "SELECT status FROM logs WHERE CAST(status AS INTEGER) >= 500", Range: tenant.Duration(alertWindow), Every: tenant.Duration(alertWindow),
		AlertDestination: api.AlertDestination{Webhook: receiver.URL},
	})
	require.NoError(h.t, err)
	return owner
}

func (h *harness) ingestStatus(owner *client.Client, eventTime time.Time, status string) {
	_, err := owner.Ingest(h.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"_time": %q, "status": %q}`, eventTime.Format(time.RFC3339Nano), status)})
	require.NoError(h.t, err)
}

// waitForEvaluation waits until the rule of putErrorRule has evaluated the window that ends at end, or a later one.
func (h *harness) waitForEvaluation(owner *client.Client, end time.Time) {
	h.t.Helper()
	h.waitUntil("the rule has caught up", func(ctx context.Context) error {
		alert, err := owner.GetAlert(ctx, "errors")
		if err == nil && alert.EvaluatedThrough.Before(end) {
			return fmt.Errorf("the rule is %+v", alert)
		}
		return err
	})
}

func TestFailedWindowDoesNotSkipTheOtherWindowsOfAnOutage(t *testing.T) {
	h := startHarness(t, options{})
	owner := h.putErrorRule(nil, notifytest.Start(t))
	h.waitForEvaluation(owner, time.Now().Add(-alertWindow))
	resumeWriters := h.pauseNodes(h.listNames("writer")...)
	firstEnd := time.Now().Add(2 * time.Second).Truncate(alertWindow).Add(alertWindow)
	h.ingestStatus(owner, firstEnd.Add(-time.Second), "unknown")
	h.ingestStatus(owner, firstEnd.Add(time.Second), "503")
	time.Sleep(time.Until(firstEnd.Add(alertWindow))) // The second window becomes due in the outage.
	resumeWriters()
	h.waitForEvaluation(owner, firstEnd.Add(alertWindow))
	history, err := owner.GetAlertHistory(t.Context(), "errors")
	require.NoError(t, err)
	require.Len(t, history.Instances, 2)
	require.Equal(t, map[string]string{"status": "503"}, history.Instances[0].Labels)
	require.Equal(t, map[string]string{"zorvane_health": "degraded"}, history.Instances[1].Labels)
	require.True(t, history.Instances[1].StartsAt.Equal(firstEnd))
}

// A read waits for a frozen object store for longer than a short query_timeout.
func TestFrozenObjectStoreSkipsNoWindowWithAShortQueryTimeout(t *testing.T) {
	h := startHarness(t, options{})
	owner := h.putErrorRule(map[string]any{"query_timeout": "3s"}, notifytest.Start(t))
	firstEnd := time.Now().Add(5 * time.Second).Truncate(alertWindow).Add(alertWindow)
	h.ingestStatus(owner, firstEnd.Add(-time.Second), "503")
	require.NoError(t, owner.CallJSON(t.Context(), http.MethodPost, "/v1/query", map[string]any{"sql": "SELECT 1", "wait_for_ingest": true}, nil))
	resumeStores := h.pauseNodes(h.listNames("object-store")...)
	time.Sleep(time.Until(firstEnd.Add(5 * time.Second)))
	resumeStores()
	h.waitForEvaluation(owner, firstEnd)
	history, err := owner.GetAlertHistory(t.Context(), "errors")
	require.NoError(t, err)
	require.Len(t, history.Instances, 1)
}

func TestAlertsIgnoreTheWrongClockOfAGateway(t *testing.T) {
	h := startHarness(t, options{})
	ctx, stopEvents := context.WithCancel(t.Context())
	defer stopEvents()
	var senders sync.WaitGroup
	tenants := make([]*alertedTenant, 6)
	for index := range tenants {
		tenants[index] = h.createAlertedTenant(fmt.Sprint("alerted-", index))
		senders.Go(func() { tenants[index].sendEvents(ctx) })
	}
	h.setFailpoint("clock/skew", "1h", "gateway-0")
	h.setFailpoint("clock/skew", "-1h", "gateway-1")
	time.Sleep(2 * alertWindow) // A whole window has events, and is scheduled under the skew.
	stopEvents()
	senders.Wait()
	for _, a := range tenants {
		h.waitUntil("the notifications match the events", func(context.Context) error { return a.checkNotifications() })
	}
}
