// Package planner decides which segments to merge, and groups the merges into jobs. It does no I/O, reads no clock
// and keeps no state: a plan is a function of the live entries, so a new controller continues where the last stopped.
//
// Every merge raises the tier of its inputs, and there are three tiers above the writers', so a row is re-encoded at
// most [MaxRewriteCount] times. The one exception, a forced merge within the final tier, checks the count itself.
package planner

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// MaxRewriteCount is the number of times that a row may be re-encoded in its life.
const MaxRewriteCount = 3

// Policy holds the limits of planning. Sizes are in input bytes.
type Policy struct {
	// TargetFileSize is the volume at which a stream's segments merge into the final tier without waiting. A merge of
	// half this size is final too.
	TargetFileSize int64
	// ForcedFileSize replaces TargetFileSize and bounds JobSize in a forced compaction. One merge runs on one core, so this
	// bounds how long the largest tenant delays the reply. All jobs start at once, so it also bounds a compactor's memory.
	ForcedFileSize int64
	// JobSize bounds a job, unless it is a single merge.
	JobSize int64
	// MaxJobPackCount bounds a job's input packs, each of which is one operation of the swap.
	MaxJobPackCount int
	// MaxJobMergeCount bounds a job's output segments, and so the size of the swap.
	MaxJobMergeCount int
	// MaxJobInputCount bounds a job's input segments, and so the size of its request.
	MaxJobInputCount int
	// GroupPackCount and GroupSize bound the writer packs that are planned together.
	GroupPackCount int
	GroupSize      int64
}

// DefaultPolicy returns the limits that journal/compaction.md evaluates.
func DefaultPolicy() Policy {
	return Policy{
		TargetFileSize:   512 << 20,
		ForcedFileSize:   32 << 20,
		JobSize:          128 << 20,
		MaxJobPackCount:  1024,
		MaxJobMergeCount: 4096,
		MaxJobInputCount: 100_000,
		GroupPackCount:   512,
		GroupSize:        2 << 30,
	}
}

// Window is the period for which data collects in a tier.
type Window struct {
	// Length is the period. Windows are aligned to the Unix epoch.
	Length time.Duration
	// Delay is how long after its end a window is due, so that the tier below has finished with it.
	Delay time.Duration
}

// Schedule holds the period of each tier's merge. With the defaults, each of the three steps has 20 to 48 inputs, which
// minimizes their sum: the files that a query over the last day reads.
type Schedule struct {
	WriterWindow     time.Duration `name:"compaction-interval" default:"1m" help:"How often the writers' packs are merged."`
	MinuteTierWindow time.Duration `name:"minute-tier-interval" default:"30m" help:"How often the files of the minute tier are merged."`
	HourTierWindow   time.Duration `name:"hour-tier-interval" default:"24h" help:"How often the files of the hour tier are merged."`
}

// GetMinuteWindow returns the window of the minute tier. Writer packs wait for one round, and its jobs take another.
func (s Schedule) GetMinuteWindow() Window {
	return Window{Length: s.MinuteTierWindow, Delay: 3 * s.WriterWindow}
}

// GetHourWindow returns the window of the hour tier. It is due after the last merge of its minute-tier files.
func (s Schedule) GetHourWindow() Window {
	return Window{Length: s.HourTierWindow, Delay: s.GetMinuteWindow().Delay + s.MinuteTierWindow*9/10}
}

// GetPacingPeriods returns, for each tier, the time over which the jobs of its plan start. Started at once, they saturate
// the compactors and the object store, and invalidate every tenant's cached results in the same seconds. The minute tier's
// period ends before the hour tier is due.
func (s Schedule) GetPacingPeriods() [packmeta.TierFinal]time.Duration {
	return [...]time.Duration{s.WriterWindow * 9 / 10, s.MinuteTierWindow / 2, s.HourTierWindow / 2}
}

// FindLastEnd returns the end of the newest window that is due at now.
func (w Window) FindLastEnd(now time.Time) time.Time {
	return now.Add(-w.Delay).Truncate(w.Length)
}

// Boundaries holds, for each tier below the final one, the newest revision that is due to leave it.
type Boundaries [packmeta.TierFinal]int64

// Plan is the work that is due. No segment occurs in it twice.
type Plan struct {
	Jobs []*compactorclient.Job
	// Promotions lists packs of one large segment that change tier without being read.
	Promotions []Promotion
}

// Promotion moves a pack to a higher tier.
type Promotion struct {
	Object string
	Tier   packmeta.Tier
}

// candidate is a live segment.
type candidate struct {
	*packmeta.Segment
	pack *packmeta.Pack
	item int
}

