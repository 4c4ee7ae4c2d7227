package server_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	queueclient "github.com/zorvane/zorvane/internal/queue/client"
)

var (
	benchmarkLinger   = flag.Duration("queue.linger", 20*time.Millisecond, "linger of the benchmark's nodes")
	benchmarkDuration = flag.Duration("queue.duration", 6*time.Second, "length of a benchmark's measured window")
)

const (
	benchmarkRecordBytes = 12 << 10
	warmUpDuration       = 4 * time.Second
)

func startBenchmarkCluster(b *testing.B, partitionCount int) *cluster {
	config := newTestConfig()
	config.MaxDataBytes, config.Linger = 8<<30, *benchmarkLinger
	return startCluster(b, config, partitionCount)
}

func (c *cluster) readCPUSeconds() (seconds float64) {
	for index := range c.processes {
		seconds += c.readMetric(index, "process_cpu_seconds_total")
	}
	return seconds
}

// consumePartition reads like a writer: in large replies, with a trim every second.
func (c *cluster) consumePartition(ctx context.Context, partition uint32) {
	request := queue.ReadRequest{Partition: partition, MinWait: 250 * time.Millisecond}
	for lastTrimTime := time.Now(); ctx.Err() == nil; {
		if result, err := c.client.Read(ctx, request); err == nil {
			request.From = result.Next
		}
		if time.Since(lastTrimTime) > time.Second {
			_, lastTrimTime = c.client.Trim(ctx, partition, request.From), time.Now()
		}
	}
}

// runOpenLoop appends through two clients, and returns sorted latencies from the scheduled times.
func (c *cluster) runOpenLoop(ratePerSecond int, partitionCount uint32, duration time.Duration) (latencies []time.Duration, failureCount int64) {
	second := queueclient.New(c.rpc, c.topology)
	defer second.Close()
	clients, payload := []queue.Client{c.client, second}, generatePayload(1, benchmarkRecordBytes)
	latencies = make([]time.Duration, int(duration.Seconds()*float64(ratePerSecond)))
	var failures atomic.Int64
	var appends sync.WaitGroup
	scheduled := time.Now()
	for i := range latencies {
		scheduled = scheduled.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(ratePerSecond)))
		time.Sleep(time.Until(scheduled))
		start := scheduled
		appends.Go(func() {
			partition := rand.Uint32N(partitionCount)
			if _, err := clients[i%2].Append(c.ctx, partition, fmt.Sprint(i%100), payload); err != nil {
				failures.Add(1)
			}
			latencies[i] = time.Since(start)
		})
	}
	appends.Wait()
	slices.Sort(latencies)
	return latencies, failures.Load()
}

// BenchmarkAppend reports the CPU of all three nodes per 12 KiB append, reads and trims included.
func BenchmarkAppend(b *testing.B) {
	for _, scenario := range []struct {
		rate, largeRecordBytes int
	}{{1000, 0}, {4000, 0}, {8000, 0}, {1000, 32 << 20}} {
		b.Run(fmt.Sprintf("rate=%d/large=%d", scenario.rate, scenario.largeRecordBytes), func(b *testing.B) {
			const partitionCount = 24
			c := startBenchmarkCluster(b, partitionCount)
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			for partition := range uint32(partitionCount) {
				go c.consumePartition(ctx, partition)
			}
			go func() {
				for payload := make([]byte, scenario.largeRecordBytes); len(payload) > 0 && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
					_, _ = c.client.Append(ctx, rand.Uint32N(partitionCount), "large", payload)
				}
			}()
			c.runOpenLoop(scenario.rate, partitionCount, warmUpDuration)
			startCPU := c.readCPUSeconds()
			latencies, failureCount := c.runOpenLoop(scenario.rate, partitionCount, *benchmarkDuration)
			b.ReportMetric((c.readCPUSeconds()-startCPU)*1e6/float64(len(latencies)), "cpu-µs/append")
			reportLatencies(b, latencies, failureCount)
		})
	}
}

// BenchmarkBesideHeavyTenants reports the latency of 1,000 appends/s while other tenants send records of 4 MiB to other partitions
// as fast as they can.
func BenchmarkBesideHeavyTenants(b *testing.B) {
	for _, tenantCount := range []int{1, 8} {
		b.Run(fmt.Sprint("tenants=", tenantCount), func(b *testing.B) {
			const measuredPartitionCount, saturatedPartitionCount = 12, 6
			c := startBenchmarkCluster(b, measuredPartitionCount+saturatedPartitionCount)
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			for partition := range uint32(measuredPartitionCount + saturatedPartitionCount) {
				go c.consumePartition(ctx, partition)
			}
			var heavyBytes atomic.Int64
			payload, second := generatePayload(1, 4<<20), queueclient.New(c.rpc, c.topology)
			defer second.Close()
			for index := range tenantCount * saturatedPartitionCount {
				client, tenant := []queue.Client{c.client, second}[index%2], fmt.Sprint("heavy-", index/saturatedPartitionCount)
				go func() {
					for ctx.Err() == nil {
						if _, err := client.Append(ctx, uint32(measuredPartitionCount+index%saturatedPartitionCount), tenant, payload); err == nil {
							heavyBytes.Add(int64(len(payload)))
						}
					}
				}()
			}
			c.runOpenLoop(1000, measuredPartitionCount, warmUpDuration)
			heavyBytes.Store(0)
			latencies, failureCount := c.runOpenLoop(1000, measuredPartitionCount, *benchmarkDuration)
			b.ReportMetric(float64(heavyBytes.Load())/1e6/benchmarkDuration.Seconds(), "heavy-MB/s")
			reportLatencies(b, latencies, failureCount)
		})
	}
}

func reportLatencies(b *testing.B, sortedLatencies []time.Duration, failureCount int64) {
	b.ReportMetric(sortedLatencies[len(sortedLatencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(sortedLatencies[len(sortedLatencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(failureCount), "failures")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkIdle reports the CPU of all three nodes without traffic.
func BenchmarkIdle(b *testing.B) {
	for _, partitionCount := range []int{12, 512} {
		b.Run(fmt.Sprint("partitions=", partitionCount), func(b *testing.B) {
			c := startBenchmarkCluster(b, partitionCount)
			startCPU := c.readCPUSeconds()
			time.Sleep(*benchmarkDuration)
			b.ReportMetric((c.readCPUSeconds()-startCPU)/benchmarkDuration.Seconds(), "cores")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkFailover reports the longest time without an acknowledgement on a partition whose leader gets a signal.
func BenchmarkFailover(b *testing.B) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
		b.Run(signal.String(), func(b *testing.B) {
			c := startBenchmarkCluster(b, 48)
			start := time.Now()
			lastTime, longestGap := start, time.Duration(0)
			time.AfterFunc(500*time.Millisecond, func() { c.signalNode(0, signal) })
			for time.Since(start) < 3*time.Second || time.Since(lastTime) > 100*time.Millisecond {
				require.NoError(b, c.ctx.Err())
				ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
				if _, err := c.client.Append(ctx, 0, "tenant", nil); err == nil {
					longestGap, lastTime = max(longestGap, time.Since(lastTime)), time.Now()
				}
				cancel()
			}
			b.ReportMetric(longestGap.Seconds()*1e3, "gap-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
