package promises

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"syscall"
	"testing"
	"time"
)

var (
	spikeClientsFlag    = flag.Int("promises.spike-clients", 0, "ingest clients of each of two heavy tenants, which send in bursts")
	snapshotClientsFlag = flag.Int("promises.snapshot-clients", 0, "clients that query empty tenants in a closed loop, to check the order of snapshots")
	rapidRolesFlag      = flag.String("promises.rapid-roles", "", "comma-separated roles; replaces the fault schedule by brief, overlapping faults of these roles")
)

const (
	heavyEventCount = 4000
	// spikeDuration is the length of a burst and of the pause after it, so that tenants start and stop using overflow partitions.
	spikeDuration = 20 * time.Second
)

// createHeavyStreams returns the streams of -promises.spike-clients.
func createHeavyStreams(t *testing.T, c *cluster) (streams []*stream) {
	for index := 0; index < 2 && *spikeClientsFlag > 0; index++ {
		streams = append(streams, &stream{tenant: c.createTenant(t, fmt.Sprint("history-heavy-", index), nil), table: "logs", isHeavy: true})
	}
	return streams
}

// startHeavyClients sends the bursts of one heavy stream. Those of different streams overlap in part.
func (w *workload) startHeavyClients(t *testing.T, streamIndex int, s *stream) {
	for client := range *spikeClientsFlag {
		w.startClient(streamIndex*1000+client, 100*time.Millisecond, func(random *rand.Rand) {
			if (w.getElapsed()+time.Duration(streamIndex)*spikeDuration/2)/spikeDuration%2 == 0 {
				w.sendNewRequest(t.Context(), s, random)
			}
		})
	}
	w.startClient(streamIndex*1000+999, 5*time.Second, func(random *rand.Rand) { w.runRandomRead(s, random) })
}

// startSnapshotClients gives each client its own tenant, so that the queries have different coordinators.
func (w *workload) startSnapshotClients(t *testing.T) {
	for client := range *snapshotClientsFlag {
		n := w.cluster.createTenant(t, fmt.Sprint("history-snapshots-", client), nil)
		w.startClient(200+client, 2*time.Millisecond, func(*rand.Rand) {
			record := &read{Tenant: n.id, Start: w.getElapsed()}
			reply := sendRequestWithTimeout(attemptTimeout, http.MethodPost, w.cluster.selectGateway()+"/v1/query", n.key, `{"sql":"SELECT count(*) FROM logs"}`)
			var result queryResult
			if record.End = w.getElapsed(); w.decodeRead("query", reply, &result) {
				record.Snapshot = result.Stats.Snapshot
				w.runLocked(func() { w.Reads = append(w.Reads, record) })
			}
		})
	}
}

// injectRapidFaults pauses some nodes for 10 ms to 3 s, which spans the election timeouts, and often faults others meanwhile.
func (f *faultInjector) injectRapidFaults(roles []string) {
	faults := []func([]string){f.killNodes, f.killNodes, f.killNodes, f.terminateNodes, f.emptyDisks, f.rollBackDisks}
	selectRole := func() []string { return []string{roles[f.random.IntN(len(roles))]} }
	for f.waitForRecovery(); f.getElapsed() < *durationFlag; f.waitForRecovery() {
		names := append(f.selectNodes(selectRole()), f.selectNodes(selectRole())[:f.random.IntN(2)]...)
		f.sendSignal(syscall.SIGSTOP, names...)
		time.Sleep(10 * time.Millisecond << f.random.IntN(9))
		if f.random.IntN(3) == 0 {
			f.killNodes(selectRole())
		}
		f.sendSignal(syscall.SIGCONT, names...)
		time.Sleep(time.Duration(f.random.Int64N(int64(time.Second))))
		if f.random.IntN(3) == 0 {
			faults[f.random.IntN(len(faults))](selectRole())
		}
	}
}
