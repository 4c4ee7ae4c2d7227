package promises

import (
	"flag"
	"net/http"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

var zonesFlag = flag.Bool("promises.zones", false, "run three zones, and replace the fault schedule by the loss of whole zones")

// waitForCommand runs an administrative command with --wait, and fails the test unless it exits with 0.
func (f *faultInjector) waitForCommand(gatewayURL string, arguments ...string) {
	binary, err := buildBinary()
	require.NoError(f.t, err)
	flags := []string{"--url", gatewayURL, "--admin-token", *adminTokenFlag, "--wait", settleTimeoutFlag.String()}
	output, err := exec.Command(binary, slices.Concat(arguments, flags)...).CombinedOutput()
	require.NoError(f.t, err, "zorvane %v: %s", arguments, output)
	f.logFault("zorvane %v succeeded", arguments)
}

// selectNodeOutside returns a random node of role that is not in zone.
func (f *faultInjector) selectNodeOutside(zone, role string) clusterNode {
	nodes := slices.DeleteFunc(f.cluster.listNodes(role), func(node clusterNode) bool { return node.Zone == zone })
	return nodes[f.random.IntN(len(nodes))]
}

// injectZoneFaults pauses every node of a zone, and restarts a queue node and a metastore member elsewhere as soon as
// check-stop permits it. The zone then resumes, restarts or returns with empty disks, and the next one fails as soon
// as `zorvane status` succeeds.
func (f *faultInjector) injectZoneFaults() {
	f.waitForRecovery()
	for round := *seedFlag; round == *seedFlag || f.getElapsed() < *durationFlag; round++ {
		zone := string(rune('a' + f.random.IntN(3)))
		var names []string
		for _, node := range f.cluster.listNodes("") {
			if node.Zone == zone {
				names = append(names, node.Name)
			}
		}
		gatewayURL := f.selectNodeOutside(zone, "gateway").URL
		f.waitForCommand(gatewayURL, "status")
		f.sendSignal(syscall.SIGSTOP, names...)
		time.Sleep(time.Duration(f.random.Int64N(int64(3 * time.Second))))
		for _, role := range []string{"queue", "metastore"} {
			node := f.selectNodeOutside(zone, role)
			f.waitForCommand(gatewayURL, "node", "check-stop", node.Name)
			f.sendSignal(syscall.SIGKILL, node.Name)
			waitUntil(f.t, node.Name+" is ready without zone "+zone, func() bool {
				return sendRequest(http.MethodGet, node.InternalURL+"/readyz", "", "").status == http.StatusOK
			})
		}
		waitUntil(f.t, "new events are visible without zone "+zone, func() bool {
			return f.recordQuery(f.streams[0], &read{}, object{"wait_for_ingest": true})
		})
		switch round % 3 {
		case 0:
			f.sendSignal(syscall.SIGCONT, names...)
		case 1:
			f.replaceDisks(names)
		case 2:
			f.sendSignal(syscall.SIGKILL, names...)
		}
		f.waitForRecovery()
	}
}
