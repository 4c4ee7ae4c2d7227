package alerting

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

var simulationSeedCount = flag.Int("simulation-seeds", 40, "number of seeds of TestSimulatedRule")

// simulation is one seeded history of a rule. The seed decides the rows, the faults and the edits, but not the order of goroutines.
type simulation struct {
	*simulatedCluster
	random *rand.Rand
	rule   api.AlertRule
	// mayLose allows the faults after which a transition can be missing. Without it, they all end within 120 runs.
	mayLose bool
	// maxEvery bounds the rule's interval, and so the distance between two windows.
	maxEvery time.Duration
	// faultEnds has the functions that end the current faults, by their times.
	faultEnds map[int64][]func()
	isStopped bool

	editTimes []time.Time
	deletions []simulatedDeletion
	// storeFaultTimes has the seconds in which no gateway could be sure to write, in order.
	storeFaultTimes []time.Time
	// queryTime is when queries last worked.
	queryTime time.Time
}

type simulatedDeletion struct {
	table            tenant.Table
	service          string
	snapshot         int64
	time, erasedTime time.Time
}

// The receiver gets the transitions of a run without faults, or is told that it has not.
func TestSimulatedRule(t *testing.T) {
	for seed := range uint64(*simulationSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSimulation(t, seed) })
		})
	}
}

func pickValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func runSimulation(t *testing.T, seed uint64) {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), rule: newSimulatedRule(), mayLose: seed%2 == 1, faultEnds: map[int64][]func(){}}
	faultTime, erasureTimeout := 14*time.Minute, time.Hour
	if s.mayLose {
		faultTime, erasureTimeout = 45*time.Minute, 2*time.Minute
	}
	s.simulatedCluster, s.maxEvery = newSimulatedCluster(t, seed, erasureTimeout), pickValue(s.random, minEvery, minEvery, time.Minute)
	s.rule.For = tenant.Duration(pickValue(s.random, 0, 0, 20*time.Second, time.Minute))
	start := time.Now()
	s.storeFaultTimes = []time.Time{start}
	s.addIncidents(start.Add(2*time.Minute), start.Add(faultTime+5*time.Minute), seed%50 < 2)
	s.startGateway()
	s.putRule(s.rule)
	// With rare actions, each fault is longer, and no edit or move restarts the rule in it.
	actionSeconds := pickValue(s.random, 20, 20, 100)
	for end := start.Add(faultTime); time.Now().Before(end); s.advanceSecond() {
		if s.random.IntN(actionSeconds) == 0 {
			s.runRandomAction(actionSeconds, end)
		}
	}
	s.advanceSecond()
	if s.random.IntN(2) == 0 {
		s.loseQuorumBetweenDeletions()
	}
	for end := start.Add(faultTime + 30*time.Minute); time.Now().Before(end); {
		s.advanceSecond()
	}
	s.checkHistory()
}

// addIncidents adds rows of four services. A burst fills the state several times, and a later one exceeds the limit on instances.
func (s *simulation) addIncidents(start, end time.Time, hasBurst bool) {
	drawDuration := func() time.Duration {
		return time.Duration(1+s.random.IntN(pickValue(s.random, 3, 12, 60))) * minEvery
	}
	for _, service := range []string{"cart", "search", "user-1", "user-2"} {
		for next := start.Add(drawDuration()); next.Before(end); {
			row := incident{service: service, start: next, end: getEarlierTime(next.Add(drawDuration()), end)}
			s.incidents, next = append(s.incidents, row), row.end.Add(max(drawDuration(), s.maxEvery))
		}
	}
	if !hasBurst {
		return
	}
	s.rule.For, s.maxEvery = 0, minEvery
	for window, rowCount := range []int{120, 120, 120, 120, 120, 120, 60: maxActiveCount + 10} {
		for index := range rowCount {
			rowStart := start.Add(time.Duration(window) * minEvery)
			s.incidents = append(s.incidents, incident{fmt.Sprint(window, "-", index, strings.Repeat("x", 200)), rowStart, rowStart.Add(minEvery)})
		}
	}
	s.scheduleFaultEnd(start.Add(2*time.Minute), s.startFault(absentWebhook))
}

func (s *simulation) scheduleFaultEnd(end time.Time, endFault func()) {
	second := max(end.Unix(), time.Now().Unix()+1)
	s.faultEnds[second] = append(s.faultEnds[second], endFault)
}

