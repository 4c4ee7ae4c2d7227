// Package rules applies a tenant's drop and redact rules to the decoded events of a request, before the gateway stores anything.
package rules

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// MaxRuleCount is the limit on the rules of one tenant.
	MaxRuleCount = 50
	// maxPreparationTime bounds the estimated time to compile the regular expressions of all rules, and so their memory.
	maxPreparationTime = 20 * time.Millisecond
	// minSearchBytes holds the vectors of an ordinary search of one frame of rows.
	minSearchBytes     = 8 << 20
	defaultReplacement = "[redacted]"
)

// Set is the compiled rules of a tenant. It is immutable.
type Set struct {
	rules []rule
}

type rule struct {
	api.Rule
	// selection is nil without a search, and replacer for a drop rule.
	selection *plan.Plan
	replacer  *function.Replacer
	// restriction, unless nil, is a drop rule's search in the newer version that queries have. The rule drops only what both plans match.
	restriction *plan.Plan
}

// Compile takes a list that has passed [Validate], in this release or an earlier one. queryVersion is the version of searches in queries.
func Compile(list Definition, queryVersion search.Version) (*Set, error) {
	set := &Set{}
	for index, definition := range list.Rules {
		savedVersion := list.getSearchVersion(index)
		compiled, err := compileRule(definition, savedVersion)
		if err != nil {
			return nil, NewInvalidError("rules[%d]: %v", index, err)
		}
		if definition.Action == api.RuleDrop && savedVersion < queryVersion {
			// If queryVersion refuses the search, the rule keeps exactly its saved meaning, and the tenant's ingest continues.
			compiled.restriction, _ = compileSearch(definition.Search, queryVersion)
		}
		set.rules = append(set.rules, compiled)
	}
	return set, nil
}

// Validate checks a list that is about to be saved. Unlike Compile, it limits the cost of the list, which depends on version, and
// refuses rules that earlier releases saved, and that have no effect.
func Validate(list api.RuleList, version search.Version) error {
	if len(list.Rules) > MaxRuleCount {
		return NewInvalidError("there are %d rules: the limit is %d", len(list.Rules), MaxRuleCount)
	}
	cost := 0
	for index, definition := range list.Rules {
		compiled, err := compileRule(definition, version)
		if err == nil {
			err = checkField(definition.Field)
		}
		if err != nil {
			return NewInvalidError("rules[%d]: %v", index, err)
		}
		if cost += compiled.estimatePreparationCost(); time.Duration(cost) > maxPreparationTime {
			return NewInvalidError("rules[%d]: the regular expressions up to this rule are too large: use smaller repetition counts and classes", index)
		}
	}
	return nil
}

// NewInvalidError returns the error that refuses a list of rules.
func NewInvalidError(format string, arguments ...any) error {
	return apierror.New(apierror.Invalid, "invalid_rules", format, arguments...)
}

func compileRule(definition api.Rule, version search.Version) (compiled rule, err error) {
	compiled.Rule = definition
	switch hasSearch := strings.TrimSpace(definition.Search) != ""; {
	case definition.Action != api.RuleDrop && definition.Action != api.RuleRedact:
		return compiled, fmt.Errorf("action is %.40q: expected drop or redact", definition.Action)
	case definition.Action == api.RuleDrop && (!hasSearch || definition.Pattern != "" || definition.Field != "" || definition.Replacement != nil):
		return compiled, errors.New("a drop rule needs a search, and takes no pattern, field or replacement")
	case definition.Action == api.RuleRedact && definition.Pattern == "":
		return compiled, errors.New(`a redact rule needs a pattern: "(?s).+" matches a whole value`)
	case definition.Field == batch.TimeName:
		return compiled, fmt.Errorf("field is %s, which cannot be redacted", batch.TimeName)
	case hasSearch:
		if compiled.selection, err = compileSearch(definition.Search, version); err != nil {
			return compiled, err
		}
	}
	if definition.Action == api.RuleRedact {
		replacement := defaultReplacement
		if definition.Replacement != nil {
			replacement = *definition.Replacement
		}
		compiled.replacer, err = function.NewReplacer(definition.Pattern, replacement)
	}
	return compiled, err
}

// compileSearch refuses a search that a query would only warn about, because nobody sees the events that a misread one drops or misses.
func compileSearch(text string, version search.Version) (*plan.Plan, error) {
	compiled, err := plan.Compile(plan.Request{SQL: "SELECT 1 FROM logs WHERE search('" + strings.ReplaceAll(text, "'", "''") + "')", SearchVersion: version})
	if err != nil {
		message, _, _ := strings.Cut(apierror.From(err).Message, ", at position ") // That refers to the generated statement.
		return nil, errors.New(message)
	}
	if len(compiled.Warnings) > 0 {
		return nil, fmt.Errorf("%s. To search for it as text, put it in quotes", compiled.Warnings[0])
	}
	return compiled, nil
}

func (r *rule) estimatePreparationCost() (nanoseconds int) {
	if r.replacer != nil {
		nanoseconds = r.replacer.PreparationCost
	}
	if r.selection != nil {
		r.selection.WalkExpressions(func(e *plan.Expression) {
			if e.Kernel != nil {
				nanoseconds += e.Kernel.PreparationCost
			}
		})
	}
	return nanoseconds
}

// Input is the decoded events of one request.
type Input struct {
	Table  tenant.Table
	Events *batch.Batch
	// RenamePrefixes is that of the protocol.Result.
	RenamePrefixes []string
}

// Limits bound the work of [Set.Apply].
type Limits struct {
	// MaxAddedBytes bounds the text that redaction writes and, with minSearchBytes, the memory of the searches. Past it,
	// the error is batch.ErrTooLarge.
	MaxAddedBytes int
	// Yield is called about every millisecond. Its error ends the call.
	Yield func() error
}

// Apply returns the rows that the rules for input.Table drop, and the events after redaction. That is input.Events itself if no value
// changes, and otherwise shares memory with it. Every search sees the events as they were sent.
func (s *Set) Apply(input Input, limits Limits) (redacted *batch.Batch, dropped batch.RowSet, err error) {
	var runtime vector.Runtime
	runtime.Init(vector.NewFixedBudget(int64(limits.MaxAddedBytes+minSearchBytes), batch.ErrTooLarge), limits.Yield, true)
	table, events := input.Table, input.Events
	getSentRows := sync.OnceValue(func() rowsByName { return indexRowsByName(events.Columns) })
	redacted = events
	err = runtime.Run(vector.WorkspaceBytesPerRow*events.RowCount, func(w *vector.Workspace) {
		for index := range s.rules {
			if r := &s.rules[index]; r.replacer == nil && r.appliesTo(table) {
				addMatchingRows(w, &dropped, events, r.selection, r.restriction)
			}
		}
		for index := range s.rules {
			if r := &s.rules[index]; r.replacer != nil && r.appliesTo(table) {
				pass := redaction{rule: r, input: &input, getSentRows: getSentRows, meter: &w.Meter, dropped: dropped, remainingBytes: &limits.MaxAddedBytes}
				if r.selection != nil {
					if addMatchingRows(w, &pass.selected, events, r.selection, nil); len(pass.selected) == 0 {
						continue
					}
				}
				redacted = pass.redactBatch(redacted)
			}
		}
	})
	return redacted, dropped, err
}

func (r *rule) appliesTo(table tenant.Table) bool { return r.Table == "" || r.Table == table.String() }
