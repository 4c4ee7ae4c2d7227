package deletion

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const testRowCount = 3000

// testSource calls beforeRead, if it is set, at each read.
type testSource struct {
	data       []byte
	beforeRead func()
}

func (s testSource) ReadRanges(_ context.Context, ranges []segment.Range) (contents [][]byte, err error) {
	if s.beforeRead != nil {
		s.beforeRead()
	}
	for _, location := range ranges {
		contents = append(contents, location.Slice(s.data))
	}
	return contents, nil
}

// newTestScan returns a scan of a file in which id counts the rows, and message has 100 bytes.
func newTestScan(t *testing.T, tenantID string, beforeRead func(), conditions ...string) MatchScan {
	builder := batch.NewBuilder()
	for row := range int64(testRowCount) {
		builder.SetInt(builder.MustField("id"), row)
		builder.SetString(builder.MustField("message"), fmt.Appendf(nil, "%0100d", row))
		require.NoError(t, builder.EndRow(row))
	}
	rows, err := builder.Finish()
	require.NoError(t, err)
	data, info, err := new(segment.Writer).AppendSegment(nil, rows)
	require.NoError(t, err)
	m := MatchScan{TenantID: tenantID, Source: testSource{data, beforeRead}}
	m.Footer, err = segment.ParseFooter(data, info.Size)
	require.NoError(t, err)
	for _, condition := range conditions {
		compiled, err := plan.Compile(plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + condition})
		require.NoError(t, err)
		m.Plans = append(m.Plans, compiled)
	}
	return m
}

func countMatches(ctx context.Context, e *Evaluator, slot *fairqueue.HeldSlot, m MatchScan) (count int, err error) {
	defer slot.Release()
	err = e.VisitMatches(ctx, slot, m, 0, len(m.Footer.RowGroups), func(_ int, rows batch.RowSet) bool {
		count += rows.CountRows()
		return true
	})
	return count, err
}

func TestConditionRunsWithinItsMemory(t *testing.T) {
	e := NewEvaluator(32 << 20)
	e.large.grantBytes = 4 << 20
	runScan := func(conditions ...string) (count, readCount int, err error) {
		count, err = countMatches(t.Context(), e, fairqueue.NewScheduler(1).NewJob("a", 1).NewHeldSlot(), newTestScan(t, "a", func() { readCount++ }, conditions...))
		return count, readCount, err
	}
	// All rows at once need 30 MB.
	count, readCount, err := runScan("id % 3 = 0", "repeat(message, 100) LIKE '%7'")
	require.NoError(t, err)
	require.Equal(t, testRowCount/3+testRowCount/10*2/3, count)
	require.Greater(t, readCount, 7, "each attempt reads once, and has at most 4 MiB")

	const hugeCondition = "repeat(message, 100000) LIKE '%7'"
	_, _, err = runScan(hugeCondition)
	require.ErrorIs(t, err, errMemoryExceeded)
	count, _, err = runScan("true", hugeCondition)
	require.NoError(t, err, "a row that an older deletion matches is not evaluated")
	require.Equal(t, testRowCount, count)
}

func TestSlowConditionYieldsItsSlot(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	scheduler, started, result := fairqueue.NewScheduler(1), make(chan struct{}, 1), make(chan error)
	slowCondition := strings.Repeat(`regexp_matches(repeat(message, 5), '(?:[0-9].{20,90}){3,9}[^ -~]') OR `, 50) + "false"
	m := newTestScan(t, "slow", func() {
		select {
		case started <- struct{}{}:
		default:
		}
	}, slowCondition)
	go func() {
		_, err := countMatches(ctx, NewEvaluator(1<<30), scheduler.NewJob("slow", 1).NewHeldSlot(), m)
		result <- err
	}()
	<-started
	slot, err := scheduler.NewJob("other", 1).Acquire(ctx)
	require.NoError(t, err)
	cancel()
	slot.Release()
	require.ErrorIs(t, <-result, context.Canceled)
}

func TestOneTenantLeavesMemoryForTheScansOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, scheduler, released := NewEvaluator(1<<30), fairqueue.NewScheduler(1), make(chan struct{})
		for range 2 * scanCount {
			slot := scheduler.NewJob("heavy", 1).NewHeldSlot()
			m := newTestScan(t, "heavy", func() {
				assert.NoError(t, slot.WaitWithoutSlot(t.Context(), func() error {
					<-released
					return nil
				}))
			}, "id = 1")
			go func() {
				_, err := countMatches(t.Context(), e, slot, m)
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		count, err := countMatches(t.Context(), e, scheduler.NewJob("other", 1).NewHeldSlot(), newTestScan(t, "other", nil, "id = 1"))
		require.NoError(t, err)
		require.Equal(t, 1, count)
		close(released)
		synctest.Wait()
	})
}
