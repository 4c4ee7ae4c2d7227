package promises

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var allRoles = []string{"gateway", "queue", "writer", "deduplicator", "metastore", "catalog", "query-worker", "compactor", "object-store"}

// faultInjector applies faults to a local cluster. Within a role, only one node, chosen by the seed, ever loses
// data: the guarantees cover one such member at a time, and a client cannot see when a member has caught up.
type faultInjector struct {
	*workload
	t      *testing.T
	random *rand.Rand
}

func (f *faultInjector) logFault(format string, arguments ...any) {
	f.runLocked(func() {
		f.Faults = append(f.Faults, fmt.Sprintf("%s %s: ", time.Now().Format(time.TimeOnly), f.getElapsed().Round(time.Millisecond))+fmt.Sprintf(format, arguments...))
	})
}

// selectNodes returns one random node of each role.
func (f *faultInjector) selectNodes(roles []string) (selected []string) {
	for _, role := range roles {
		names := f.cluster.listNames(role)
		selected = append(selected, names[f.random.IntN(len(names))])
	}
	return selected
}

func (f *faultInjector) selectDataLossNodes(roles []string) (selected []string) {
	for _, role := range roles {
		names := f.cluster.listNames(role)
		selected = append(selected, names[*seedFlag%uint64(len(names))])
	}
	return selected
}

func (f *faultInjector) sendSignal(signal syscall.Signal, names ...string) {
	f.logFault("%s: %v", signal, names)
	f.cluster.signalNodes(f.t, signal, names...)
}

func (f *faultInjector) killNodes(roles []string) {
	f.sendSignal(syscall.SIGKILL, f.selectNodes(roles)...)
}

func (f *faultInjector) terminateNodes(roles []string) {
	f.sendSignal(syscall.SIGTERM, f.selectNodes(roles)...)
}

// pauseNodes pauses for longer than a node's lease of 5 s.
func (f *faultInjector) pauseNodes(roles []string) {
	names := f.selectNodes(roles)
	f.sendSignal(syscall.SIGSTOP, names...)
	time.Sleep(6*time.Second + time.Duration(f.random.Int64N(int64(6*time.Second))))
	f.sendSignal(syscall.SIGCONT, names...)
}

// replaceDisks kills the nodes and replaces each data directory by its saved copy, or deletes it if it has none.
func (f *faultInjector) replaceDisks(names []string) {
	f.sendSignal(syscall.SIGSTOP, names...)
	for _, name := range names {
		directory := f.cluster.waitForNode(f.t, name).DataDirectory
		require.NoError(f.t, os.RemoveAll(directory+".discarded"))
		if err := os.Rename(directory, directory+".discarded"); !os.IsNotExist(err) {
			require.NoError(f.t, err)
		}
		err := os.Rename(directory+".saved", directory)
		f.logFault("replaced the disk of %s, rolled back: %t", name, err == nil)
	}
	f.sendSignal(syscall.SIGKILL, names...)
}

func (f *faultInjector) emptyDisks(roles []string) { f.replaceDisks(f.selectDataLossNodes(roles)) }

func (f *faultInjector) rollBackDisks(roles []string) {
	names := f.selectDataLossNodes(roles)
	for _, name := range names {
		directory := f.cluster.waitForNode(f.t, name).DataDirectory
		f.cluster.signalNodes(f.t, syscall.SIGSTOP, name)
		output, err := exec.Command("cp", "-a", directory, directory+".saved").CombinedOutput()
		require.NoError(f.t, err, "%s", output)
		f.cluster.signalNodes(f.t, syscall.SIGCONT, name)
	}
	f.logFault("saved the disks of %v", names)
	time.Sleep(4 * time.Second)
	f.replaceDisks(names)
}

// killRoles kills every node of the roles at once.
func (f *faultInjector) killRoles(roles []string) {
	var names []string
	for _, role := range roles {
		names = append(names, f.cluster.listNames(role)...)
	}
	f.sendSignal(syscall.SIGKILL, names...)
}

// waitForAcknowledgement waits until gatewayURL has acknowledged an attempt that started after this call.
func (f *faultInjector) waitForAcknowledgement(gatewayURL string) {
	since := f.getElapsed()
	waitUntil(f.t, gatewayURL+" acknowledges a request", func() (found bool) {
		f.runLocked(func() {
			for _, requests := range f.Requests {
				for _, request := range requests[max(0, len(requests)-100):] {
					found = found || slices.ContainsFunc(request.Attempts, func(a attempt) bool {
						return a.Start > since && a.Gateway == gatewayURL && a.Status == http.StatusOK
					})
				}
			}
		})
		return found
	})
}

