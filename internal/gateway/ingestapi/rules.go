package ingestapi

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/cputime"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// maxSmallRuleTime is the CPU time of its rules after which a small request starts again as a large one, which others can preempt.
	maxSmallRuleTime = 10 * time.Millisecond
	// maxRuleTime bounds how long the rules of one request hold a large decode slot.
	maxRuleTime = time.Second
)

var errRulesTooSlow = apierror.New(apierror.TooLarge, "rule_time_exceeded",
	"the tenant's rules take over %v of CPU time for this request: split it, or simplify their regular expressions", maxRuleTime)

// ruleOutcome is the result of [rules.Set.Apply].
type ruleOutcome struct {
	redacted *batch.Batch
	dropped  batch.RowSet
}

// evaluateRules runs within the stopwatch of the decode, so its time is charged to the tenant, and its goroutine keeps its thread.
func (r *ingestRequest) evaluateRules(result *protocol.Result, options protocol.Options) (outcome ruleOutcome, err error) {
	if r.rules == nil {
		return ruleOutcome{redacted: result.Batch}, nil
	}
	startTime := cputime.ReadThreadTime()
	input := rules.Input{Table: options.Table, Events: result.Batch, RenamePrefixes: result.RenamePrefixes}
	outcome.redacted, outcome.dropped, err = r.rules.Apply(input, rules.Limits{MaxAddedBytes: options.MaxBatchBytes, Yield: func() error {
		switch elapsed := cputime.ReadThreadTime() - startTime; {
		case elapsed > maxRuleTime:
			return errRulesTooSlow
		case options.Yield != nil:
			options.Yield()
		case elapsed > maxSmallRuleTime:
			return errBodyTooLarge
		}
		return nil
	}})
	if errors.Is(err, batch.ErrTooLarge) {
		err = protocol.NewError(protocol.CodeTooLarge, "after redaction", err)
	}
	return outcome, err
}

// applyRuleOutcome returns the header and the events to store. header is complete, and describes the request as it was sent.
func (r *ingestRequest) applyRuleOutcome(outcome ruleOutcome, header batch.Header, result *protocol.Result, key *batch.RedactionKey) (batch.Header, *batch.Batch) {
	if outcome.redacted == result.Batch && len(outcome.dropped) == 0 {
		return header, result.Batch
	}
	record := &batch.Record{Header: header, Batch: *result.Batch, RedactionKey: key}
	if outcome.redacted == result.Batch {
		outcome.redacted = &record.Batch
	}
	r.eventKeyCount = record.ReplaceRows(outcome.redacted, outcome.dropped)
	r.eventCount, r.droppedCount = record.Batch.RowCount, outcome.dropped.CountRows()
	r.untimedCount -= result.UntimedRows.Intersect(outcome.dropped).CountRows()
	r.placementBytes = max(r.placementBytes, record.Batch.MeasureExpandedSize()/batch.ExpandedBytesPerCost)
	return record.Header, &record.Batch
}

// reportDroppedEvents counts the dropped events of an accepted request, in its reply and in the tenant's usage.
func (r *ingestRequest) reportDroppedEvents(w http.ResponseWriter) {
	if r.droppedCount > 0 {
		w.Header().Set(api.DroppedEventsHeader, strconv.Itoa(r.droppedCount))
		r.state.DroppedEvents.Add(int64(r.droppedCount))
	}
}
