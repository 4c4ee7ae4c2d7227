package maintenance

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

var seedCount = flag.Uint64("seeds", 150, "number of seeds of the storage protocol simulation")

// runWriter uploads and commits one pack with a row in each of two tables.
func (w *world) runWriter() {
	if w.isCalm {
		return
	}
	lease := w.grantLease()
	pack := &packmeta.Pack{Size: 2, Segments: []packmeta.Segment{{RowCount: 1, Size: 1}, {Table: tenant.Spans, RowCount: 1, Offset: 1, Size: 1}}}
	firstRow := 2 * int(lease)
	w.uploadPack(lease, pack, [][]int{{firstRow}, {firstRow + 1}})
	_ = w.transact(func() error {
		if w.hasLease(pack.Object) {
			w.revision++
			w.committedRows = append(w.committedRows, firstRow, firstRow+1)
			w.applyUpdate(&packmeta.EntryUpdate{Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: w.revision}}})
		}
		return nil
	})
	w.request(func() { w.revokeLease(lease) })
}

// runEnvironment expires leases, applies delayed transactions and elects controllers.
func (w *world) runEnvironment(catalogs []*modelCatalog) {
	if leases := slices.Sorted(maps.Keys(w.leases)); len(leases) > 0 && w.isFault(8) {
		w.revokeLease(leases[w.random.IntN(len(leases))])
	}
	if len(w.delayed) > 0 && (w.isCalm || w.isFault(4)) {
		index := w.random.IntN(len(w.delayed))
		w.delayed[index]()
		w.delayed = slices.Delete(w.delayed, index, index+1)
	}
	if w.isFault(40) {
		w.term++
		catalogs[w.random.IntN(len(catalogs))].ownTerm = w.term
	}
}

func (w *world) listReferencedObjects() (objects []string) {
	for _, entry := range w.listEntries() {
		objects = append(objects, entry.Object)
	}
	return objects
}

// runQuery reads the files of one snapshot until its timeout.
func (w *world) runQuery() {
	objects, deadline := w.listReferencedObjects(), w.uptime+modelQueryTimeout
	for ; w.uptime < deadline; w.yield() {
		w.checkObjects("running query", objects)
	}
}

// runBackup takes a backup and keeps the last two.
func (w *world) runBackup() {
	if w.isCalm {
		w.backups = nil
	}
	if !w.isFault(10) {
		return
	}
	backup := &modelBackup{}
	w.request(func() {
		w.revision++
		backup.StartRevision, backup.EndRevision = w.revision, w.revision
		w.backups = append(w.backups[max(len(w.backups)-1, 0):], backup)
	})
	w.request(func() { backup.objects = w.listReferencedObjects() })
	w.request(func() {
		w.revision++
		backup.EndRevision, backup.IsComplete = w.revision, true
	})
}

// runWatch applies the next update to the catalog's index.
func (c *modelCatalog) runWatch() {
	for range 2 {
		if c.appliedCount < len(c.history) {
			c.Apply(c.history[c.appliedCount])
			c.appliedCount++
		}
	}
}

// runCompaction plans with the real planner, plays the compactor, and commits with the real swapper. Several of these
// run at once with no reservation of inputs, as across a change of term.
func (c *modelCatalog) runCompaction() {
	policy := planner.DefaultPolicy()
	policy.MaxJobMergeCount = 1 + c.random.IntN(2)
	plan := policy.PlanForced(c.Entries(packmeta.TierWriter, packmeta.TierFinal), planner.ForceRequest{Snapshot: c.revision})
	if len(plan.Jobs) == 0 || c.isCalm && c.ownTerm != c.term {
		return
	}
	job := plan.Jobs[c.random.IntN(len(plan.Jobs))]
	pack := &packmeta.Pack{Tier: packmeta.TierFinal}
	rows := make([][]int, len(job.Merges))
	for index, merge := range job.Merges {
		for _, input := range merge.Inputs {
			source := c.objects[job.Packs[input.Pack].Name]
			if source == nil {
				return
			}
			rows[index] = append(rows[index], source[input.Item]...)
		}
		pack.Segments = append(pack.Segments, compactorclient.DescribeOutput(merge.Stream, merge.Inputs, merge.IsCopy))
	}
	lease := c.grantLease()
	c.uploadPack(lease, pack, rows)
	_ = swap.NewSwapper(c, c, nil).Commit(context.Background(), func(builder *swap.Builder) error {
		return builder.ReplaceInputs(job, &compactorclient.Result{Packs: []*packmeta.Pack{pack}})
	})
	c.request(func() { c.revokeLease(lease) })
}

func (c *modelCatalog) runGarbageCollection(collector *collector) {
	batches, _ := collector.findReplaced(context.Background())
	for _, batch := range batches {
		if !c.isFault(5) { // Otherwise the object store was down, and the copies become orphans.
			for _, replaced := range batch.objects {
				c.deleteObjects([]string{replaced.Object})
			}
		}
		_ = c.DeleteGarbage(context.Background(), batch.records)
	}
}

func (c *modelCatalog) runOrphanSweep() {
	var listed []string
	c.request(func() { listed = slices.Sorted(maps.Keys(c.objects)) })
	orphans, _ := findOrphans(context.Background(), c, c, c, listed)
	c.deleteObjects(orphans)
}

// simulate returns the first violation of a run with faults, or of the calm period after it.
func simulate(seed uint64, defect defect) error {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), defect: defect, revision: 1,
		leases: map[int64]bool{}, index: catalog.NewIndex(), objects: map[string][][]int{},
	}
	catalogs := []*modelCatalog{{Index: catalog.NewIndex(), world: w}, {Index: catalog.NewIndex(), world: w, ownTerm: -1}}
	for _, step := range []func(){w.runWriter, w.runWriter, w.runQuery, w.runQuery, w.runBackup, func() { w.runEnvironment(catalogs) }} {
		w.spawn(step)
	}
	for _, c := range catalogs {
		collector := &collector{syncLog: syncWholeLog, store: c, entries: c, views: c, readUptime: func() time.Duration { return w.uptime }}
		for _, step := range []func(){c.runWatch, c.runCompaction, c.runCompaction, func() { c.runGarbageCollection(collector) }, c.runOrphanSweep} {
			w.spawn(step)
		}
	}
	defer func() {
		for _, p := range w.processes {
			p.stop()
		}
	}()

	w.runSteps(5000)
	w.isCalm = true
	isClean := func() bool { return len(w.garbage) == 0 && len(w.objects) == len(w.listEntries()) }
	for range 10 {
		if w.runSteps(2000); isClean() {
			return w.violation
		}
	}
	w.reportViolation("%d objects and %d garbage records remain for %d entries", len(w.objects), len(w.garbage), len(w.listEntries()))
	return w.violation
}

func TestStorageProtocolSurvivesPausesAndTimeouts(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		require.NoError(t, simulate(seed, noDefect), "seed %d", seed)
	}
}

func TestSimulationDetectsEachMissingSafeguard(t *testing.T) {
	t.Parallel()
	for _, defect := range []defect{noLeaseComparison, noSwapComparison, noSync, noBackups, noGarbageRecords, noGracePeriod} {
		t.Run(string(defect), func(t *testing.T) {
			for seed := range uint64(150) {
				if err := simulate(seed, defect); err != nil {
					t.Logf("seed %d: %.120v", seed, err)
					return
				}
			}
			t.Fatal("no seed found a violation")
		})
	}
}