func (s *simulation) runRandomAction(actionSeconds int, lastFaultEnd time.Time) {
	maxSeconds := actionSeconds * pickValue(s.random, 1, 1, 3, 3, 3, 20)
	faults := []fault{storeOutage, unknownWrites, unknownWrites, refusedWrites, queryOutage, queryOutage, absentWebhook, lostReplies}
	if s.mayLose {
		if faults = append(faults, queryErrors, failingQueries, slowQueries); s.random.IntN(25) == 0 {
			maxSeconds = 2500
		}
	}
	end := getEarlierTime(time.Now().Add(time.Duration(s.random.IntN(maxSeconds))*time.Second), lastFaultEnd)
	var hasStore bool
	s.runLocked(func() { hasStore = s.faults[storeOutage] == 0 })
	switch action := s.random.IntN(10); {
	case action < 4:
		s.scheduleFaultEnd(end, s.startFault(pickValue(s.random, faults...)))
	case action == 4 && !s.isStopped && s.random.IntN(2) == 0:
		s.startGateway()
		s.storeFaultTimes = append(s.storeFaultTimes, time.Now())
	case action == 4 && !s.isStopped:
		s.stopGateway()
		s.isStopped = true
		s.scheduleFaultEnd(end, func() { _, s.isStopped = s.startGateway(), false })
	case action < 8 && hasStore:
		s.editRule()
	case hasStore:
		if s.random.IntN(2) == 0 {
			s.addDeletion(tenant.Logs, pickValue(s.random, "", "", "", "", "user-1", "user-2"))
		} else {
			s.addDeletion(tenant.Spans, "")
		}
	}
}

func (s *simulation) addDeletion(table tenant.Table, service string) {
	s.deletions = append(s.deletions, simulatedDeletion{table: table, service: service, time: time.Now(), snapshot: s.deleteEvents(table, service)})
}

// loseQuorumBetweenDeletions REQUIRES that no other fault is in force.
func (s *simulation) loseQuorumBetweenDeletions() {
	s.runLocked(func() { s.losesQuorumInNextWrite = true })
	s.addDeletion(tenant.Logs, "")
	for range 30 {
		s.advanceSecond()
	}
	s.runLocked(func() { s.losesQuorumInNextWrite, s.faults[storeOutage] = false, 0 })
	s.addDeletion(tenant.Logs, "")
	s.editRule()
}

func (s *simulation) editRule() {
	switch s.random.IntN(6) {
	case 0, 1:
		s.rule.Delay = tenant.Duration(pickValue(s.random, 0, 5*time.Second, time.Minute))
	case 2, 3:
		s.rule.Every = tenant.Duration(min(pickValue(s.random, minEvery, 2*minEvery, time.Minute), s.maxEvery))
	case 4:
		s.rule.AlertDestination = pickValue(s.random,
			api.AlertDestination{Webhook: "https://first.test"}, api.AlertDestination{Webhook: "https://second.test"}, api.AlertDestination{Alertmanager: "https://alertmanager.test"})
	}
	s.rule.Title += "!"
	s.putRule(s.rule)
	s.editTimes = append(s.editTimes, time.Now())
}

// advanceSecond also acts as the controller, which requires that each deletion becomes erased in time.
func (s *simulation) advanceSecond() {
	time.Sleep(time.Second)
	now := time.Now()
	for _, endFault := range s.faultEnds[now.Unix()] {
		endFault()
	}
	var stored []byte
	s.runLocked(func() {
		if stored = s.documents[metastore.AlertStateKind][simulatedRuleID]; s.isStopped || s.faults[storeOutage]+s.faults[unknownWrites]+s.faults[refusedWrites] > 0 {
			s.storeFaultTimes = append(s.storeFaultTimes, now)
		}
		if s.faults[queryOutage] == 0 || s.queryTime.IsZero() {
			s.queryTime = now
		}
	})
	// The next window can be a minute away, and have a delay of a minute.
	if now.Sub(s.queryTime) > maxLateness+150*time.Second && now.Sub(s.storeFaultTimes[len(s.storeFaultTimes)-1]) > 30*time.Second && now.Unix()%30 == 0 {
		alert := new(s.getStoredState()).findHealthAlert()
		require.True(s.t, alert != nil && alert.isActive(), "no result since %v is not reported", s.queryTime)
	}
	if now.Unix()%5 != 0 || !slices.ContainsFunc(s.deletions, func(d simulatedDeletion) bool { return d.erasedTime.IsZero() }) {
		return
	}
	oldest := findOldestSnapshot(stored)
	for index := range s.deletions {
		if d := &s.deletions[index]; d.erasedTime.IsZero() && oldest >= d.snapshot {
			d.erasedTime = now
		} else if d.erasedTime.IsZero() {
			require.Less(s.t, now.Sub(getLatestTime(d.time, s.storeFaultTimes[len(s.storeFaultTimes)-1])), s.erasureTimeout+2*time.Minute, "the deletion %+v is not erased", *d)
		}
	}
}

// isReported reports whether a health alert has told of a loss that can concern row.
func isReported(received []receivedAlert, row incident) bool {
	return slices.ContainsFunc(received, func(alert receivedAlert) bool {
		if alert.Labels[healthLabel] == "" || alert.Status != notify.StatusResolved || alert.EndsAt.Before(row.start) {
			return false
		}
		hasCause := func(cause healthCause) bool { return alert.Annotations[string(cause)] != "" }
		return hasCause(causeDropped) || !alert.StartsAt.After(row.end.Add(time.Minute)) && (hasCause(causeFailed) || hasCause(causeSkipped) || hasCause(causeTruncated))
	})
}

