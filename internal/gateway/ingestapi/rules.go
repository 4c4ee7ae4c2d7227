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
	// maxRuleTime bounds the CPU time of the rules of one request.
	maxRuleTime = time.Second
)

var errRulesTooSlow = apierror.New(apierror.TooLarge, "rule_time_exceeded",
	"the tenant's rules take over %v of CPU time for this request: split it, or simplify their regular expressions", maxRuleTime)

// errRulesNeedSlot ends the attempt to decode a request as a small one.
var errRulesNeedSlot = errors.New("the rules exceed the CPU time of a small request")

// refreshRules takes the rules of the current view, since the sender decides how long the body takes after admitHeaders.
func (a *API) refreshRules(request *ingestRequest) (err error) {
	if view := a.Views.GetView(); view != request.view {
		if owner, exists := view.GetTenant(request.owner.ID); exists && owner.Ref() == request.owner.Ref() {
			request.rules, err = a.Rules.GetRules(owner, view.GetClusterVersion())
		}
	}
	return err
}

// ruleOutcome is the result of [rules.Set.Apply].
type ruleOutcome struct {
	redacted *batch.Batch
	dropped  batch.RowSet
}

// estimateKeptBytes returns the part of bodyBytes that the events which are not dropped account for, in proportion to their size as JSON.
func (o ruleOutcome) estimateKeptBytes(result *protocol.Result, bodyBytes int) int {
	if len(o.dropped) == 0 {
		return bodyBytes
	}
	const eventBytes, timeBytes, memberBytes, scalarBytes = len("{}"), len(`"time":"2027-01-08T04:00:00Z",`), len(`"":"",`), 4
	var keptSize, totalSize float64
	addSize := func(row, size int) {
		if totalSize += float64(size); !o.dropped.Contains(row) {
			keptSize += float64(size)
		}
	}
	for row := range result.Batch.RowCount {
		if addSize(row, eventBytes); !result.UntimedRows.Contains(row) {
			addSize(row, timeBytes)
		}
	}
	for _, column := range result.Batch.Columns {
		for index, row := range column.Rows {
			valueBytes := scalarBytes
			if column.Kind.HasDictionary() {
				valueBytes = len(column.Dictionary.Value(column.Codes[index]))
			}
			addSize(int(row), memberBytes+len(column.Name)+valueBytes)
		}
	}
	return int(float64(bodyBytes) * keptSize / totalSize)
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
			return r.yieldDecodeSlot()
		case elapsed > maxSmallRuleTime:
			return errRulesNeedSlot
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
	record.ReplaceRows(outcome.redacted, outcome.dropped)
	r.eventCount, r.droppedCount = record.Batch.RowCount, outcome.dropped.CountRows()
	r.untimedCount -= result.UntimedRows.Intersect(outcome.dropped).CountRows()
	r.guessedTimeCount -= result.GuessedTimeRows.Intersect(outcome.dropped).CountRows()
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
