package queryapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/difference"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	// A side's sample is the newest stratumEventCount events of each of stratumCount time ranges with about equally many events.
	// A uniform sample would read every field of every row group.
	stratumCount, stratumEventCount = 16, 64
	// timeBucketCount is the number of buckets from which those ranges are made.
	timeBucketCount = 1024
	// minReliableCount is the number of events below which shares are mostly chance.
	minReliableCount = 20
)

// comparedSide is the selection or the baseline of a request for differences.
type comparedSide struct {
	side   difference.Side
	filter api.EventFilter
	// exclusion is empty, or a conjunct that starts with AND.
	exclusion string
}

// differenceFinder runs the queries of one request for differences.
type differenceFinder struct {
	*API
	caller  auth.Caller
	options api.ReadOptions

	mutex     sync.Mutex // Guards the fields below.
	sample    difference.Sample
	responses []*queryclient.Response
}

func (q *API) handleDifferences(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start, ctx := time.Now(), r.Context()
	var body api.DifferencesRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	baseline, err := newBaselineSide(&body)
	if err != nil {
		return err
	}
	// The selection is first, so that its predicate is checked before the baseline's statement includes it.
	sides := []comparedSide{{side: difference.Selection, filter: body.EventFilter}, baseline}
	f := &differenceFinder{API: q, caller: caller, options: body.ReadOptions}
	f.options.NoCache = true // No later query repeats these.
	for _, side := range sides {
		if err := f.sampleSide(ctx, side); err != nil {
			return err
		}
	}
	slot, err := q.mergeSlots.NewJob(caller.ID, caller.Limits.Weight).Acquire(ctx)
	if err != nil {
		return err
	}
	reply := api.DifferencesResponse{Differences: []api.Difference{}}
	namedFields := splitFieldNames(body.Where + " " + body.Search)
	for _, conditions := range f.sample.ProposeConditions(func(field string) bool { return slices.Contains(namedFields, strings.ToLower(field)) }) {
		reply.Differences = append(reply.Differences, api.Difference{Conditions: conditions, Where: formatConditions(conditions)})
	}
	slot.Release()
	for _, side := range sides {
		if err := f.countDifferences(ctx, side, &reply); err != nil {
			return err
		}
	}
	if difference.Rank(&reply); min(reply.Count, reply.BaselineCount) == 0 {
		reply.Differences = reply.Differences[:0]
	}
	if min(reply.Count, reply.BaselineCount) < minReliableCount {
		reply.Warnings = []string{fmt.Sprintf("the selection has %d events and the baseline %d, which is too few for a reliable comparison", reply.Count, reply.BaselineCount)}
	}
	reply.Stats = summarizeQueries(start, f.responses...)
	return writeChargedJSON(w, reply)
}

// newBaselineSide returns the baseline of request, without the selected events.
func newBaselineSide(request *api.DifferencesRequest) (comparedSide, error) {
	baseline := comparedSide{side: difference.Baseline, filter: api.EventFilter{
		Table: request.Table, Where: request.Baseline.Where, Search: request.Baseline.Search, TimeRange: cmp.Or(request.Baseline.TimeRange, request.TimeRange),
	}}
	var conjuncts []string
	if strings.TrimSpace(request.Where) != "" {
		conjuncts = append(conjuncts, "("+request.Where+"\n)")
	}
	if strings.TrimSpace(request.Search) != "" {
		conjuncts = append(conjuncts, "search("+quoteSQL(request.Search, `'`)+")")
	}
	if baseline.filter.TimeRange != request.TimeRange {
		for operator, bound := range map[string]*time.Time{">=": request.Start, "<": request.End} {
			if bound != nil {
				conjuncts = append(conjuncts, fmt.Sprintf("_time %s TIMESTAMP '%s'", operator, bound.UTC().Format(time.RFC3339Nano)))
			}
		}
	}
	if len(conjuncts) == 0 {
		return baseline, apierror.New(apierror.Invalid, codeInvalidQueryRequest, "the selection includes the whole baseline: give it a search or a where, or give the baseline another time range")
	}
	baseline.exclusion = "AND (" + strings.Join(conjuncts, " AND ") + ") IS NOT TRUE"
	return baseline, checkTimeRange(baseline.filter.TimeRange)
}

// splitFieldNames returns the lowercase words of a filter that can be the names of fields.
func splitFieldNames(filter string) []string {
	return strings.FieldsFunc(strings.ToLower(filter), func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("_.@", character)
	})
}

func formatConditions(conditions []api.FieldCondition) string {
	texts := make([]string, len(conditions))
	for index, condition := range conditions {
		literal := string(condition.Value)
		if text := ""; json.Unmarshal(condition.Value, &text) == nil {
			literal = quoteSQL(text, `'`)
		}
		texts[index] = fmt.Sprintf("%s %s %s", quoteSQL(condition.Field, `"`), condition.Operator, literal)
	}
	return strings.Join(texts, " AND ")
}

