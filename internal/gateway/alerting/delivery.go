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
	// resendInterval is how often an Alertmanager gets the firing instances again, since it forgets them when it restarts.
	resendInterval = time.Minute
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

// notification is one step in the delivery of an instance.
type notification struct {
	instance
	// outcome is the Delivery of the instance after the step.
	outcome delivery
}

// planNotifications returns the next step for each fingerprint that has one, so that a destination gets those of one fingerprint in order.
func (s *State) planNotifications(ruleID string, silences []Silence, now time.Time, resends bool) (planned []notification) {
	fingerprints := map[string]bool{}
	for _, i := range s.Instances {
		step := notification{instance: i, outcome: deliveredFiring}
		switch {
		case fingerprints[i.Fingerprint] || !i.isUndelivered() && (!resends || i.getState() != api.AlertFiring):
			continue
		case isSilenced(silences, ruleID, &i, now):
			if step.outcome = deliverySilenced; i.isActive() {
				continue
			}
		case i.Delivery == deliveredFiring && !i.isActive():
			step.outcome = deliveredResolution
		}
		planned, fingerprints[i.Fingerprint] = append(planned, step), true
	}
	return planned
}

// markDelivered applies the outcomes of done to the instances that still exist, and reports whether that changed s.
func (s *State) markDelivered(done []notification) (hasChanged bool) {
	for _, step := range done {
		index := slices.IndexFunc(s.Instances, func(i instance) bool {
			return i.Fingerprint == step.Fingerprint && i.StartsAt.Equal(step.StartsAt) && i.Delivery == step.Delivery
		})
		if index >= 0 && step.outcome != step.Delivery {
			s.Instances[index].Delivery, hasChanged = step.outcome, true
		}
	}
	return hasChanged
}

// hasDeliveries reports whether a notification is or may become due without a change of s.
func (s *State) hasDeliveries() bool {
	return s.Notifier.hasDestination() && slices.ContainsFunc(s.Instances, func(i instance) bool {
		return i.isUndelivered() || s.Notifier.Alertmanager != "" && i.getState() == api.AlertFiring
	})
}

// requestDeliveryLocked starts or wakes the goroutine that delivers the rule's notifications.
func (r *ruleRunner) requestDeliveryLocked() {
	switch {
	case r.isDelivering:
		select {
		case r.deliveryRequests <- struct{}{}:
		default:
		}
	case r.state.hasDeliveries():
		r.isDelivering = true
		r.tenant.tasks.Go(r.runDeliveries)
	}
}

// runDeliveries sends notifications while the state has any.
func (r *ruleRunner) runDeliveries() {
	t := r.tenant
	var resentAt, retryAt time.Time
	var failedDestination api.AlertDestination
	for delay := minDeliveryDelay; t.lifetime.Err() == nil; {
		t.mutex.Lock()
		state, silences := r.state, t.silences
		if r.isDelivering = state.hasDeliveries(); !r.isDelivering {
			r.undeliveredCount, r.deliveryErr = 0, nil
			t.mutex.Unlock()
			return
		}
		t.mutex.Unlock()
		destination, wait := state.Notifier.AlertDestination, silencePollInterval
		resends := destination.Alertmanager != "" && time.Since(resentAt) >= resendInterval
		planned := r.planDeliveries(&state, silences, resends)
		if destination == failedDestination && time.Now().Before(retryAt) {
			wait = time.Until(retryAt)
		} else if len(planned) > 0 {
			done, err := r.sendNotifications(state.Notifier, planned)
			r.recordDeliveries(destination, done, err)
			if err != nil {
				failedDestination, retryAt, delay = destination, time.Now().Add(delay/2+rand.N(delay/2)), min(2*delay, maxDeliveryDelay)
			} else if delay = minDeliveryDelay; resends {
				resentAt = time.Now()
			}
			continue
		}
		select {
		case <-r.deliveryRequests:
		case <-time.After(wait):
		case <-t.lifetime.Done():
		}
	}
}

// planDeliveries is planNotifications, and also sets undeliveredCount. It takes a turn at the CPU, since it compares each instance with each silence.
func (r *ruleRunner) planDeliveries(state *State, silences []Silence, resends bool) []notification {
	t, now, undeliveredCount := r.tenant, r.tenant.GetTime(), 0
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
	var mutex sync.Mutex // Guards done.
	group, ctx := errgroup.WithContext(t.lifetime)
	group.SetLimit(maxDestinationSendCount)
	for _, steps := range requests {
		group.Go(func() error {
			return t.sendSlots.runInSlot(ctx, to.AlertDestination, func() error {
				err := r.sendRequest(to, steps)
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					done = append(done, steps...)
				}
				return err
			})
		})
	}
	err := group.Wait()
	return done, err
}

// sendRequest first checks the claim, so that a gateway that was paused does not report a firing that its successor has resolved.
func (r *ruleRunner) sendRequest(to notifier, steps []notification) error {
	t := r.tenant
	err := t.noteFencing(t.Store.CheckAlertClaim(t.lifetime, t.shard.claim))
	if err != nil {
		return err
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
	return err
}

func (r *ruleRunner) buildAlert(to notifier, step notification) notify.Alert {
	alert := notify.Alert{
		Status: notify.StatusFiring, Fingerprint: step.Fingerprint, StartsAt: step.StartsAt, GeneratorURL: to.ExternalURL + "/#/alerts/" + r.id,
		Labels: map[string]string{nameLabel: r.id, tenantLabel: r.tenant.ref.ID}, Annotations: map[string]string{"summary": to.Title},
	}
	if to.Description != "" {
		alert.Annotations["description"] = to.Description
	}
	if len(step.Labels) == 0 && step.Fingerprint != computeFingerprint(r.tenant.ref.ID, r.id, nil) { // The instance is anonymized.
		maps.Copy(alert.Labels, to.Labels)
		alert.Labels[erasedLabel] = step.Fingerprint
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
	r.updateMutex.Lock()
	r.tenant.mutex.Lock()
	r.state, r.deliveryErr = r.state.clone(), deliveryErr
	if r.state.Notifier.AlertDestination == destination && r.state.markDelivered(done) {
		r.isUnsaved = true
	}
	r.tenant.mutex.Unlock()
	r.updateMutex.Unlock()
	if len(done) > 0 {
		_ = r.updateState(func(*State, int64) {}) // The next evaluation repeats a failed write, and reports it.
	}
}
