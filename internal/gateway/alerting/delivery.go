package alerting

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A failed delivery is repeated after a delay that doubles between these.
	minDeliveryDelay, maxDeliveryDelay = time.Second, 30 * time.Second
	// silencePollInterval is how often a silenced instance checks whether its silence has ended.
	silencePollInterval = 2 * time.Second
	// A tenant has at most maxTenantSendCount requests in flight, and maxDestinationSendCount to one destination.
	maxTenantSendCount, maxDestinationSendCount = 64, 8
)

// sendSlots bounds one tenant's requests in flight, so that a destination that does not answer leaves slots for its others. The zero value is ready.
type sendSlots struct {
	mutex        sync.Mutex // Guards the fields below.
	total        *semaphore.Weighted
	destinations map[api.AlertDestination]*destinationSlots
}

type destinationSlots struct {
	*semaphore.Weighted
	referenceCount int
}

// runInSlot calls send once there is a slot for destination.
func (s *sendSlots) runInSlot(ctx context.Context, destination api.AlertDestination, send func() error) error {
	s.mutex.Lock()
	if s.total == nil {
		s.total, s.destinations = semaphore.NewWeighted(maxTenantSendCount), map[api.AlertDestination]*destinationSlots{}
	}
	slots := cmp.Or(s.destinations[destination], &destinationSlots{Weighted: semaphore.NewWeighted(maxDestinationSendCount)})
	s.destinations[destination], slots.referenceCount = slots, slots.referenceCount+1
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if slots.referenceCount--; slots.referenceCount == 0 {
			delete(s.destinations, destination)
		}
	}()
	for _, limit := range []*semaphore.Weighted{slots.Weighted, s.total} {
		if err := limit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer limit.Release(1)
	}
	return send()
}

// requestDeliveryLocked starts or wakes a goroutine for each destination with notifications, so that none delays another.
func (r *ruleRunner) requestDeliveryLocked() {
	for _, requests := range r.deliveryRequests {
		signal(requests)
	}
	for _, destination := range r.state.listDestinations() {
		if r.deliveryRequests[destination] == nil && r.state.hasDeliveries(destination, r.tenant.GetTime()) {
			requests := make(chan struct{}, 1)
			r.deliveryRequests[destination] = requests
			r.tenant.tasks.Go(func() { r.runDeliveries(destination, requests) })
		}
	}
}

// signal fills the buffer of requests, which has room for one signal.
func signal(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// runDeliveries sends notifications to destination while the state has any.
func (r *ruleRunner) runDeliveries(destination api.AlertDestination, requests <-chan struct{}) {
	t := r.tenant
	var retryAt time.Time
	var resends resendSchedule
	for delay := minDeliveryDelay; t.lifetime.Err() == nil; {
		t.mutex.Lock()
		state, silences := r.state, r.listSilencesLocked()
		hasDeliveries := state.hasDeliveries(destination, t.GetTime())
		if !state.hasDeliveries(state.Notifier.AlertDestination, t.GetTime()) {
			r.undeliveredCount, r.deliveryErr = 0, nil
		}
		if !hasDeliveries {
			delete(r.deliveryRequests, destination)
			t.mutex.Unlock()
			return
		}
		t.mutex.Unlock()
		to, wait, isResend := state.Notifier, silencePollInterval, destination.Alertmanager != "" && resends.isDue()
		to.AlertDestination = destination
		planned := r.planDeliveries(&state, destination, silences, isResend)
		if time.Now().Before(retryAt) {
			wait = time.Until(retryAt)
		} else if len(planned) > 0 {
			done, err := r.sendNotifications(to, planned)
			r.recordDeliveries(destination, done, err)
			if err != nil {
				retryAt, delay = time.Now().Add(delay/2+rand.N(delay/2)), min(2*delay, maxDeliveryDelay)
			} else {
				delay = minDeliveryDelay
				resends.recordRequest(done, isResend)
			}
			continue
		}
		select {
		case <-requests:
		case <-time.After(wait):
		case <-t.lifetime.Done():
		}
	}
}

// planDeliveries is planNotifications, and also sets undeliveredCount. It takes a turn at the CPU, since it compares each instance with each silence.
func (r *ruleRunner) planDeliveries(state *State, destination api.AlertDestination, silences []Silence, resends bool) []notification {
	t, now, undeliveredCount := r.tenant, r.tenant.GetTime(), 0
	if destination != state.Notifier.AlertDestination {
		return state.planFormerResolutions(destination, now, resends)
	}
	slot, err := t.cpuSlots.NewJob(t.ref.ID, tenant.DefaultWeight).Acquire(t.lifetime)
	if err != nil {
		return nil
	}
	defer slot.Release()
	for index := range state.Instances {
		if i := &state.Instances[index]; i.isUndelivered() && !isSilenced(silences, r.id, i, now) {
			undeliveredCount++
		}
	}
	t.mutex.Lock()
	r.undeliveredCount = undeliveredCount
	t.mutex.Unlock()
	return state.planNotifications(r.id, silences, now, resends)
}

// sendNotifications returns the steps that are done. It starts no request after the first failure.
func (r *ruleRunner) sendNotifications(to notifier, planned []notification) (done []notification, _ error) {
	t := r.tenant
	var requests [][]notification
	for _, step := range planned {
		switch {
		case step.outcome == deliverySilenced:
			done = append(done, step)
			t.metrics.notifications.WithLabelValues("silenced").Inc()
		case to.Alertmanager != "" && requests != nil:
			requests[0] = append(requests[0], step)
		default:
			requests = append(requests, []notification{step})
		}
	}
	// In a fixed order, a message that the webhook always refuses would hold back the later ones.
	rand.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	if index := slices.IndexFunc(requests, func(steps []notification) bool { return steps[0].isHealthAlert() }); index > 0 {
		requests[0], requests[index] = requests[index], requests[0]
	}
	var mutex sync.Mutex // Guards done.
	group, ctx := errgroup.WithContext(t.lifetime)
	group.SetLimit(maxDestinationSendCount)
	for _, steps := range requests {
		group.Go(func() error {
			return t.sendSlots.runInSlot(ctx, to.AlertDestination, func() error {
				sent, err := r.sendRequest(to, steps)
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					done = append(done, sent...)
				}
				return err
			})
		})
	}
	err := group.Wait()
	return done, err
}