// getPlannedSize returns the size that counts toward the limits of a [Policy]. A merge takes time and memory for each row, however well it compresses.
func (c candidate) getPlannedSize() int64 { return max(c.Size, minRowSize*c.RowCount) }

// isFinished reports whether the segment has an object of its own and is clustered, which a merge into the minute tier does not do.
func (c candidate) isFinished() bool {
	return c.pack.Tier >= packmeta.TierHour && c.pack.ItemCount() == 1 && c.Size >= compactorclient.StandaloneSize
}

// streamSet groups candidates by stream.
type streamSet map[packmeta.Stream]*[]candidate

func (s streamSet) add(c candidate) {
	list := s[c.Stream()]
	if list == nil {
		list = new([]candidate)
		s[c.Stream()] = list
	}
	*list = append(*list, c)
}

func (s streamSet) addEntry(entry packmeta.Entry) {
	for item, segment := range entry.LiveSegments {
		s.add(candidate{segment, entry.Pack, item})
	}
}

// listSorted returns the candidates of each stream, in stream order.
func (s streamSet) listSorted() [][]candidate {
	lists := make([][]candidate, 0, len(s))
	for _, stream := range slices.SortedFunc(maps.Keys(s), packmeta.Stream.Compare) {
		lists = append(lists, *s[stream])
	}
	return lists
}

// sortByEventTime puts files of the same time into the same merge, whenever they were committed, so that outputs overlap little.
func sortByEventTime(candidates []candidate) {
	slices.SortFunc(candidates, func(a, b candidate) int {
		if order := cmp.Or(cmp.Compare(a.MinTime/2+a.MaxTime/2, b.MinTime/2+b.MaxTime/2), cmp.Compare(a.OldestRevision, b.OldestRevision)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.pack.Object, b.pack.Object), cmp.Compare(a.item, b.item))
	})
}

func sumSizes(candidates []candidate) (size int64) {
	for _, c := range candidates {
		size += c.getPlannedSize()
	}
	return size
}

// partition reorders candidates and splits them into those that match and the rest.
func partition(candidates []candidate, isMatch func(candidate) bool) (matching, rest []candidate) {
	count := 0
	for index, c := range candidates {
		if isMatch(c) {
			candidates[count], candidates[index] = c, candidates[count]
			count++
		}
	}
	return candidates[:count], candidates[count:]
}

// PlanDue plans the regular compaction of entries, which are those below the final tier. The caller marks the
// segments that must not be planned, such as the inputs of running jobs, as removed. It returns, for each tier, the
// work that its boundary has made due. Merges that are due by size are in the writers' plan.
func (p Policy) PlanDue(entries iter.Seq[packmeta.Entry], boundaries Boundaries) (plans [packmeta.TierFinal]Plan) {
	builders := tierBuilders{{policy: p}, {policy: p}, {policy: p}}
	b := &builders[packmeta.TierWriter]
	var writerEntries []packmeta.Entry
	streams := streamSet{}
	for entry := range entries {
		if entry.Tier != packmeta.TierWriter {
			streams.addEntry(entry)
		} else if entry.Revision <= boundaries[packmeta.TierWriter] {
			writerEntries = append(writerEntries, entry)
		}
	}
	for _, group := range p.groupWriterPacks(writerEntries) {
		for _, candidates := range group.listSorted() {
			b.addMerges(candidates, packmeta.TierMinute, p.TargetFileSize)
		}
		b.flushJobs(1)
	}
	for _, candidates := range streams.listSorted() {
		builders.addDueMerges(candidates, boundaries)
	}
	for tier := range builders {
		builders[tier].flushJobs(minJobCounts[tier])
		plans[tier] = builders[tier].plan
	}
	return plans
}

// minJobCounts is the number of jobs into which each tier's plan is cut, if it is large enough. Only whole jobs can be paced.
var minJobCounts = [packmeta.TierFinal]int{1, 8, 32}

// tierBuilders has a builder for each tier's plan.
type tierBuilders [packmeta.TierFinal]builder

// addDueMerges plans one stream's segments of the minute and hour tiers.
func (builders *tierBuilders) addDueMerges(candidates []candidate, boundaries Boundaries) {
	b := &builders[packmeta.TierWriter]
	target := b.policy.TargetFileSize
	if size := sumSizes(candidates); size >= target {
		sortByEventTime(candidates)
		for size >= target {
			length := b.measureRun(candidates, target)
			b.addMerge(candidates[:length], packmeta.TierFinal)
			size -= sumSizes(candidates[:length])
			candidates = candidates[length:]
		}
	}
	due, rest := partition(candidates, func(c candidate) bool { return c.NewestRevision <= boundaries[packmeta.TierHour] })
	builders[packmeta.TierHour].addMerges(due, packmeta.TierFinal, target)
	due, _ = partition(rest, func(c candidate) bool {
		return c.pack.Tier == packmeta.TierMinute && c.NewestRevision <= boundaries[packmeta.TierMinute]
	})
	builders[packmeta.TierMinute].addMerges(due, packmeta.TierHour, target)
}

