package coordinator

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/relation"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// addInputFunc adds the rows of a stage's Input to the executor of an execution, whose plan is the stage or one of its WarningScans.
type addInputFunc func(consumer *execution, isLast bool) error

// computeStage runs a stage that reads other stages. If it has ReadsPartitions and one of those is large, the workers read them by
// partition. Otherwise the coordinator reads their rows.
func (s *stagedExecution) computeStage(ctx context.Context, run *execution) (*queryresult.Result, error) {
	budget := &vector.CountingBudget{Budget: run.query.Budget()}
	defer budget.ReleaseAll()
	var inputs []*execution
	keptBytes := run.otherInputBytes
	results := map[int]*queryresult.Result{}
	for _, number := range run.plan.Input.ListStages() {
		input := s.newStageExecution(number)
		input.keepsGroups, input.otherInputBytes = run.plan.ReadsPartitions, keptBytes
		defer func() { input.exchange.close() }()
		result, err := s.runStage(ctx, input)
		if err == nil {
			err = budget.Reserve(int64(len(result.Rows)) + input.keptGroups.ComputeSize())
		}
		if err != nil {
			return nil, err
		}
		if input.isKeptInPartitions {
			keptBytes += input.exchange.heldBytes
		}
		inputs, results[number], run.dueTime = append(inputs, input), result, max(run.dueTime, input.dueTime)
	}
	var addInput addInputFunc
	var err error
	if slices.ContainsFunc(inputs, func(input *execution) bool { return input.isKeptInPartitions }) {
		addInput, err = preparePartitions(ctx, inputs)
	} else {
		addInput, err = s.prepareRows(ctx, run, results, budget)
	}
	if err != nil {
		return nil, err
	}
	for index, warningScan := range run.plan.WarningScans {
		request := *run.request
		request.Query.WarningScan = &plan.WarningScanRequest{Index: index, TimeRange: plan.AllTime()}
		scanned, err := run.newChild(&request, warningScan.Plan).readInput(ctx, addInput, false)
		if err != nil {
			return nil, err
		}
		s.warnings = append(s.warnings, warningScan.ListWarnings(scanned.Rows)...)
	}
	result, err := run.readInput(ctx, addInput, true)
	if err != nil {
		return nil, err
	}
	s.warnings = append(s.warnings, result.Warnings...)
	return result, nil
}

// prepareRows builds the table of run's Input from the results of its stages, and charges it to budget.
func (s *stagedExecution) prepareRows(ctx context.Context, run *execution, results map[int]*queryresult.Result, budget vector.Budget) (addInputFunc, error) {
	var table relation.Table
	err := run.thread.Run(ctx, func() (err error) {
		table, err = relation.Build(run.plan.Input, results, budget.Reserve, run.thread.Yield)
		return err
	})
	s.warnings = append(s.warnings, table.Warnings...)
	return func(consumer *execution, _ bool) error {
		return consumer.thread.Run(ctx, func() error { return consumer.executor.AddColumns(table.Columns, table.Counts, table.RowCount) })
	}, err
}

// preparePartitions puts the groups of the small ones of inputs in partitions too.
func preparePartitions(ctx context.Context, inputs []*execution) (addInputFunc, error) {
	var sources []mergeInput
	for _, input := range inputs {
		if !input.isKeptInPartitions {
			if err := input.partitionKeptGroups(ctx); err != nil {
				return nil, err
			}
		}
		sources = append(sources, mergeInput{exchange: input.exchange, outputs: input.exchange.takeOutputs(false)})
	}
	return func(consumer *execution, isLast bool) error {
		round := mergeRound{execution: consumer, step: worker.ReadInput, inputs: sources, keepsInputs: !isLast}
		return round.runTasks(ctx, round.dividePartitions(), func(outcome *taskOutcome) error {
			if err := consumer.mergeResult(ctx, outcome); err != nil {
				return err
			}
			return consumer.exchange.limitGrowth(ctx, 1)
		})
	}, nil
}

func (e *execution) partitionKeptGroups(ctx context.Context) error {
	e.executor = e.thread.NewExecutor(e.plan)
	defer e.executor.Close()
	if e.exchange == nil {
		e.exchange = e.newExchange()
	}
	if err := e.thread.Run(ctx, func() error { return e.executor.Merge(e.keptGroups) }); err != nil {
		return err
	}
	return e.exchange.completeStates(ctx)
}

// readInput is scanFiles for a plan with an Input.
func (e *execution) readInput(ctx context.Context, addInput addInputFunc, isLast bool) (*queryresult.Result, error) {
	defer e.openState()()
	if err := addInput(e, isLast); err != nil {
		return nil, err
	}
	response, err := e.finalizeResult(ctx, &catalogclient.Listing{}, false)
	if err != nil {
		return nil, err
	}
	return &response.Result, nil
}