// sendRequest first checks the claim, so that a gateway that was paused does not report a firing that its successor has resolved.
// It omits the steps that have become obsolete while they waited for a slot, and returns the others.
func (r *ruleRunner) sendRequest(to notifier, steps []notification) (sent []notification, _ error) {
	t := r.tenant
	err := t.noteFencing(t.Store.CheckAlertClaim(t.lifetime, t.shard.claim))
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	state := r.state
	t.mutex.Unlock()
	if steps = slices.DeleteFunc(steps, func(step notification) bool { return !state.maySend(to.AlertDestination, step, t.GetTime()) }); len(steps) == 0 {
		return nil, nil
	}
	alerts := make([]notify.Alert, len(steps))
	for index, step := range steps {
		alerts[index] = r.buildAlert(to, step)
	}
	if to.Alertmanager != "" {
		err = t.sender.SendToAlertmanager(t.lifetime, to.Alertmanager, alerts, r.tenant.GetTime())
	} else {
		err = t.sender.SendToWebhook(t.lifetime, to.Webhook, to.ExternalURL, alerts[0])
	}
	label := "delivered"
	if err != nil {
		label = "failed"
	}
	t.metrics.notifications.WithLabelValues(label).Add(float64(len(steps)))
	return steps, err
}

func (r *ruleRunner) buildAlert(to notifier, step notification) notify.Alert {
	alert := notify.Alert{
		Status: notify.StatusFiring, Fingerprint: step.Fingerprint, StartsAt: step.StartsAt, GeneratorURL: to.ExternalURL + "/#/alerts/" + r.id,
		Labels: map[string]string{nameLabel: r.id, tenantLabel: r.tenant.ref.ID}, Annotations: map[string]string{"summary": to.Title},
	}
	if to.Description != "" {
		alert.Annotations["description"] = to.Description
	}
	maps.Copy(alert.Labels, step.Labels)
	maps.Copy(alert.Annotations, step.Values)
	if step.outcome == deliveredResolution {
		alert.Status, alert.EndsAt = notify.StatusResolved, step.EndsAt
	}
	return alert
}

// recordDeliveries marks the steps that are done. The marks hold even if they cannot be stored yet, since losing one only repeats a notification.
func (r *ruleRunner) recordDeliveries(destination api.AlertDestination, done []notification, deliveryErr error) {
	t, now := r.tenant, r.tenant.GetTime()
	t.mutex.Lock()
	isFormer := destination != r.state.Notifier.AlertDestination
	if !isFormer {
		r.deliveryErr = deliveryErr
	}
	t.mutex.Unlock()
	// The next evaluation repeats a failed write, and reports it.
	if r.applyUnsavedChange(func(s *State) { s.markDelivered(destination, done, now) }) {
		_ = r.updateState(nil)
	}
	if isFormer && deliveryErr != nil {
		_ = r.updateState(func(s *State, _ changeInput) error {
			s.abandonResolutions(destination, now.Add(-maxFinalDeliveryTime))
			return nil
		})
	}
}