func hasTimeBetween(times []time.Time, start, end time.Time) bool {
	return slices.ContainsFunc(times, func(instant time.Time) bool { return !instant.Before(start) && !instant.After(end) })
}

func (s *simulation) checkHistory() {
	t, received, state := s.t, s.listReceived(), s.getStoredState()
	for _, i := range state.Instances {
		require.Equal(t, noObligation, i.getObligation(time.Now()), "the stored state still has %+v", i)
	}
	var lastEnd time.Time
	s.runLocked(func() { lastEnd = s.queriedEnds[len(s.queriedEnds)-1] })
	require.Less(t, time.Since(lastEnd), 3*time.Minute, "the rule has stopped")

	var healthAlerts []receivedAlert
	byIncident := map[int][]receivedAlert{}
	for _, alert := range received {
		require.NotContains(t, fmt.Sprint(alert.Annotations), "secret")
		if alert.Labels[healthLabel] != "" {
			healthAlerts = append(healthAlerts, alert)
			continue
		}
		index, err := strconv.Atoi(alert.Annotations["incident"])
		require.NoError(t, err)
		require.Equal(t, s.incidents[index].service, alert.Labels["service"])
		byIncident[index] = append(byIncident[index], alert)
		for _, d := range s.deletions {
			require.False(t, d.service == alert.Labels["service"] && !d.erasedTime.IsZero() && alert.time.After(d.erasedTime), "%+v was sent after the erasure of %+v", alert, d)
		}
	}
	for _, alert := range healthAlerts {
		for _, cause := range []healthCause{causeFailed, causeSkipped, causeDropped} {
			require.True(t, s.mayLose || alert.Annotations[string(cause)] == "", "no fault justifies the loss in %+v", alert)
		}
	}
	for index, row := range s.incidents {
		s.checkIncident(row, byIncident[index], isReported(healthAlerts, row))
	}
	for _, alert := range healthAlerts {
		// One that the metastore refuses is sent anyway, and the next owner does not know it.
		require.True(t, alert.isUnstored || s.isResolved(alert, healthAlerts) || isReported(healthAlerts, incident{start: alert.StartsAt}), "%+v has no resolution", alert)
	}
}

// isResolved reports whether the destination of alert has got its resolution. One that was replaced before the gateway knew of the firing gets none.
func (s *simulation) isResolved(alert receivedAlert, others []receivedAlert) bool {
	isKnown := alert.isAcknowledged && !hasTimeBetween(s.storeFaultTimes, alert.time.Add(-time.Second), alert.time.Add(2*time.Second))
	return slices.ContainsFunc(others, func(other receivedAlert) bool {
		return other.Status == notify.StatusResolved && other.Fingerprint == alert.Fingerprint && other.StartsAt.Equal(alert.StartsAt) &&
			(other.destination == alert.destination || !isKnown)
	})
}

func (s *simulation) checkIncident(row incident, alerts []receivedAlert, isReported bool) {
	t, duration, pendingTime := s.t, row.end.Sub(row.start), s.rule.For.Duration()
	isDeleted := slices.ContainsFunc(s.deletions, func(d simulatedDeletion) bool { return d.service == row.service })
	if len(alerts) == 0 {
		require.True(t, isReported || isDeleted || duration < pendingTime+2*s.maxEvery-minEvery, "%v has not fired", row)
		return
	}
	// A deletion refreshes the values, which can make one instance report two incidents if the gap between them was not evaluated.
	for _, alert := range alerts {
		hasLasted := duration > pendingTime && !alert.StartsAt.Before(row.start.Add(pendingTime))
		require.True(t, hasLasted || alert.StartsAt.Before(row.start) && isReported, "%v has fired before it has lasted for %v: %+v", row, pendingTime, alert)
		if alert.Status == notify.StatusResolved && !isDeleted {
			require.False(t, alert.EndsAt.Before(row.end) || alert.time.Before(row.end), "%v was resolved early by %+v", row, alert)
		}
		if isReported {
			continue
		}
		require.Equal(t, notify.StatusFiring, alerts[0].Status, "%v", row)
		require.True(t, alert.StartsAt.Equal(alerts[0].StartsAt), "%v has fired twice: %+v and %+v", row, alerts[0], alert)
		require.True(t, s.isResolved(alert, alerts), "%v has no resolution for %+v", row, alert)
		// A transition of a window that was not overdue at an edit has the time of that edit.
		if s.maxEvery == minEvery && !isDeleted && !hasTimeBetween(s.editTimes, row.start, row.end.Add(2*time.Minute)) {
			require.WithinDuration(t, row.start.Add(pendingTime), alert.StartsAt, time.Second, "%v", row)
			require.True(t, alert.Status == notify.StatusFiring || alert.EndsAt.Sub(row.end) < time.Second, "%v was resolved late by %+v", row, alert)
		}
	}
}
