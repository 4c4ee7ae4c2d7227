package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

func generatePayload(seed byte, size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(payload)
	return payload
}

func TestClientContract(t *testing.T) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) { checkClientContract(t.Context(), t, queuetest.New()) })
	t.Run("cluster", func(t *testing.T) {
		c := startCluster(t, newTestConfig(), 1)
		checkClientContract(c.ctx, t, c.client)
	})
}

// resumedContext is a context after a pause of the process: its deadline has passed, but its timer has not run.
type resumedContext struct{ context.Context }

func (resumedContext) Deadline() (time.Time, bool) { return time.Now().Add(-time.Second), true }

func TestAppendIsNotSentAfterItsDeadline(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 1)
	_, err := c.client.Status(c.ctx, 0) // This finds the leader.
	require.NoError(t, err)
	_, err = c.client.Append(resumedContext{c.ctx}, 0, "tenant", []byte("old"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	status, err := c.client.Status(c.ctx, 0)
	require.NoError(t, err)
	require.Zero(t, status.End.Offset)
}

func checkClientContract(ctx context.Context, t *testing.T, client queue.Client) {
	empty, err := client.Read(ctx, queue.ReadRequest{MaxWait: 10 * time.Millisecond})
	require.NoError(t, err)
	require.Empty(t, empty.Records)

	payloads := [][]byte{[]byte("first"), {}, generatePayload(1, 33<<20), generatePayload(2, wire.MaxFragmentBytes), []byte("last")}
	positions, backlogBytes := []queue.Position{{}}, int64(0)
	for offset, payload := range payloads {
		result, err := client.Append(ctx, 0, "tenant", payload)
		for errors.Is(err, queue.ErrUnavailable) {
			result, err = client.Append(ctx, 0, "tenant", payload)
		}
		require.NoError(t, err)
		backlogBytes += int64(len(payload))
		require.Equal(t, queue.AppendResult{Offset: uint64(offset), BacklogBytes: backlogBytes, NodeBytes: result.NodeBytes}, result)
		require.Positive(t, result.NodeBytes)
		read, err := client.Read(ctx, queue.ReadRequest{From: positions[offset]})
		require.NoError(t, err)
		positions = append(positions, positions[offset].MixLogGeneration(read.LogGeneration).Advance(payload))
	}
	end := positions[len(payloads)]
	_, err = client.Append(ctx, 0, "tenant", make([]byte, queue.MaxPayloadBytes+1))
	require.ErrorIs(t, err, queue.ErrTooLarge)

	for position := (queue.Position{}); position != end; {
		result, err := client.Read(ctx, queue.ReadRequest{From: position, MaxBytes: 1000})
		require.NoError(t, err)
		require.LessOrEqual(t, len(result.Records), 2)
		for _, record := range result.Records {
			require.True(t, bytes.Equal(payloads[record.Offset], record.Payload), "offset %d", record.Offset)
			require.Equal(t, positions[record.Offset+1], record.Next)
		}
		position = result.Next
	}
	for _, position := range []queue.Position{{Offset: 1, Checksum: 1}, {Offset: 99}} {
		_, err = client.Read(ctx, queue.ReadRequest{From: position})
		require.ErrorIs(t, err, queue.ErrDiverged)
		require.ErrorIs(t, client.Trim(ctx, 0, position), queue.ErrDiverged)
		_, err = client.GetBacklog(ctx, 0, position)
		require.ErrorIs(t, err, queue.ErrDiverged)
	}

	require.NoError(t, client.Trim(ctx, 0, positions[4]))
	require.NoError(t, client.Trim(ctx, 0, positions[1]))
	trimmed, err := client.Read(ctx, queue.ReadRequest{From: positions[1]})
	require.ErrorIs(t, err, queue.ErrTrimmed)
	require.Equal(t, positions[4], trimmed.Status.Trimmed)

	require.ErrorIs(t, client.Delete(ctx, 0), queue.ErrNotSealed)
	pollResults := make(chan queue.ReadResult)
	go func() {
		result, _ := client.Read(ctx, queue.ReadRequest{From: end, MinWait: time.Hour})
		pollResults <- result
	}()
	expected := queue.Status{Trimmed: positions[4], End: end, BacklogBytes: 4, Sealed: true, SealPayload: []byte("successor")}
	for _, sealPayload := range []string{"successor", "ignored"} {
		status, err := client.Seal(ctx, 0, []byte(sealPayload))
		require.NoError(t, err)
		require.Equal(t, expected, status)
	}
	require.True(t, (<-pollResults).IsSealReached())
	_, err = client.Append(ctx, 0, "tenant", []byte("late"))
	require.ErrorIs(t, err, queue.ErrSealed)

	require.NoError(t, client.Delete(ctx, 0))
	require.NoError(t, client.Delete(ctx, 0))
	_, err = client.Status(ctx, 0)
	require.ErrorIs(t, err, queue.ErrDeleted)
}

// appendLoad appends unique records to every partition and records each outcome.
type appendLoad struct {
	cluster           *cluster
	isStopped         atomic.Bool
	workers           sync.WaitGroup
	acknowledgedCount []atomic.Int64

	mutex        sync.Mutex
	acknowledged map[string]uint64
	refused      map[string]bool
}

func startAppendLoad(c *cluster) *appendLoad {
	l := &appendLoad{cluster: c, acknowledged: map[string]uint64{}, refused: map[string]bool{}}
	l.acknowledgedCount = make([]atomic.Int64, len(c.topology.Partitions))
	for _, partition := range c.topology.Partitions {
		for worker := range 2 {
			l.workers.Go(func() { l.runWorker(partition.ID, worker) })
		}
	}
	c.t.Cleanup(func() { l.isStopped.Store(true) })
	return l
}

func (l *appendLoad) runWorker(partition uint32, worker int) {
	for sequence := 0; !l.isStopped.Load(); sequence++ {
		key := fmt.Sprintf("%d/%d/%d;", partition, worker, sequence)
		payload := []byte(key)
		if partition == 0 && sequence%100 == 99 {
			payload = append(payload, make([]byte, 2*wire.MaxFragmentBytes)...)
		}
		ctx, cancel := context.WithTimeout(l.cluster.ctx, time.Second)
		result, err := l.cluster.client.Append(ctx, partition, "tenant", payload)
		cancel()
		l.mutex.Lock()
		if err == nil {
			l.acknowledged[key] = result.Offset
			l.acknowledgedCount[partition].Add(1)
		} else if !errors.Is(err, queue.ErrOutcomeUnknown) {
			l.refused[key] = true
		}
		l.mutex.Unlock()
	}
}

func (l *appendLoad) waitForProgress() {
	for partition := range l.acknowledgedCount {
		expected := l.acknowledgedCount[partition].Load() + 10
		l.cluster.waitUntil("appends succeed", func() bool { return l.acknowledgedCount[partition].Load() >= expected })
	}
}

func (l *appendLoad) stopAndCheck(t *testing.T) {
	l.isStopped.Store(true)
	l.workers.Wait()
	stored := map[string]uint64{}
	for _, partition := range l.cluster.topology.Partitions {
		payloads, _ := l.cluster.readAll(partition.ID, queue.Position{})
		for offset, payload := range payloads {
			key := string(payload[:bytes.IndexByte(payload, ';')+1])
			_, isDuplicate := stored[key]
			require.False(t, isDuplicate || l.refused[key], "record %s is a duplicate or was refused", key)
			stored[key] = uint64(offset)
		}
	}
	for key, offset := range l.acknowledged {
		actual, exists := stored[key]
		require.True(t, exists && actual == offset, "record %s was acknowledged at offset %d", key, offset)
	}
}

func TestNodeFailuresUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 3)
	load := startAppendLoad(c)
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		load.waitForProgress()
		c.stopNode(index, signal)
		load.waitForProgress()
		c.startNode(index)
		c.waitUntilBalanced()
	}
	c.signalNode(2, syscall.SIGSTOP)
	c.waitUntil("the client finds the new leader", func() bool {
		leader := c.client.GetLeader(2)
		return leader.Responsive && leader.Name != formatNodeName(2)
	})
	load.waitForProgress()
	c.signalNode(2, syscall.SIGCONT)
	for index := range c.processes {
		c.stopNode(index, syscall.SIGKILL)
	}
	for index := range c.processes {
		c.startNode(index)
	}
	load.waitForProgress()
	load.stopAndCheck(t)
}

