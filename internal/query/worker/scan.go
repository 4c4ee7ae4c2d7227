package worker

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// Filling and merging one more large table costs about as much as scanning several row groups. So a file gets a table for each
// of its CPU slots only after a row group has left a table small.
const (
	maxSmallTableBytes     = 128 << 10
	rowGroupsPerLargeTable = 12
)

// scanFile returns the partial result of one file. If the bytes are corrupt, it tries each copy by itself.
// files is the group that it runs in. A probe, whose files are in the plan's order, narrows task.NeededRange for the next ones.
func (q *Query) scanFile(ctx context.Context, p *plan.Plan, file *catalogclient.File, task *Task, maxTables int, files *lazyGroup) (queryresult.Partial, queryresult.Stats, error) {
	deletions, err := q.loadDeletions(ctx, file)
	if err != nil {
		return nil, queryresult.Stats{}, err
	}
	_, maxScanners := task.getParallelism()
	scanCopy := func(location string) (queryresult.Partial, queryresult.Stats, error) {
		reader := &fileReader{query: q, file: file, location: location, bypassesCaches: task.NoReadCache || location != "", files: files, bytesPerWorker: task.BytesPerWorker}
		scan := fileScan{reader: reader, plan: p, deletions: deletions, maxScanners: maxScanners, maxTables: maxTables, neededRange: task.NeededRange, isProbe: task.IsProbe}
		partial, stats, err := scan.run(ctx)
		if err == nil && task.IsProbe {
			task.NeededRange = scan.neededRange
		}
		return partial, stats, err
	}
	partial, stats, err := scanCopy("")
	if !isCorruption(err) {
		return partial, stats, err
	}
	q.worker.metrics.corruptReads.Inc()
	q.worker.logger.Error("file is corrupt", "tenant", q.tenant.ID, "object", file.Object, "offset", file.Offset, "error", err)
	q.worker.ranges.RemoveMatching(q.tenant.Ref(), func(key rangeKey) bool { return key.file == file.ID() })
	failure := error(apierror.New(apierror.Corrupt, CodeCorruptFile,
		"the file at offset %d of object %s is corrupt in every copy: %v", file.Offset, file.Object, err))
	for _, location := range q.worker.store.Locations() {
		partial, stats, err := scanCopy(location)
		if err == nil || errors.Is(err, errDeferred) {
			return partial, stats, err
		}
		if !isCorruption(err) && !apierror.HasCode(err, CodeFileNotFound) {
			failure = err
		}
	}
	return nil, queryresult.Stats{}, failure
}

func isCorruption(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || errors.Is(err, objstore.ErrInvalidRange)
}

// fileScan scans the row groups of one file in parallel, to overlap their reads. Each row group takes
// an idle scanner or creates one, so a file has as many executors as it had row groups in progress.
//
// Groups are not kept in those executors, where each would hold its own copy of the keys. A scanner whose
// reads are complete borrows one of up to maxTables executors, which is as many as keep the CPU slots busy.
type fileScan struct {
	reader                 *fileReader
	plan                   *plan.Plan
	deletions              []*plan.Plan
	maxScanners, maxTables int
	// isEager is set if a probe fetches its row groups whole.
	isProbe, isEager bool
	// idleTables holds those of tables that no scanner has borrowed.
	idleTables chan *scanner
	// turn is nil for a scan that may stop early.
	turn   *fileTurn
	tables []*scanner

	mutex        sync.Mutex // guards the fields below
	neededRange  plan.TimeRange
	idleScanners []*scanner
}

// scanner is an executor with the thread that runs it.
type scanner struct {
	thread   *Thread
	executor *exec.Executor
	source   *source
	// borrowed is the element of fileScan.tables that the current scan uses, or nil.
	borrowed *scanner
}