// groupWriterPacks splits a round of writer packs into groups that hold the same tenants: packs that one tenant
// dominates by that tenant, and the others by uploader. A job then reads a few large ranges, not one small range from
// every writer. In a small cluster the whole round is one group.
func (p Policy) groupWriterPacks(entries []packmeta.Entry) []streamSet {
	type keyedEntry struct {
		packmeta.Entry
		tenantID string
		lease    int64
	}
	keyed := make([]keyedEntry, len(entries))
	for index, entry := range entries {
		keyed[index] = keyedEntry{Entry: entry, tenantID: findDominantTenant(entry)}
		if keyed[index].tenantID == "" {
			keyed[index].lease, _ = packmeta.ParseObjectLease(entry.Object) // A committed pack has a valid name.
		}
	}
	slices.SortFunc(keyed, func(a, b keyedEntry) int {
		return cmp.Or(cmp.Compare(a.tenantID, b.tenantID), cmp.Compare(a.lease, b.lease), cmp.Compare(a.Revision, b.Revision))
	})
	var groups []streamSet
	packCount, size := 0, int64(0)
	for _, entry := range keyed {
		if len(groups) == 0 || packCount == p.GroupPackCount || size >= p.GroupSize {
			groups = append(groups, streamSet{})
			packCount, size = 0, 0
		}
		groups[len(groups)-1].addEntry(entry.Entry)
		packCount++
		size += entry.Size
	}
	return groups
}

// findDominantTenant returns the ID of the tenant that has more than half of the pack's bytes, or "".
func findDominantTenant(entry packmeta.Entry) string {
	tenantID, size := "", int64(0)
	for _, segment := range entry.LiveSegments {
		if segment.Tenant.ID != tenantID {
			tenantID, size = segment.Tenant.ID, 0
		}
		if size += segment.Size; 2*size > entry.Size {
			return tenantID
		}
	}
	return ""
}

// ForceRequest describes a forced compaction.
type ForceRequest struct {
	// Snapshot is the newest revision whose rows must reach the final tier.
	Snapshot int64
	// RecentRevision is the revision before the current day. Small final segments that are newer join the merges,
	// so that repeated requests leave fewer files.
	RecentRevision int64
	// Parallelism is the number of jobs that can run at once.
	Parallelism int
}

// PlanForced plans the merge of every stream with rows of request.Snapshot below the final tier straight into that
// tier. entries covers all tiers. An empty plan means that the request is complete.
func (p Policy) PlanForced(entries iter.Seq[packmeta.Entry], request ForceRequest) Plan {
	streams := streamSet{}
	for entry := range entries {
		if entry.Tier != packmeta.TierFinal {
			streams.addEntry(entry)
		} else if entry.Revision > request.RecentRevision {
			for item, segment := range entry.LiveSegments {
				if segment.Size < compactorclient.StandaloneSize && segment.RewriteCount < MaxRewriteCount && segment.OldestRevision > request.RecentRevision {
					streams.add(candidate{segment, entry.Pack, item})
				}
			}
		}
	}
	b := builder{policy: p}
	b.policy.JobSize = min(p.JobSize, p.ForcedFileSize)
	for _, candidates := range streams.listSorted() {
		isRequired := func(c candidate) bool {
			return c.pack.Tier != packmeta.TierFinal && c.OldestRevision <= request.Snapshot
		}
		finished, rest := partition(candidates, candidate.isFinished)
		for index, c := range finished {
			if isRequired(c) {
				b.addMerge(finished[index:index+1], packmeta.TierFinal)
			}
		}
		if slices.ContainsFunc(rest, isRequired) {
			b.addMerges(rest, packmeta.TierFinal, p.ForcedFileSize)
		}
	}
	b.flushJobs(request.Parallelism)
	return b.plan
}

// PlanRepack plans byte copies of the live segments of entries, which frees the space of their removed segments.
func (p Policy) PlanRepack(entries []packmeta.Entry) Plan {
	b := builder{policy: p}
	for _, entry := range entries {
		for item, segment := range entry.LiveSegments {
			b.merges = append(b.merges, merge{inputs: []candidate{{segment, entry.Pack, item}}, tier: entry.Tier})
		}
	}
	b.flushJobs(1)
	return b.plan
}
