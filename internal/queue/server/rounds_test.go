package server

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLinger = 10 * time.Millisecond

// roundModel is a node that leads some partitions, and follows those of all other nodes.
type roundModel struct {
	scheduler roundScheduler
	wakeTime  time.Time
	// The times at which the entries arrived at their leaders.
	unsentTimes, unsyncedTimes []time.Time
	syncCount                  int
	maxSyncDelay               time.Duration
}

// simulateRounds gives each of three nodes an entry with this probability in each 100 µs, and delivers messages in the next step.
func simulateRounds(seed uint64, duration time.Duration, entryProbability float64) []*roundModel {
	const step = 100 * time.Microsecond
	random, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(1, 0)
	nodes := make([]*roundModel, 3)
	for index := range nodes {
		phase := time.Duration(random.Int64N(int64(testLinger)))
		nodes[index] = &roundModel{scheduler: roundScheduler{linger: testLinger, startTime: start.Add(-phase), peerRounds: map[string]uint64{}}}
	}
	var sent [3][]time.Time
	for now := start; now.Sub(start) < duration; now = now.Add(step) {
		delivered := sent
		sent = [3][]time.Time{}
		for index, n := range nodes {
			advance := func(senderName string) {
				actions := n.scheduler.planActions(now, roundInput{hasWork: len(n.unsentTimes)+len(n.unsyncedTimes) > 0, senderName: senderName})
				if n.wakeTime = actions.wakeTime; actions.shouldSend {
					sent[index], n.unsentTimes = append(sent[index], n.unsentTimes...), nil
				}
				if actions.shouldSync && len(n.unsyncedTimes) > 0 {
					for _, arrivalTime := range n.unsyncedTimes {
						n.maxSyncDelay = max(n.maxSyncDelay, now.Sub(arrivalTime))
					}
					n.syncCount, n.unsyncedTimes = n.syncCount+1, nil
				}
			}
			if random.Float64() < entryProbability {
				n.unsentTimes, n.unsyncedTimes = append(n.unsentTimes, now), append(n.unsyncedTimes, now)
				advance("")
			}
			for sender, times := range delivered {
				if sender != index && len(times) > 0 {
					n.unsyncedTimes = append(n.unsyncedTimes, times...)
					advance(fmt.Sprint(sender))
				}
			}
			if !n.wakeTime.IsZero() && !now.Before(n.wakeTime) {
				advance("")
			}
		}
	}
	return nodes
}

func TestEntriesLingerOnceAndNodesSyncOncePerLinger(t *testing.T) {
	const roundCount = 200
	for seed := range uint64(20) {
		entryProbability := []float64{0.001, 0.01, 0.1, 1}[seed%4]
		for _, n := range simulateRounds(seed, roundCount*testLinger, entryProbability) {
			require.Positive(t, n.syncCount, "seed %d", seed)
			require.LessOrEqual(t, n.syncCount, roundCount*11/10, "seed %d", seed)
			require.Less(t, n.maxSyncDelay, testLinger+2*gatherTimeout, "seed %d", seed)
		}
	}
}

func TestSilentPeerDelaysOnlyAFewSyncs(t *testing.T) {
	scheduler, now := roundScheduler{linger: testLinger, peerRounds: map[string]uint64{}}, time.Unix(1, 0)
	require.True(t, scheduler.planActions(now, roundInput{senderName: "peer"}).shouldSync)
	for range activeRoundCount {
		now = now.Add(testLinger)
		require.Equal(t, roundActions{shouldSend: true, wakeTime: now.Add(gatherTimeout)}, scheduler.planActions(now, roundInput{hasWork: true}))
		require.True(t, scheduler.planActions(now.Add(gatherTimeout), roundInput{hasWork: true}).shouldSync)
	}
	require.Equal(t, roundActions{shouldSend: true, shouldSync: true}, scheduler.planActions(now.Add(testLinger), roundInput{hasWork: true}))
}

func TestFullRoundsDoNotDeferTheSync(t *testing.T) {
	now := time.Unix(1, 0)
	scheduler := roundScheduler{linger: testLinger, startTime: now, peerRounds: map[string]uint64{"peer": 0}}
	for step := range time.Duration(5) {
		actions := scheduler.planActions(now.Add(step*gatherTimeout/4), roundInput{hasWork: true, outgoingBytes: fullRoundBytes})
		require.True(t, actions.shouldSend)
		require.Equal(t, step == 4, actions.shouldSync)
	}
}