func (s *fileScan) run(ctx context.Context) (partial queryresult.Partial, stats queryresult.Stats, err error) {
	defer func() {
		for _, scanner := range slices.Concat(s.idleScanners, s.tables) {
			stats.Scan.Add(scanner.executor.GetStats())
			scanner.executor.Close()
		}
		stats.FilesScanned, stats.ObjectReads = 1, s.reader.objectReadCount.Load()
	}()
	// A small file is one unit of work. A large one is pruned first, which needs little memory and so no scan slot.
	if s.reader.isSmall() {
		release, err := s.acquireScanSlot(ctx, s.reader.file.Size*(scanMemoryBytes/maxSmallFileBytes))
		if err != nil {
			return nil, stats, err
		}
		defer release()
	}
	var rowGroups []int
	err = s.useScanner(ctx, func(scanner *scanner) (err error) {
		if err := failpoint.Hit("query-worker/scan"); err != nil {
			return err
		}
		if s.reader.footer, err = scanner.source.readFooter(ctx); err != nil {
			return err
		}
		stats.PresentFields = scan.FindNamedFields(s.plan, s.reader.footer)
		if s.reader.isSmall() {
			s.reader.decodingGroups = []*lazyGroup{s.reader.files}
			if err = scanner.executor.ScanFile(ctx, s.reader.footer, scanner.source); err == nil {
				partial, err = scanner.executor.EncodePartial()
			}
			return err
		}
		rowGroups, err = scanner.executor.SelectRowGroups(ctx, s.reader.footer, scanner.source)
		return err
	})
	if err != nil || len(rowGroups) == 0 {
		return partial, stats, err
	}
	if s.isProbe && !s.admitToProbe(rowGroups) {
		return nil, stats, errDeferred
	} else if !s.isEager {
		s.reader.decodingGroups = []*lazyGroup{s.reader.files}
	}
	if s.plan.TimeOrder == plan.Unordered {
		s.reader.query.rank.expectRowGroups(s.reader.footer, rowGroups)
	}
	if s.plan.TimeOrder == plan.Unordered && !s.isProbe {
		if s.turn, err = s.reader.query.waitForFileTurn(ctx, len(rowGroups)); err != nil {
			return nil, stats, err
		}
		defer s.turn.end()
	}
	if s.plan.Shape == plan.Events {
		s.maxTables = 1 // Each collector of rows would render as many as the LIMIT.
	}
	s.maxTables = min(s.maxTables, len(rowGroups))
	s.idleTables = make(chan *scanner, s.maxTables)
	s.addTables(min(s.maxTables, 1+len(rowGroups)/rowGroupsPerLargeTable))
	if err := s.scanRowGroups(ctx, rowGroups); err != nil {
		return nil, stats, err
	}
	partial, err = s.mergeScanners(ctx)
	return partial, stats, err
}

// scanRowGroups scans rowGroups in order. A query that can stop early starts with few at once and
// quadruples the number, so that it neither reads much that it does not need nor takes many round trips.
// It expects matches until a batch shows that they are rare.
func (s *fileScan) scanRowGroups(ctx context.Context, rowGroups []int) error {
	batchSize, expectsMatches := len(rowGroups), s.isEager || s.hasLocatedMatches(rowGroups)
	if s.plan.TimeOrder != plan.Unordered && !s.isProbe {
		batchSize, expectsMatches = countOverlappingRowGroups(s.reader.footer.RowGroups, rowGroups, s.plan.TimeOrder), true
	}
	for len(rowGroups) > 0 {
		batchSize = min(batchSize, len(rowGroups))
		if err := s.scanInParallel(ctx, rowGroups[:batchSize], expectsMatches); err != nil {
			return err
		}
		rowGroups, batchSize, expectsMatches = rowGroups[batchSize:], batchSize*4, s.hasFrequentMatches()
	}
	return nil
}

// countOverlappingRowGroups returns how many of indexes, which are sorted by order, begin within 1/64 of the first one's time span
// from its start, as those of one clustering window do. A LIMIT seldom excludes any of them, so batches would only add round trips.
func countOverlappingRowGroups(all []segment.RowGroup, indexes []int, order plan.TimeOrder) int {
	const spanDivisor, maxCount = 64, 16
	first, count := &all[indexes[0]], 1
	for tolerance := uint64(first.MaxTime-first.MinTime) / spanDivisor; count < min(len(indexes), maxCount); count++ {
		distance := first.MaxTime - all[indexes[count]].MaxTime
		if order == plan.OldestFirst {
			distance = all[indexes[count]].MinTime - first.MinTime
		}
		if uint64(distance) >= tolerance {
			break
		}
	}
	return count
}

// hasFrequentMatches reports whether the row groups so far had a match each, on average. REQUIRES: no scan is in progress.
func (s *fileScan) hasFrequentMatches() bool {
	var total queryresult.ScanStats
	for _, scanner := range s.idleScanners {
		total.Add(scanner.executor.GetStats())
	}
	return total.RowsMatched >= total.RowGroupsScanned
}

func (s *fileScan) scanInParallel(ctx context.Context, rowGroups []int, expectsMatches bool) error {
	group := s.reader.query.newLazyGroup(len(rowGroups), s.maxScanners)
	s.reader.decodingGroups = append(s.reader.decodingGroups, group)
	return group.runItems(ctx, func(ctx context.Context, position int) error {
		release, err := s.acquireScanSlot(ctx, waitingScanBytes)
		if err != nil {
			return err
		}
		defer release()
		defer s.turn.finishRowGroup()
		return s.useScanner(ctx, func(scanner *scanner) error {
			scanner.executor.SetExpectsMatches(expectsMatches)
			return scanner.executor.ScanRowGroup(ctx, s.reader.footer, scanner.source, rowGroups[position])
		})
	})
}