// querySide runs "SELECT outputs" over the events of side, followed by suffix, and passes the rows to use.
func (f *differenceFinder) querySide(ctx context.Context, side comparedSide, outputs []string, suffix string, use func(rows [][]json.RawMessage) error) error {
	query, err := newFilterQuery(f.caller, "SELECT "+strings.Join(outputs, ", ")+" FROM", side.filter, side.exclusion+" "+suffix, f.options)
	if err != nil {
		return err
	}
	memory := f.replyBudget.newMemory(f.caller.Tenant, reencodedFactor)
	defer memory.release()
	response, err := f.sendFilterQuery(ctx, query, memory)
	if err != nil {
		return err
	}
	rows, err := splitRows(response, len(response.Result.Columns))
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	response.Result.Rows, f.responses = nil, append(f.responses, response)
	return use(rows)
}

// queryIntegers is querySide for outputs that are integers. NULL is 0.
func (f *differenceFinder) queryIntegers(ctx context.Context, side comparedSide, suffix string, outputs ...string) (integers [][]int64, _ error) {
	err := f.querySide(ctx, side, outputs, suffix, func(rows [][]json.RawMessage) (err error) {
		for _, row := range rows {
			decoded := make([]int64, len(row))
			for index, cell := range row {
				err = errors.Join(err, json.Unmarshal(cell, &decoded[index]))
			}
			integers = append(integers, decoded)
		}
		f.options.WaitForIngest, f.options.MinSnapshot = false, f.responses[len(f.responses)-1].Snapshot
		return err
	})
	return integers, err
}

// stratum is a time range of a side that ends before endMS, and starts at the end of the previous one.
type stratum struct{ endMS, eventCount int64 }

// divideSide returns the strata of side, in order, and the start of the first.
func (f *differenceFinder) divideSide(ctx context.Context, side comparedSide) (startMS int64, strata []stratum, _ error) {
	extent, err := f.queryIntegers(ctx, side, "", "count(*)", "epoch_ms(min(_time))", "epoch_ms(max(_time))")
	if err != nil || extent[0][0] == 0 {
		return 0, nil, err
	}
	// A time before 1970 may be rounded up.
	eventCount, startMS, endMS := extent[0][0], extent[0][1]-1, extent[0][2]+1
	if eventCount <= stratumCount*stratumEventCount {
		return startMS, []stratum{{endMS, eventCount}}, nil
	}
	widthMS := (endMS-startMS)/timeBucketCount + 1
	buckets, err := f.queryIntegers(ctx, side, "GROUP BY 1 ORDER BY 1", fmt.Sprintf("epoch_ms(time_bucket(INTERVAL '%d milliseconds', _time))", widthMS), "count(*)")
	var pendingCount int64
	for index, bucket := range buckets {
		if pendingCount += bucket[1]; pendingCount*stratumCount >= eventCount || index == len(buckets)-1 {
			strata, pendingCount = append(strata, stratum{bucket[0] + widthMS, pendingCount}), 0
		}
	}
	return startMS, strata, err
}

// sampleSide adds events of side to the sample. Each stratum has a part of the sample that is in proportion to its events.
func (f *differenceFinder) sampleSide(ctx context.Context, side comparedSide) error {
	startMS, strata, err := f.divideSide(ctx, side)
	if err != nil {
		return err
	}
	var totalCount int64
	for _, s := range strata {
		totalCount += s.eventCount
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit((f.caller.Limits.QueryConcurrency + 1) / 2)
	for _, s := range strata {
		share := float64(s.eventCount) / float64(totalCount)
		// Unlike the request's range, these bounds do not apply to the subqueries of the predicate.
		suffix := fmt.Sprintf("AND _time >= TIMESTAMP '%s' AND _time < TIMESTAMP '%s' ORDER BY _time DESC LIMIT %d",
			time.UnixMilli(startMS).UTC().Format(time.RFC3339Nano), time.UnixMilli(s.endMS).UTC().Format(time.RFC3339Nano), int(share*stratumCount*stratumEventCount)+1)
		startMS = s.endMS
		group.Go(func() error {
			return f.querySide(ctx, side, []string{"*"}, suffix, func(rows [][]json.RawMessage) error {
				slot, err := f.mergeSlots.NewJob(f.caller.ID, f.caller.Limits.Weight).Acquire(ctx)
				if err != nil {
					return err
				}
				defer slot.Release()
				for _, row := range rows {
					f.sample.AddEvent(side.side, share/float64(len(rows)), row[1])
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// countDifferences sets the counts of side in reply, from one snapshot.
func (f *differenceFinder) countDifferences(ctx context.Context, side comparedSide, reply *api.DifferencesResponse) error {
	outputs := []string{"count(*)"}
	for _, d := range reply.Differences {
		outputs = append(outputs, "count(*) FILTER (WHERE "+d.Where+")")
	}
	counts, err := f.queryIntegers(ctx, side, "", outputs...)
	if err != nil {
		return err
	}
	*[]*int64{&reply.Count, &reply.BaselineCount}[side.side] = counts[0][0]
	for index := range reply.Differences {
		d := &reply.Differences[index]
		*[]*int64{&d.Count, &d.BaselineCount}[side.side] = counts[0][1+index]
	}
	return nil
}
