package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

const (
	scrapeTimeout                       = 5 * time.Second
	keyPollInterval, keyProgressTimeout = 250 * time.Millisecond, time.Minute
)

// Target is the cluster under test.
type Target struct {
	GatewayURLs []string
	AdminToken  string
	// Nodes and Secret are needed only to measure CPU.
	Nodes  []devcluster.Node
	Secret string
	// MetastoreURLs, ObjectEndpoints and Secret are needed only to load a history.
	MetastoreURLs, ObjectEndpoints []string
	// DataDirectory is empty unless the cluster is a development cluster.
	DataDirectory string
}

// LoadTarget describes the development cluster in directory.
func LoadTarget(directory string) (target Target, err error) {
	if target.Secret, target.AdminToken, err = devcluster.ReadSecrets(directory); err != nil {
		return Target{}, err
	}
	endpoints, err := devcluster.LoadEndpoints(directory)
	if err != nil {
		return Target{}, err
	}
	target.DataDirectory, target.MetastoreURLs, target.ObjectEndpoints = directory, endpoints.Metastore, endpoints.Objects
	target.Nodes, err = devcluster.ReadNodes(directory)
	for _, n := range target.Nodes {
		if n.Role == "gateway" {
			target.GatewayURLs = append(target.GatewayURLs, n.URL)
		}
	}
	return target, err
}

// CPUReading is the CPU time of one process, and its traffic to other zones.
type CPUReading struct {
	Role                               string
	StartTime, Seconds, CrossZoneBytes float64
	// StageSeconds is the time of a gateway's acknowledged requests, in the order of ingestStages.
	StageSeconds [len(ingestStages)]float64
	// missingKeyCount is the number of tenants whose document key a catalog has not loaded.
	missingKeyCount float64
}

// ReadCPU returns a reading for each of t.Nodes, from its metrics.
func (t Target) ReadCPU(ctx context.Context) ([]CPUReading, error) {
	if len(t.Nodes) == 0 {
		return nil, nil
	}
	credentials, err := rpc.NewCredentials(t.Secret)
	if err != nil {
		return nil, err
	}
	client := rpc.NewClient(credentials)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	readings := make([]CPUReading, len(t.Nodes))
	var group errgroup.Group
	for index, n := range t.Nodes {
		group.Go(func() error {
			samples, err := scrapeMetrics(ctx, client, n.InternalURL)
			if err != nil {
				return fmt.Errorf("read the metrics of %s: %w", n.Name, err)
			}
			readings[index] = CPUReading{
				Role: n.Role, StartTime: samples["process_start_time_seconds"], Seconds: samples["process_cpu_seconds_total"],
				CrossZoneBytes: samples["zorvane_cross_zone_bytes_total"], missingKeyCount: samples["zorvane_catalog_missing_document_keys"],
			}
			for stageIndex, stage := range ingestStages {
				readings[index].StageSeconds[stageIndex] = samples[fmt.Sprintf("zorvane_gateway_ingest_stage_seconds_total{stage=%q}", stage)]
			}
			return nil
		})
	}
	return readings, group.Wait()
}

// waitForDocumentKeys returns once every catalog among t.Nodes has loaded the key of every tenant. That is the last step of creating a
// tenant, and runs in the background, so it would otherwise count as CPU time of the load.
func (t Target) waitForDocumentKeys(ctx context.Context, progress io.Writer) error {
	catalogs := t
	catalogs.Nodes = slices.DeleteFunc(slices.Clone(t.Nodes), func(n devcluster.Node) bool { return n.Role != "catalog" })
	start := time.Now()
	for lowestCount, progressTime := math.Inf(1), start; ; time.Sleep(keyPollInterval) {
		readings, err := catalogs.ReadCPU(ctx)
		if err != nil {
			return err
		}
		missingCount := 0.0
		for _, reading := range readings {
			missingCount += reading.missingKeyCount
		}
		switch {
		case missingCount == 0:
			fmt.Fprintf(progress, "waited %.1f s for the tenants' document keys\n", time.Since(start).Seconds())
			return nil
		case missingCount < lowestCount:
			lowestCount, progressTime = missingCount, time.Now()
		case time.Since(progressTime) > keyProgressTimeout:
			return fmt.Errorf("the catalogs lack %.0f document keys, and have loaded none for %v", missingCount, keyProgressTimeout)
		}
	}
}

type httpDoer interface {
	Do(*http.Request) (*http.Response, error)
}

func scrapeMetrics(ctx context.Context, client httpDoer, url string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status is %s", response.Status)
	}
	samples := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			samples[name] = value
		}
	}
	return samples, lines.Err()
}

// subtractCPU returns the CPU seconds by role.
func subtractCPU(after, before []CPUReading) map[string]float64 {
	return subtractCounters(after, before, func(reading CPUReading) float64 { return reading.Seconds })
}

// subtractCrossZoneBytes returns the bytes by the role that opened the connection. It omits the roles that have none.
func subtractCrossZoneBytes(after, before []CPUReading) map[string]float64 {
	byteCounts := subtractCounters(after, before, func(reading CPUReading) float64 { return reading.CrossZoneBytes })
	maps.DeleteFunc(byteCounts, func(_ string, byteCount float64) bool { return byteCount == 0 })
	return byteCounts
}

// subtractCounters returns the increase of a counter by role. A node that restarted counts from its restart.
func subtractCounters(after, before []CPUReading, getCounter func(CPUReading) float64) map[string]float64 {
	increases := map[string]float64{}
	for index, reading := range after {
		increases[reading.Role] += getCounter(reading)
		if reading.StartTime-before[index].StartTime < 1 {
			increases[reading.Role] -= getCounter(before[index])
		}
	}
	return increases
}
