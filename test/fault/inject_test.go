package fault

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// firstMark is above the default TTL, which the test's own connections keep.
	firstMark       = 100
	maxNodesPerRole = 6
	// fileDelay exceeds the interval at which a node reads its failpoint file.
	fileDelay = 200 * time.Millisecond
)

// faultFiles holds the failpoints of each node that outlast its restarts.
type faultFiles struct {
	t         *testing.T
	directory string
	actions   map[string]map[string]string
	marks     map[string]int
	// dropCounts counts, for each node, the active partitions that drop each mark.
	dropCounts map[string]map[int]int
}

// newFaultFiles gives the packets of every node that a test cluster can have their own TTLs.
func newFaultFiles(t *testing.T) *faultFiles {
	f := &faultFiles{
		t: t, directory: t.TempDir(), actions: map[string]map[string]string{}, marks: map[string]int{}, dropCounts: map[string]map[int]int{},
	}
	for _, role := range roles {
		for index := range maxNodesPerRole {
			name := fmt.Sprint(role, "-", index)
			f.marks[name], f.dropCounts[name], f.actions[name] = firstMark+2*len(f.marks), map[int]int{}, map[string]string{}
			f.setAction(name, "network/mark", fmt.Sprint(f.marks[name]))
		}
	}
	return f
}

func (f *faultFiles) setAction(name, failpoint, action string) {
	f.actions[name][failpoint] = action
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(f.actions[name])) {
		pairs = append(pairs, key+"="+f.actions[name][key])
	}
	path := filepath.Join(f.directory, name)
	require.NoError(f.t, errors.Join(os.WriteFile(path+".new", []byte(strings.Join(pairs, ",")), 0o600), os.Rename(path+".new", path)))
}

func (f *faultFiles) changeDropCount(name string, mark, change int) {
	f.dropCounts[name][mark] += change
	maps.DeleteFunc(f.dropCounts[name], func(_, count int) bool { return count == 0 })
	f.setAction(name, "network/drop", strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(f.dropCounts[name]))), "[]"))
}

// direction selects the packets that a partition between an inner and an outer set of nodes drops.
type direction int

const (
	outboundRequests direction = 1 << iota // sent by an inner node on a connection that it opened
	outboundReplies                        // sent by an inner node on a connection that it accepted
	inboundRequests
	inboundReplies

	outboundPackets     = outboundRequests | outboundReplies
	inboundPackets      = inboundRequests | inboundReplies
	outboundConnections = outboundRequests | inboundReplies
	inboundConnections  = inboundRequests | outboundReplies
	allPackets          = outboundPackets | inboundPackets
)

// partitionNetwork drops packets between inner and the other nodes of outer. Clients still reach every node.
func (h *harness) partitionNetwork(inner, outer []string, dropped direction) (heal func()) {
	apply := func(change int) {
		for _, a := range inner {
			for _, b := range outer {
				for bit, link := range [][2]string{{a, b}, {a, b}, {b, a}, {b, a}} {
					if dropped&(1<<bit) != 0 && !slices.Contains(inner, b) {
						h.faults.changeDropCount(link[1], h.faults.marks[link[0]]+bit%2, change)
					}
				}
			}
		}
		time.Sleep(fileDelay)
	}
	apply(1)
	return func() { apply(-1) }
}

// setFailpoint sets a failpoint on the nodes until heal, across their restarts.
func (h *harness) setFailpoint(failpoint, action string, names ...string) (heal func()) {
	apply := func(action string) {
		for _, name := range names {
			h.faults.setAction(name, failpoint, action)
		}
		time.Sleep(fileDelay)
	}
	apply(action)
	return func() { apply("") }
}

// armedFailpoint is a failpoint that acts once on each of its nodes.
type armedFailpoint struct {
	h         *harness
	failpoint string
	// logOffsets holds the size of each node's log when the failpoint was set.
	logOffsets map[string]int
}

func (h *harness) armFailpoint(failpoint, action string, names ...string) *armedFailpoint {
	armed := &armedFailpoint{h: h, failpoint: failpoint, logOffsets: map[string]int{}}
	for _, name := range names {
		armed.logOffsets[name] = len(h.readLog(name))
		h.waitUntil(name+" takes failpoint "+failpoint, func(ctx context.Context) error {
			_, err := h.callNode(ctx, name, http.MethodPut, "/failpoints/"+failpoint, "once:"+action)
			if armed.isHit(name) {
				return nil // The action can prevent the reply.
			}
			return err
		})
	}
	return armed
}

func (a *armedFailpoint) isHit(name string) bool {
	return strings.Contains(a.h.readLog(name)[a.logOffsets[name]:], fmt.Sprintf(`"name":%q`, a.failpoint))
}

