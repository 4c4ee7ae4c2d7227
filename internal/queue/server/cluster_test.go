package server_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	queueclient "github.com/zorvane/zorvane/internal/queue/client"
	"github.com/zorvane/zorvane/internal/queue/server"
)

const (
	testSecret       = "queue-test-cluster-secret"
	nodeSpecVariable = "QUEUE_TEST_NODE"
	testTimeout      = 2 * time.Minute
)

var nodeProcessorCount = flag.Int("queue.procs", 2, "GOMAXPROCS of each node")

// TestMain turns the test binary into a queue node when it is started by a cluster.
func TestMain(m *testing.M) {
	if spec := os.Getenv(nodeSpecVariable); spec != "" {
		if err := runNodeProcess(spec); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

type nodeSpec struct {
	Name          string
	DataDirectory string
	Config        server.Config
	Topology      fileTopology
}

// fileTopology has fixed partitions, and finds each node's URL in a file that the node writes.
type fileTopology struct {
	Directory  string
	Partitions []queue.Partition
}

func (t fileTopology) GetPartition(id uint32) (queue.Partition, bool) {
	if int(id) >= len(t.Partitions) {
		return queue.Partition{}, false
	}
	return t.Partitions[id], true
}

func (t fileTopology) ListPartitions() []queue.Partition { return t.Partitions }

func (fileTopology) GetClusterVersion() int { return release.MaxClusterVersion }

func (fileTopology) GetRemoval(uint32) queue.Removal { return queue.RemovalNone }

func (t fileTopology) GetNodeURL(name string) (string, bool) {
	url, _ := os.ReadFile(filepath.Join(t.Directory, name+".url"))
	return string(url), len(url) > 0
}

func (t fileTopology) WatchChanges() <-chan struct{} { return nil }

func runNodeProcess(encodedSpec string) error {
	var spec nodeSpec
	if err := json.Unmarshal([]byte(encodedSpec), &spec); err != nil {
		return err
	}
	go func() { // exit with the test process
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	path := filepath.Join(spec.Topology.Directory, spec.Name)
	n, err := node.Start(queue.Role, node.Flags{Name: spec.Name, Listen: "127.0.0.1:0", DataDir: spec.DataDirectory, Secret: testSecret, LogLevel: slog.LevelWarn})
	if err != nil {
		return err
	}
	defer n.Close()
	if err := os.WriteFile(path+".url", []byte(n.URL), 0o600); err != nil {
		return err
	}
	return server.Run(ctx, n, spec.Config, spec.Topology, func(context.Context, uint32, queue.Class, time.Time) error { return nil },
		func() int64 { return 1 })
}

// cluster is three queue processes and a client. Partition i prefers node i%3.
type cluster struct {
	t         testing.TB
	ctx       context.Context
	config    server.Config
	topology  fileTopology
	rpc       *rpc.Client
	client    *queueclient.Client
	processes [queue.ReplicaCount]*exec.Cmd
}

func newTestConfig() server.Config {
	return server.Config{
		ErasureDelay: 5 * time.Minute,
		MaxDataBytes: 256 << 20, MaxClaimsBytes: 8 << 20, MaxInflightBytes: 64 << 20,
		CacheBytes: 512 << 20, Linger: 5 * time.Millisecond, MaxClientSilence: 30 * time.Second, HandoverTimeout: 10 * time.Second,
	}
}

func formatNodeName(index int) string { return fmt.Sprint("queue-", index%queue.ReplicaCount) }

// startCluster creates dataPartitionCount data partitions followed by one claims partition.
func startCluster(t testing.TB, config server.Config, dataPartitionCount int) *cluster {
	c := &cluster{t: t, config: config, topology: fileTopology{Directory: t.TempDir()}}
	for i := range dataPartitionCount + 1 {
		members := [queue.ReplicaCount]string{formatNodeName(i), formatNodeName(i + 1), formatNodeName(i + 2)}
		c.topology.Partitions = append(c.topology.Partitions, queue.Partition{ID: uint32(i), Members: members})
	}
	c.topology.Partitions[dataPartitionCount].Class = queue.ClassClaims
	credentials, err := rpc.NewCredentials(testSecret)
	require.NoError(t, err)
	c.rpc = rpc.NewClient(credentials)
	c.client = queueclient.New(c.rpc, c.topology)
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(func() {
		cancel()
		c.client.Close()
		for index := range c.processes {
			c.stopNode(index, syscall.SIGKILL)
		}
	})
	for index := range c.processes {
		c.startNode(index)
	}
	c.waitUntilBalanced()
	return c
}

func (c *cluster) startNode(index int) { c.startNodeInDirectory(index, c.getDataDirectory(index)) }

func (c *cluster) startNodeInDirectory(index int, dataDirectory string) {
	spec, err := json.Marshal(nodeSpec{Name: formatNodeName(index), DataDirectory: dataDirectory, Config: c.config, Topology: c.topology})
	require.NoError(c.t, err)
	executable, err := os.Executable()
	require.NoError(c.t, err)
	process := exec.Command(executable)
	process.Env = append(os.Environ(), nodeSpecVariable+"="+string(spec), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	process.Env = append(process.Env, fmt.Sprint("GOMAXPROCS=", *nodeProcessorCount))
	process.Stderr = c.t.Output()
	_, err = process.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, process.Start())
	c.processes[index] = process
}

// signalNode returns after SIGSTOP only when every thread has stopped.
func (c *cluster) signalNode(index int, signal syscall.Signal) {
	process := c.processes[index].Process
	require.NoError(c.t, process.Signal(signal))
	if signal == syscall.SIGSTOP {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(process.Pid, &status, syscall.WUNTRACED, nil)
		require.NoError(c.t, err)
		require.True(c.t, status.Stopped(), "%s has wait status %#x", formatNodeName(index), status)
	}
}

// stopNode fails the test if the node had crashed, or did not exit cleanly on SIGTERM.
func (c *cluster) stopNode(index int, signal syscall.Signal) {
	process := c.processes[index]
	if process == nil {
		return
	}
	_ = process.Process.Signal(signal)
	_ = process.Wait()
	c.processes[index] = nil
	_ = os.Remove(c.getDataDirectory(index) + ".url")
	if code := process.ProcessState.ExitCode(); code > 0 {
		c.t.Errorf("%s exited with code %d", formatNodeName(index), code)
	}
}

func (c *cluster) getDataDirectory(index int) string {
	return filepath.Join(c.topology.Directory, formatNodeName(index))
}

// readMetric returns the sum over all labels, or -1 if the node does not report the metric.
func (c *cluster) readMetric(index int, name string) float64 {
	url, _ := c.topology.GetNodeURL(formatNodeName(index))
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, url+"/metrics", nil)
	require.NoError(c.t, err)
	response, err := c.rpc.Do(request)
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	sum := -1.0
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if series, text, _ := strings.Cut(lines.Text(), " "); series == name || strings.HasPrefix(series, name+"{") {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(c.t, err)
			sum = max(sum, 0) + value
		}
	}
	return sum
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	for !condition() {
		require.NoError(c.t, c.ctx.Err(), "timeout while waiting until %s", description)
		time.Sleep(20 * time.Millisecond)
	}
}

// waitUntilBalanced waits until every replica votes and every partition is led by its first member.
func (c *cluster) waitUntilBalanced() {
	for index := range c.processes {
		c.waitUntil("all replicas vote", func() bool {
			return c.readMetric(index, "zorvane_queue_partitions") == float64(len(c.topology.Partitions)) &&
				c.readMetric(index, "zorvane_queue_rejoining_partitions") == 0
		})
	}
	c.waitUntil("leaders are balanced", func() bool {
		return !slices.ContainsFunc(c.topology.Partitions, func(partition queue.Partition) bool {
			_, err := c.client.Status(c.ctx, partition.ID)
			return err != nil || c.client.GetLeader(partition.ID).Name != partition.Members[0]
		})
	})
}

// appendRecord retries while the partition is unavailable, which a loaded machine can cause at any time.
func (c *cluster) appendRecord(partition uint32, payload []byte) (result queue.AppendResult, err error) {
	c.waitUntil("the partition is available", func() bool {
		result, err = c.client.Append(c.ctx, partition, "tenant", payload)
		return !errors.Is(err, queue.ErrUnavailable)
	})
	return result, err
}

// readAll returns the payloads from position to the partition's current end, and that end.
func (c *cluster) readAll(partition uint32, position queue.Position) ([][]byte, queue.Position) {
	status, err := c.client.Status(c.ctx, partition)
	require.NoError(c.t, err)
	var payloads [][]byte
	for position.Offset < status.End.Offset {
		result, err := c.client.Read(c.ctx, queue.ReadRequest{Partition: partition, From: position})
		require.NoError(c.t, err)
		for _, record := range result.Records {
			payloads = append(payloads, record.Payload)
		}
		position = result.Next
	}
	return payloads, position
}