// waitForRecovery waits until each gateway acknowledges a request and a query has a current snapshot.
func (f *faultInjector) waitForRecovery() {
	for _, gatewayURL := range f.cluster.gatewayURLs {
		f.waitForAcknowledgement(gatewayURL)
	}
	waitUntil(f.t, "a query succeeds", func() bool { return f.recordQuery(f.streams[0], &read{}, object{}) })
}

// loseMetastoreQuorum pauses two members, restarts nodes of other roles, and checks what is promised without a quorum.
func (f *faultInjector) loseMetastoreQuorum() {
	names := slices.Delete(f.cluster.listNames("metastore"), int(*seedFlag%3), int(*seedFlag%3)+1)
	f.sendSignal(syscall.SIGSTOP, names...)
	defer f.sendSignal(syscall.SIGCONT, names...)
	time.Sleep(6 * time.Second)
	f.sendSignal(syscall.SIGKILL, f.cluster.listNames("gateway")[0])
	f.killNodes([]string{"queue", "writer", "deduplicator"})
	f.killRoles([]string{"catalog", "query-worker"})
	for _, gatewayURL := range f.cluster.gatewayURLs {
		f.waitForAcknowledgement(gatewayURL)
	}
	s, record := f.streams[0], &read{}
	waitUntil(f.t, "an allow_stale query succeeds without quorum", func() bool { return f.recordQuery(s, record, object{"allow_stale": true}) })
	require.True(f.t, record.Stale, "stats.stale without quorum")
	for _, options := range []object{{}, {"allow_stale": true, "min_snapshot": record.Snapshot + 1000}} {
		options["sql"] = "SELECT count(*) FROM logs"
		requireStatus(f.t, http.StatusServiceUnavailable, sendRequest(http.MethodPost, f.cluster.selectGateway()+"/v1/query", s.key, encodeJSON(options)))
	}
}

// injectFaults first applies each kind of fault to all roles at once, and then to random roles until -promises.duration has passed.
func (f *faultInjector) injectFaults() {
	faults := []func([]string){f.killNodes, f.pauseNodes, f.rollBackDisks, f.terminateNodes, f.emptyDisks, f.killRoles}
	f.waitForRecovery()
	f.loseMetastoreQuorum()
	for round := 0; round < len(faults) || f.getElapsed() < *durationFlag; round++ {
		f.waitForRecovery()
		time.Sleep(time.Second + time.Duration(f.random.Int64N(int64(3*time.Second))))
		if round < len(faults) {
			faults[round](allRoles)
			continue
		}
		roles := slices.Clone(allRoles)
		f.random.Shuffle(len(roles), func(i, j int) { roles[i], roles[j] = roles[j], roles[i] })
		faults[f.random.IntN(len(faults))](roles[:1+f.random.IntN(4)])
		if f.random.IntN(2) == 0 { // The next fault overlaps the recovery from this one.
			time.Sleep(time.Duration(f.random.Int64N(int64(3 * time.Second))))
			f.killNodes(roles[:1])
		}
	}
	f.waitForRecovery()
}

// TestHistoryUnderFaults checks exactly-once storage, committed snapshots, explicit throttles and the behaviour
// without metadata quorum against the history of clients that run while nodes fail.
func TestHistoryUnderFaults(t *testing.T) {
	t.Parallel()
	c := &cluster{gatewayURLs: strings.Split(*urlsFlag, ",")}
	if *urlsFlag == "" {
		arguments := []string{"--object-stores", "3"}
		if *zonesFlag {
			arguments = []string{"--zones", "3", "--gateways", "3", "--queues", "6", "--object-stores", "6"}
		} else if *queueQuorumsFlag {
			arguments = append(arguments, "--queues", "6")
		}
		c = startCluster(t, "faults", []string{"ZORVANE_BULK_PATH=auto"}, append(arguments, "--object-faults", *objectFaultsFlag)...)
	}
	w := startWorkload(t, c)
	t.Cleanup(func() { w.reportHistory(t) })
	t.Log("the load has started")
	waitUntil(t, "a gateway uploads a payload", func() bool {
		return *urlsFlag != "" || slices.ContainsFunc(c.listNodes("object-store"), func(store clusterNode) bool {
			paths, _ := filepath.Glob(filepath.Join(store.DataDirectory, "objects", "*", "payloads", "*"))
			return len(paths) > 0
		})
	})
	injector := &faultInjector{workload: w, t: t, random: rand.New(rand.NewPCG(*seedFlag, 1000))}
	switch {
	case *urlsFlag != "":
		time.Sleep(max(*durationFlag, 10*time.Second))
	case *zonesFlag:
		injector.injectZoneFaults()
	case *queueQuorumsFlag:
		injector.injectQueueQuorumFaults()
	case *rapidRolesFlag != "":
		injector.injectRapidFaults(strings.Split(*rapidRolesFlag, ","))
	default:
		injector.injectFaults()
	}
	w.stop()
	w.clients.Wait()
	t.Log("the load has ended")
	w.checkFinalState(t)
}