func TestLostDiskWhileOtherCopyIsDown(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("rolled_back=", isRolledBack), func(t *testing.T) {
			t.Parallel()
			config := newTestConfig()
			config.MaxDataBytes = 32 << 20
			c := startCluster(t, config, 1)
			load := startAppendLoad(c)
			load.waitForProgress()
			oldCopy := filepath.Join(t.TempDir(), "copy")
			c.signalNode(1, syscall.SIGSTOP)
			require.NoError(t, os.CopyFS(oldCopy, os.DirFS(c.getDataDirectory(1))))
			c.signalNode(1, syscall.SIGCONT)

			c.stopNode(2, syscall.SIGKILL)
			load.waitForProgress() // on nodes 0 and 1 only
			c.stopNode(0, syscall.SIGKILL)
			c.stopNode(1, syscall.SIGKILL)
			require.NoError(t, os.RemoveAll(c.getDataDirectory(1)))
			if isRolledBack {
				require.NoError(t, os.Rename(oldCopy, c.getDataDirectory(1)))
			}
			c.startNode(1)
			c.startNode(2)
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			_, err := c.client.Status(ctx, 0)
			require.ErrorIs(t, err, queue.ErrUnavailable)

			c.startNode(0)
			c.waitUntilBalanced()
			c.stopNode(0, syscall.SIGKILL)
			load.waitForProgress()
			load.stopAndCheck(t)
		})
	}
}

func TestFlippedBitIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.CacheBytes = 0 // The leader must read the record from its disk.
	c := startCluster(t, config, 1)
	expected := [][]byte{generatePayload(1, 5000)}
	for range 5 {
		expected = append(expected, []byte("later batch"))
	}
	for _, payload := range expected {
		_, err := c.appendRecord(0, payload)
		require.NoError(t, err)
	}
	var path string
	var offset int
	c.waitUntil("the leader has written the records", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.getDataDirectory(0), "wal", "data", "*.wal"))
		path = paths[0]
		content, _ := os.ReadFile(path)
		offset = bytes.Index(content, expected[0])
		return bytes.Count(content, expected[1]) == 5
	})
	_, err := c.appendRecord(0, expected[1]) // moves the first record out of the write buffers
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{expected[0][100] ^ 1}, int64(offset+100))
	require.NoError(t, errors.Join(err, file.Close()))

	actual, _ := c.readAll(0, queue.Position{})
	require.Equal(t, append(expected, expected[1]), actual)
	require.Zero(t, c.readMetric(0, "zorvane_queue_damaged_entries"))
}

func TestFullQueueRefusesAndDrains(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.MaxDataBytes = 8 << 20
	c := startCluster(t, config, 2)
	const laggingPartition, claimsPartition = 1, 2
	payload := generatePayload(1, 200<<10)
	laggingCount := 0
	for range 3 {
		var err error
		for err == nil {
			if _, err = c.appendRecord(laggingPartition, []byte("pins a log file")); err == nil {
				laggingCount++
				_, err = c.appendRecord(0, payload)
			}
		}
		require.ErrorIs(t, err, queue.ErrFull)
		_, err = c.appendRecord(claimsPartition, payload)
		require.NoError(t, err)

		status, err := c.client.Status(c.ctx, 0)
		require.NoError(t, err)
		require.NoError(t, c.client.Trim(c.ctx, 0, status.End))
		for index := range c.processes {
			c.waitUntil("space is free", func() bool { return c.readMetric(index, "zorvane_queue_wal_bytes") <= 6<<20 })
		}
		c.waitUntil("appends succeed", func() bool {
			_, err := c.appendRecord(0, payload)
			return err == nil
		})
	}
	lagging, _ := c.readAll(laggingPartition, queue.Position{})
	require.Len(t, lagging, laggingCount)
	require.Positive(t, c.readMetric(0, "zorvane_queue_wal_relocated_bytes_total"))
}

func TestBadConnectionsStoreNothing(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.MaxClientSilence = 2 * time.Second
	c := startCluster(t, config, 1)
	payload := []byte("record")
	valid := wire.Request{Operation: wire.OperationAppend, Payload: payload, Checksum: crc32c.Checksum(payload)}
	corrupt := wire.Request{Operation: wire.OperationAppend, Payload: payload}
	url, _ := c.topology.GetNodeURL(formatNodeName(0))
	for name, frame := range map[string][]byte{
		"wrong checksum":  corrupt.AppendFrame(nil),
		"oversized frame": {0xff, 0xff, 0xff, 0xff},
		"truncated body":  {1, 0, 0, 0, 0x80},
		"paused server":   valid.AppendFrame(nil),
	} {
		connection, err := c.rpc.DialStream(c.ctx, url, wire.FormatStreamName(queue.ClassData, wire.StreamRequests))
		require.NoError(t, err)
		reader := wire.NewReader(connection)
		_, _ = connection.Write((&wire.Request{Operation: wire.OperationPing}).AppendFrame(nil))
		_, err = reader.ReadFrame()
		require.NoError(t, err)
		if name == "paused server" {
			// All three pause, so that node 0 wakes up as the leader with the append in its socket.
			for index := range c.processes {
				c.signalNode(index, syscall.SIGSTOP)
			}
			time.Sleep(config.MaxClientSilence + 200*time.Millisecond)
		}
		_, _ = connection.Write(frame)
		for index := range c.processes {
			c.signalNode(index, syscall.SIGCONT)
		}
		_, err = reader.ReadFrame()
		require.Error(t, err, name)
		require.NoError(t, connection.Close())
	}
	stored, _ := c.readAll(0, queue.Position{})
	require.Empty(t, stored)
}
