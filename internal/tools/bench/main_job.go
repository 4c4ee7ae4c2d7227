package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// mainJob is one run of the main job.
type mainJob struct {
	*Driver
	target   Target
	progress io.Writer
	// tenants are shared by all drivers, and idleTenants belong to this one.
	tenants, idleTenants []*Tenant
	cpu                  cpuTimeline
	// disturbances is nil without Config.Disturbances.
	disturbances *disturbanceRun
}

// Run runs the main job and returns its report. Wrong answers and missed gates are in the report, not in the error.
func Run(ctx context.Context, config Config, target Target, progress io.Writer) (*Report, error) {
	if target.DataDirectory == "" && config.ReplaceWorkersAt > 0 {
		return nil, errors.New("--replace-workers-at needs the development cluster in --data-dir")
	}
	if config.HistoryEvents > 0 && min(len(target.MetastoreURLs), len(target.ObjectEndpoints)) == 0 {
		return nil, errors.New("with --url, --history-events needs --secret, --metastore and --object-endpoints")
	}
	config.Failover = config.Failover || config.Disturbances > 0
	j := &mainJob{Driver: NewDriver(config, target), target: target, progress: progress, cpu: cpuTimeline{target: target}}
	if err := j.prepareTenants(ctx); err != nil {
		return nil, err
	}
	if err := target.waitForDocumentKeys(ctx, progress); err != nil {
		return nil, err
	}
	time.Sleep(time.Until(time.Unix(config.StartAt, 0)))
	report, err := j.measureLoad(ctx)
	if err != nil {
		return nil, err
	}
	if config.DriverIndex == 0 && config.HistoryEvents == 0 {
		if report.StoredBytesPerEvent, err = j.MeasureStorage(ctx, j.tenants); err != nil {
			return nil, err
		}
	}
	report.Violations = j.verifyAll(ctx)
	if config.PeerURL != "" {
		report.Peer, err = runPeer(ctx, j.config, progress)
	}
	return report, err
}

func (j *mainJob) prepareTenants(ctx context.Context) (err error) {
	fmt.Fprintf(j.progress, "seed %d: creating %d tenants\n", j.config.Seed, j.config.Tenants)
	j.idleTenants = j.newTenants(fmt.Sprintf("idle%d-", j.config.DriverIndex), j.config.IdleTenants)
	if err := j.putTenants(ctx, j.idleTenants, nil); err != nil {
		return err
	}
	if j.tenants, err = j.CreateTenants(ctx, "t", j.config.Tenants, nil); err != nil || j.config.HistoryEvents == 0 {
		return err
	}
	var a *archive
	if j.config.Disturbances > 0 {
		if j.disturbances, err = j.newDisturbanceRun(ctx, j.target, j.tenants); err != nil {
			return err
		}
		a = j.disturbances.archive
	}
	if err := j.loadHistory(ctx, j.target, j.tenants, a, j.progress); err != nil {
		return fmt.Errorf("load the history: %w", err)
	}
	return nil
}

// measureLoad runs the load and the faults, and then the compaction.
func (j *mainJob) measureLoad(ctx context.Context) (*Report, error) {
	if err := j.cpu.addReading(ctx); err != nil {
		return nil, err
	}
	var group errgroup.Group
	start, duration := time.Now(), j.config.Duration
	if j.disturbances != nil {
		duration += j.disturbances.getDuration()
		group.Go(func() error { return j.disturbances.run(ctx, start.Add(j.config.Duration)) })
	}
	group.Go(func() error { return j.cpu.readIntervals(ctx, start, j.config.ReportInterval, duration) })
	group.Go(func() error {
		if j.config.ReplaceWorkersAt == 0 || !retry.Sleep(ctx, j.config.ReplaceWorkersAt) {
			return nil
		}
		return j.target.killWorkers()
	})
	if len(j.idleTenants) > 0 {
		group.Go(func() error {
			j.RunIngest(ctx, j.newIdleLoad(j.idleTenants), start.Add(duration))
			return nil
		})
	}
	fmt.Fprintf(j.progress, "sending for %v\n", duration)
	j.RunMainJob(ctx, j.tenants, start.Add(duration))
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report := j.buildReport(start, duration)
	if j.config.Compact {
		fmt.Fprintln(j.progress, "compacting")
		if err := j.admin.Compact(ctx); err != nil {
			return nil, fmt.Errorf("compact: %w", err)
		}
	}
	if err := j.cpu.addReading(ctx); err != nil {
		return nil, err
	}
	report.CPUSeconds, report.CrossZoneBytes = j.cpu.sumIncreases(subtractCPU), j.cpu.sumIncreases(subtractCrossZoneBytes)
	return report, nil
}

func (j *mainJob) buildReport(start time.Time, duration time.Duration) *Report {
	tenants := slices.Concat(j.tenants, j.idleTenants)
	report, length := j.Summarize(tenants, start, start.Add(duration)), j.config.ReportInterval
	report.SmallTenantIngest = j.Summarize(tenants[len(j.tenants)/2:], start, start.Add(duration)).Ingest
	for index, before := range j.cpu.readings[:len(j.cpu.readings)-1] {
		intervalStart := start.Add(time.Duration(index) * length)
		interval := j.Summarize(tenants, intervalStart, intervalStart.Add(length))
		interval.SmallTenantIngest = j.Summarize(tenants[len(j.tenants)/2:], intervalStart, intervalStart.Add(length)).Ingest
		interval.CPUSeconds = subtractCPU(j.cpu.readings[index+1], before)
		report.Intervals = append(report.Intervals, interval)
	}
	if j.disturbances != nil {
		report.Checks = append(j.judgeFirstLoad(start), j.disturbances.judge(tenants)...)
		report.Time = j.buildTimeReport(start, report.Ingest.Count)
	}
	return report
}

// verifyAll checks the stored events, and returns the violations of the whole run.
func (j *mainJob) verifyAll(ctx context.Context) []string {
	fmt.Fprintln(j.progress, "checking every request")
	var err error
	unchecked := j.tenants
	if j.config.CheckDigests {
		unchecked, err = j.listMismatchedTenants(ctx, j.tenants)
		for _, t := range unchecked {
			fmt.Fprintf(j.progress, "the digest of tenant %s is not confirmed\n", t.ID)
		}
	}
	if j.disturbances != nil {
		unchecked = append([]*Tenant{j.disturbances.spiker}, unchecked...)
	}
	if err := errors.Join(err, j.Verify(ctx, slices.Concat(unchecked, j.idleTenants))); err != nil {
		j.addViolation("the check did not finish: %v", err)
	}
	if j.config.Windows == mixedWindows {
		j.verifyDashboards(ctx, j.tenants)
	}
	return j.ListViolations()
}
