package fault

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	roles = []string{"gateway", "queue", "writer", "deduplicator", "metastore", "catalog", "query-worker", "compactor", "object-store"}
	// replicaRoles keep data that other nodes can restore.
	replicaRoles = []string{"queue", "metastore", "object-store"}
	raftRoles    = []string{"queue", "metastore"}
)

// failpointsByRole lists every step of append, claim, upload, commit, trim, compaction, deletion and query.
var failpointsByRole = map[string][]string{
	"gateway": {"gateway/before-append", "gateway/after-append"},
	"queue": {
		"queue/before-propose", "queue/before-peer-send", "queue/before-sync", "queue/after-sync", "queue/before-reply", "queue/before-read",
		"queue/before-reclaim",
	},
	"deduplicator": {"deduplicator/before-append", "deduplicator/after-append", "deduplicator/before-reply"},
	"writer": {
		"writer/before-claim", "writer/after-claim", "writer/encode", "writer/before-upload", "writer/after-upload", "metastore/before-commit",
		"metastore/after-commit", "writer/before-trim",
	},
	"compactor": {"compactor/before-read", "compactor/before-upload", "compactor/after-upload"},
	"catalog": {
		"controller/before-swap", "controller/after-swap", "controller/before-tick", "controller/before-object-delete",
		"controller/before-garbage-record-delete",
	},
	"query-worker": {"query-worker/scan", "query-worker/merge"},
}

var directions = map[string]direction{
	"all packets": allPackets, "outbound packets": outboundPackets, "inbound packets": inboundPackets,
	"outbound connections": outboundConnections, "inbound connections": inboundConnections,
}

// faultKind is one way in which a node fails.
type faultKind struct {
	name  string
	roles []string
	// losesData is true if the node loses synced data. Only one node of a role may do so until it has been repaired.
	losesData bool
	// inject starts the fault on a node, and describes the choices that it drew.
	inject func(h *harness, name string) (detail string, heal func())
}

var faultKinds = []faultKind{
	{name: "crash", roles: roles, inject: func(h *harness, name string) (string, func()) {
		h.sendSignal(name, syscall.SIGKILL)
		return "", func() {}
	}},
	{name: "terminate", roles: roles, inject: func(h *harness, name string) (string, func()) {
		h.sendSignal(name, syscall.SIGTERM)
		return "", func() {}
	}},
	{name: "down", roles: roles, inject: func(h *harness, name string) (string, func()) { return "", h.killNodes(name) }},
	{name: "pause", roles: roles, inject: func(h *harness, name string) (string, func()) { return "", h.pauseNodes(name) }},
	{name: "isolate", roles: roles, inject: func(h *harness, name string) (string, func()) {
		return "", h.partitionNetwork([]string{name}, h.listNames(""), allPackets)
	}},
	{name: "one-way-partition", roles: roles, inject: func(h *harness, name string) (string, func()) {
		dropped := pick(h.random, slices.Sorted(maps.Keys(directions))[1:])
		return dropped, h.partitionNetwork([]string{name}, h.listNames(""), directions[dropped])
	}},
	{name: "partial-partition", roles: roles, inject: injectPartialPartition},
	{name: "clock", roles: roles, inject: func(h *harness, name string) (string, func()) {
		skew := pick(h.random, []string{"7m", "-7m", "2200h", "-2200h"})
		return skew, h.setFailpoint("clock/skew", skew, name)
	}},
	{name: "slow-disk", roles: replicaRoles, inject: func(h *harness, name string) (string, func()) {
		delay := pick(h.random, []string{"100ms", "700ms", "3s"})
		return delay, h.setFailpoint("disk/sync", "sleep:"+delay, name)
	}},
	{name: "failing-sync", roles: replicaRoles, inject: func(h *harness, name string) (string, func()) {
		return "", h.setFailpoint("disk/sync", "error", name)
	}},
	{name: "full-disk", roles: roles, inject: func(h *harness, name string) (string, func()) {
		return "", h.setFailpoint("disk/full", "on", name)
	}},
	{name: "failpoint", roles: slices.Sorted(maps.Keys(failpointsByRole)), inject: func(h *harness, name string) (string, func()) {
		failpoint, action := pick(h.random, failpointsByRole[h.GetNode(name).Role]), pick(h.random, []string{"exit", "stop", "error"})
		return failpoint + "=" + action, h.armFailpoint(failpoint, action, name).disarm
	}},
	{name: "empty-disk", roles: roles, losesData: true, inject: newDiskFault(prepareEmptyDisk)},
	{name: "old-disk", roles: raftRoles, losesData: true, inject: newDiskFault(prepareOldDisk)},
	{name: "flipped-bit", roles: append([]string{"gateway"}, raftRoles...), losesData: true, inject: newDiskFault(prepareFlippedBit)},
}