// acquireScanSlot waits until the query's memory limit and the tenant's share allow another scan of
// about memoryBytes. It fails only if ctx ends.
func (s *fileScan) acquireScanSlot(ctx context.Context, memoryBytes int64) (release func(), err error) {
	query := s.reader.query
	if err := query.parallelScans.Acquire(ctx, memoryBytes); err != nil {
		return nil, err
	}
	slot, err := query.newScanJob().Acquire(ctx)
	if err != nil {
		query.parallelScans.Release(memoryBytes)
		return nil, err
	}
	release = func() {
		slot.Release()
		query.parallelScans.Release(memoryBytes)
	}
	if !s.reader.isFill() {
		return release, nil
	}
	fillSlot, err := query.worker.fillScans.NewRankedJob(query.tenant.ID, query.tenant.Limits.Weight, &query.rank.value).Acquire(ctx)
	if err != nil {
		release()
		return nil, err
	}
	releaseOthers := release
	return func() {
		fillSlot.Release()
		releaseOthers()
	}, nil
}

// useScanner calls use with a scanner and a CPU slot. The scanners share their updates of the
// needed range: once one has enough rows for the LIMIT, no other needs rows beyond them.
func (s *fileScan) useScanner(ctx context.Context, use func(*scanner) error) error {
	scanner, neededRange := s.takeScanner()
	defer func() {
		scanner.source.releaseBuffers()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if scanner.borrowed != nil {
			if scanner.borrowed.executor.GetMemorySize() <= maxSmallTableBytes {
				s.addTables(s.maxTables)
			}
			s.idleTables <- scanner.borrowed
			scanner.borrowed = nil
		}
		s.neededRange = plan.TimeRange{Min: max(s.neededRange.Min, neededRange.Min), Max: min(s.neededRange.Max, neededRange.Max)}
		s.idleScanners = append(s.idleScanners, scanner)
	}()
	return scanner.thread.Run(ctx, func() error {
		scanner.executor.RestrictRange(neededRange)
		if err := use(scanner); err != nil {
			return err
		}
		if neededRange = scanner.executor.GetNeededRange(); scanner.borrowed != nil {
			neededRange = neededRange.Intersect(scanner.borrowed.executor.GetNeededRange())
		}
		return nil
	})
}

func (s *fileScan) takeScanner() (*scanner, plan.TimeRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.idleScanners) - 1; last >= 0 {
		scanner := s.idleScanners[last]
		s.idleScanners = s.idleScanners[:last]
		return scanner, s.neededRange
	}
	return s.newScanner(), s.neededRange
}

func (s *fileScan) newScanner() *scanner {
	thread := s.reader.query.NewThread()
	created, options := &scanner{thread: thread, source: &source{fileReader: s.reader, thread: thread}}, thread.getOptions()
	options.Deletions = s.deletions
	if options.OldestRevision = s.reader.file.OldestRevision; !s.reader.isSmall() {
		options.BorrowExecutor = func() (*exec.Executor, error) { return s.borrowTable(created) }
	}
	created.executor = exec.NewExecutor(s.plan, options)
	return created
}

// addTables creates tables until there are count. REQUIRES: s.mutex is held, or no scan is in progress.
func (s *fileScan) addTables(count int) {
	for len(s.tables) < count {
		s.tables = append(s.tables, s.newScanner())
		s.idleTables <- s.tables[len(s.tables)-1]
	}
}

// borrowTable sets borrower.borrowed, and releases the CPU slot if it must wait.
func (s *fileScan) borrowTable(borrower *scanner) (*exec.Executor, error) {
	select {
	case borrower.borrowed = <-s.idleTables:
		return borrower.borrowed.executor, nil
	default:
	}
	err := borrower.thread.block(func() error {
		select {
		case borrower.borrowed = <-s.idleTables:
			return nil
		case <-borrower.thread.ctx.Done():
			return borrower.thread.ctx.Err()
		}
	})
	if err != nil {
		return nil, err
	}
	return borrower.borrowed.executor, nil
}

// mergeScanners returns the state of all scanners. REQUIRES: all are idle.
func (s *fileScan) mergeScanners(ctx context.Context) (queryresult.Partial, error) {
	var partials []queryresult.Partial
	for _, scanner := range slices.Concat(s.idleScanners, s.tables) {
		if scanner.executor.IsEmpty() {
			continue
		}
		err := scanner.thread.Run(ctx, func() error {
			partial, err := scanner.executor.EncodePartial()
			partials = append(partials, partial)
			return err
		})
		if err != nil {
			return nil, err
		}
		scanner.executor.Close()
	}
	partials, err := s.reader.query.mergePartials(ctx, s.plan, partials)
	if len(partials) == 1 {
		return partials[0], err
	}
	return slices.Concat(partials...), err
}