// waitForHit returns a node that has hit the failpoint.
func (a *armedFailpoint) waitForHit() (hitName string) {
	a.h.t.Helper()
	a.h.waitUntil("failpoint "+a.failpoint+" is hit", func(context.Context) error {
		for name := range a.logOffsets {
			if hitName = name; a.isHit(name) {
				return nil
			}
		}
		return errors.New("no node has logged it")
	})
	return hitName
}

// disarm clears the failpoint, and resumes the nodes that it has stopped.
func (a *armedFailpoint) disarm() {
	for name := range a.logOffsets {
		a.h.waitUntil(name+" clears failpoint "+a.failpoint, func(ctx context.Context) error {
			a.h.sendSignal(name, syscall.SIGCONT)
			_, err := a.h.callNode(ctx, name, http.MethodPut, "/failpoints/"+a.failpoint, "")
			return err
		})
		time.Sleep(pollInterval)
		a.h.sendSignal(name, syscall.SIGCONT)
	}
}

// readProcessState returns the state letter of a node's current process, or "" if it has exited.
func (h *harness) readProcessState(name string) (pid int, state string) {
	pid = h.GetNode(name).PID
	// The command line distinguishes a reused PID from the node's.
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if _, fields, isFound := strings.Cut(string(status), ") "); isFound && strings.Contains(string(commandLine), h.Directory) {
		state = fields[:1]
	}
	return pid, state
}

// sendSignal does nothing while the node waits for its restart.
func (h *harness) sendSignal(name string, signal syscall.Signal) {
	if pid, state := h.readProcessState(name); state != "" {
		_ = syscall.Kill(pid, signal)
	}
}

func (h *harness) pauseNodes(names ...string) (heal func()) {
	for _, name := range names {
		h.waitUntil(name+" is paused", func(context.Context) error {
			h.sendSignal(name, syscall.SIGSTOP)
			if _, state := h.readProcessState(name); state != "T" {
				return fmt.Errorf("its state is %q", state)
			}
			return nil
		})
	}
	return func() {
		for _, name := range names {
			h.sendSignal(name, syscall.SIGCONT)
		}
	}
}

// killNodes sends SIGKILL and keeps the nodes down until heal: each new process stops before it opens a file or a socket.
func (h *harness) killNodes(names ...string) (heal func()) {
	clearFailpoint := h.setFailpoint("node/start", "stop", names...)
	killedPIDs := map[string]int{}
	for _, name := range names {
		if pid, state := h.readProcessState(name); state != "" {
			killedPIDs[name] = pid
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
	for _, name := range names {
		h.waitUntil(name+" is down", func(context.Context) error {
			if pid, state := h.readProcessState(name); pid == killedPIDs[name] || state != "T" {
				return fmt.Errorf("process %d has state %q", pid, state)
			}
			return nil
		})
	}
	return func() {
		clearFailpoint()
		for _, name := range names {
			h.sendSignal(name, syscall.SIGCONT)
		}
	}
}

// diskCorruption prepares while a node runs, and returns the function that corrupts its disk while it is down.
type diskCorruption func(h *harness, name string) (corrupt func())

func prepareEmptyDisk(h *harness, name string) func() {
	return func() { require.NoError(h.t, os.RemoveAll(h.GetNode(name).DataDir)) }
}

// prepareOldDisk copies the disk as a crash would leave it, and lets the node write more.
func prepareOldDisk(h *harness, name string) func() {
	directory := h.GetNode(name).DataDir
	resume := h.pauseNodes(name)
	time.Sleep(pollInterval) // The other threads stop after the first.
	require.NoError(h.t, os.CopyFS(directory+".old", os.DirFS(directory)))
	resume()
	time.Sleep(2 * time.Second)
	return func() {
		require.NoError(h.t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".old", directory)))
	}
}

// prepareFlippedBit flips one bit in the used part of each of up to three files.
func prepareFlippedBit(h *harness, name string) func() {
	seed := h.random.Uint64()
	return func() {
		var paths []string
		require.NoError(h.t, filepath.WalkDir(h.GetNode(name).DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		}))
		random, flipCount := newRandom(seed), 0
		for _, index := range random.Perm(len(paths)) {
			contents, err := os.ReadFile(paths[index])
			require.NoError(h.t, err)
			usedSize := len(strings.TrimRight(string(contents), "\x00"))
			if usedSize == 0 || strings.HasSuffix(paths[index], ".pem") { // Certificates are rewritten at each start.
				continue
			}
			offset := random.IntN(usedSize)
			contents[offset] ^= 1 << random.IntN(8)
			require.NoError(h.t, os.WriteFile(paths[index], contents, 0o600))
			h.t.Logf("flipped a bit at offset %d of %s", offset, strings.TrimPrefix(paths[index], h.Directory))
			if flipCount++; flipCount == 3 {
				return
			}
		}
	}
}