// injectPartialPartition separates a node from one role, or from about half of the nodes.
func injectPartialPartition(h *harness, name string) (string, func()) {
	peers := h.listNames(pick(h.random, []string{"metastore", "queue", "object-store", h.GetNode(name).Role}))
	if h.random.IntN(2) == 0 {
		peers = slices.DeleteFunc(h.listNames(""), func(string) bool { return h.random.IntN(2) == 0 })
	}
	dropped := pick(h.random, slices.Sorted(maps.Keys(directions)))
	return fmt.Sprint(dropped, " with ", strings.Join(peers, ",")), h.partitionNetwork([]string{name}, peers, directions[dropped])
}

func newDiskFault(prepare diskCorruption) func(*harness, string) (string, func()) {
	return func(h *harness, name string) (string, func()) {
		corrupt := prepare(h, name)
		restart := h.killNodes(name)
		corrupt()
		return "", restart
	}
}

// fault is a kind of fault and its target.
type fault struct {
	kind faultKind
	role string
	// index selects the node. For a role with leaders, 0 is the leader.
	index int
}

func findFaultKind(name string) faultKind {
	return faultKinds[slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })]
}

// episode is the record of faults that were active together.
type episode struct {
	faults                   []fault
	description              string
	start, healed, recovered time.Time
}

// runEpisode injects faults on distinct nodes, heals them after duration, and waits until the cluster has recovered.
func (h *harness) runEpisode(duration time.Duration, faults ...fault) episode {
	h.t.Helper()
	var names, descriptions []string
	for _, f := range faults {
		names = append(names, h.listLeaderFirst(f.role)[f.index])
	}
	e := episode{faults: faults, start: time.Now()}
	var heals []func()
	for index, f := range faults {
		if slices.Contains(names[:index], names[index]) {
			continue // The leadership moved while the names were resolved.
		}
		detail, heal := f.kind.inject(h, names[index])
		if f.index == 0 && leaderMetrics[f.role] != "" {
			detail += " (leader)"
		}
		heals, descriptions = append(heals, heal), append(descriptions, strings.Join(strings.Fields(f.kind.name+" "+names[index]+" "+detail), " "))
	}
	e.description = fmt.Sprintf("%s for %v", strings.Join(descriptions, " + "), duration)
	h.t.Logf("%s %s", e.start.Format(time.TimeOnly), e.description)
	time.Sleep(duration)
	for _, index := range h.random.Perm(len(heals)) {
		heals[index]()
	}
	e.healed = time.Now()
	h.waitUntilHealthy()
	e.recovered = time.Now()
	if slices.ContainsFunc(faults, func(f fault) bool { return f.kind.losesData && f.role == "object-store" }) {
		h.waitUntilRepaired()
	}
	return e
}

func (h *harness) listLeaderFirst(role string) []string {
	names := h.listNames(role)
	if leaderMetrics[role] != "" {
		index := slices.Index(names, h.findLeader(role))
		names[0], names[index] = names[index], names[0]
	}
	return names
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func pick[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}
