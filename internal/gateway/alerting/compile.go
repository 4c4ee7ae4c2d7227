package alerting

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// newQuery returns the query of the window that ends at end, which is also the value of now().
func newQuery(definition *api.AlertRule, end time.Time) plan.Request {
	query := plan.Request{
		SQL: definition.SQL, Start: new(plan.ClampTime(end.Add(-definition.Range.Duration()))), End: new(plan.ClampTime(end)), Now: plan.ClampTime(end),
		HasNamedParameters: true, NamedParameters: map[string]string{},
	}
	for name, text := range definition.Params {
		query.NamedParameters[name] = string(text)
	}
	return query
}

func newInvalidRuleError(format string, arguments ...any) error {
	return apierror.New(apierror.Invalid, "invalid_alert", format, arguments...)
}

// CompileRule applies the defaults to definition, and validates it for a key of owner that may use keyTables.
func (e *Evaluator) CompileRule(ctx context.Context, owner *tenant.Tenant, keyTables tenant.TableSet, definition api.AlertRule) (*Rule, error) {
	if byteCount := len(encodeJSON(definition)); byteCount > metastore.AlertKind.MaxBytes {
		return nil, newInvalidRuleError("the rule has %d bytes: the limit is %d", byteCount, metastore.AlertKind.MaxBytes)
	} else if definition.SQL == "" {
		return nil, newInvalidRuleError("sql is empty")
	}
	for name, text := range definition.Params {
		if _, err := plan.ParseNamedParameter(string(text)); err != nil {
			return nil, newInvalidRuleError(`%.60q in "params": %v`, name, err)
		}
	}
	slot, err := e.cpuSlots.NewJob(owner.ID, owner.Limits.Weight).Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	rule := &Rule{AlertRule: definition, KeyTables: keyTables}
	rule.applyDefaults()
	compiled, err := plan.Compile(newQuery(&rule.AlertRule, clock.Now()))
	if err != nil {
		return nil, err
	}
	for _, stage := range compiled.Stages {
		if stage.Table == "" {
			continue
		}
		table, err := queryclient.ResolveTable(owner, keyTables, stage.Table)
		if apierror.HasCode(err, queryclient.CodeUnknownTable) {
			return nil, newInvalidRuleError("%v", err)
		} else if err != nil {
			return nil, err
		}
		rule.Tables = append(rule.Tables, table)
	}
	slices.SortFunc(rule.Tables, tenant.Table.Compare)
	rule.Tables = slices.Compact(rule.Tables)
	if compiled.Explain {
		return nil, newInvalidRuleError("sql starts with EXPLAIN: expected a SELECT")
	}
	analysis, err := analyzeStatement(&rule.AlertRule)
	if err != nil {
		return nil, err
	}
	rule.MeasureColumns = analysis.measureColumns
	if err := rule.validate(compiled.Columns, e.guard); err != nil {
		return nil, newInvalidRuleError("%v", err)
	} else if len(analysis.defects) > 0 {
		return nil, newInvalidRuleError("%s", strings.Join(analysis.defects, "; "))
	}
	return rule, nil
}

// analyzeRule is analyzeStatement in a turn of the tenant at the CPU.
func (e *Evaluator) analyzeRule(ctx context.Context, tenantID string, rule *Rule) (statementAnalysis, error) {
	slot, err := e.cpuSlots.NewJob(tenantID, tenant.DefaultWeight).Acquire(ctx)
	if err != nil {
		return statementAnalysis{}, err
	}
	defer slot.Release()
	return analyzeStatement(&rule.AlertRule)
}
