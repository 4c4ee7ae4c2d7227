package promises

import (
	"encoding/json"
	"flag"
	"net/http"
	"slices"
	"syscall"
	"time"
)

var queueQuorumsFlag = flag.Bool("promises.queue-quorums", false, "run six queue nodes, and replace the fault schedule by the loss of two members of a claims partition at once")

// listClaimsMembers returns the members of each claims partition, or nil if the gateway does not answer.
func (f *faultInjector) listClaimsMembers() (members [][]string) {
	var status struct {
		Partitions []struct {
			Kind    string
			Members []string
		}
	}
	_ = json.Unmarshal(sendRequest(http.MethodGet, f.cluster.selectGateway()+"/admin/v1/status?tenants=false", *adminTokenFlag, "").body, &status)
	for _, partition := range status.Partitions {
		if partition.Kind == "claims" {
			members = append(members, partition.Members)
		}
	}
	return members
}

// injectQueueQuorumFaults pauses two members of a claims partition until no claims partition depends on both. Meanwhile a
// deduplicator, a writer or a catalog may crash. The two then resume or restart.
func (f *faultInjector) injectQueueQuorumFaults() {
	for round := 0; round == 0 || f.getElapsed() < *durationFlag; round++ {
		f.waitForRecovery()
		f.waitForCommand(f.cluster.selectGateway(), "status")
		var members [][]string
		waitUntil(f.t, "the status lists the claims partitions", func() bool { members = f.listClaimsMembers(); return members != nil })
		survivorIndex := f.random.IntN(3)
		names := slices.Delete(members[f.random.IntN(len(members))], survivorIndex, survivorIndex+1)
		f.sendSignal(syscall.SIGSTOP, names...)
		start := time.Now()
		time.Sleep(time.Duration(f.random.Int64N(int64(10 * time.Second))))
		f.killNodes([][]string{nil, {"deduplicator"}, {"writer"}, {"catalog"}}[f.random.IntN(4)])
		waitUntil(f.t, "the claims partitions without a quorum are replaced", func() bool {
			members = f.listClaimsMembers()
			return members != nil && !slices.ContainsFunc(members, func(m []string) bool { return slices.Contains(m, names[0]) && slices.Contains(m, names[1]) })
		})
		f.t.Logf("the claims partitions of %v were replaced after %v", names, time.Since(start).Round(time.Millisecond))
		f.sendSignal([]syscall.Signal{syscall.SIGCONT, syscall.SIGKILL}[f.random.IntN(2)], names...)
	}
	f.waitForRecovery()
}
