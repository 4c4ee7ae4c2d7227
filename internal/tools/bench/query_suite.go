package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// QueryConfig holds the flags of the query benchmark. It also uses Config.Seed and Config.Shape.
type QueryConfig struct {
	Queries              string        `enum:",reference,incident,operators,lookup" default:"" help:"Run a query benchmark in place of the main job: reference (nine queries), incident (twenty, with --shape kubernetes, journald or loki), operators, or lookup (one trace ID among small spans)."`
	QueryEvents          int           `default:"10000000" help:"Events of the queried tenant. A second run with the same --seed reuses them."`
	QueryFilter          string        `help:"Run only the queries whose name matches this regular expression."`
	QueryDuration        time.Duration `default:"3s" help:"Time for which a query without changing literals is repeated in each state."`
	QueryRuns            int           `default:"12" help:"Warm runs in each state of the other queries, each with a new literal. A quarter as many are cold."`
	QueryCold            bool          `default:"true" negatable:"" help:"Also measure with the footer and byte range caches bypassed."`
	QueryWarmup          bool          `default:"true" negatable:"" help:"Read every column before the warm runs, as the peers have their files in the page cache."`
	QueryUncompacted     bool          `default:"true" negatable:"" help:"Also measure before compaction is forced."`
	QueryDuckDBDirectory string        `name:"query-duckdb-directory" type:"path" help:"Compare costs and answers with the duckdb program on PATH, which keeps its Parquet files here."`
	QueryPeerURL         string        `name:"query-peer-url" help:"Compare costs and answers with the VictoriaLogs server at this URL."`
	QueryPeerPID         int           `name:"query-peer-pid" help:"Process ID of that server on this machine. Without it, its CPU comes from its metrics, and includes a second of idle time per query."`
}

// queryRun is one run of the query benchmark.
type queryRun struct {
	*Driver
	QueryConfig
	target   Target
	corpus   queryCorpus
	key      string
	progress io.Writer
	cases    []queryCase
	literals *literalSource
	// asked lists, for the name of each of cases, the distinct queries in the order in which they ran.
	asked  map[string][]askedQuery
	report *QueryReport
}

// RunQueries loads one tenant and measures each query with the result cache off. Wrong answers are in the report, not in the error.
func RunQueries(ctx context.Context, load Config, config QueryConfig, target Target, progress io.Writer) (*QueryReport, error) {
	r := &queryRun{Driver: NewDriver(load, target), QueryConfig: config, target: target, progress: progress, asked: map[string][]askedQuery{}}
	r.corpus = queryCorpus{seed: r.config.Seed, shape: load.Shape, eventCount: config.QueryEvents, hasSmallSpans: config.Queries == "lookup"}
	r.report = &QueryReport{Corpus: r.corpus.getName(), BytesPerEvent: map[string]float64{}}
	if err := r.selectCases(); err != nil {
		return nil, err
	}
	isNew, err := r.loadCorpus(ctx)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", r.corpus.getName(), err)
	}
	if isNew && config.QueryUncompacted {
		if err := r.measureCluster(ctx, columnFreshCold, columnFreshWarm); err != nil {
			return nil, err
		}
	}
	fmt.Fprintln(progress, "compacting")
	if err := r.admin.Compact(ctx); err != nil {
		return nil, fmt.Errorf("compact: %w", err)
	}
	if err := r.measureCluster(ctx, columnCold, columnWarm); err != nil {
		return nil, err
	}
	idleCost, err := runSeries{count: minQueryRuns}.measureRuns(ctx, r.readCPUSeconds, func(int) error { retry.Sleep(ctx, r.QueryDuration/minQueryRuns); return nil })
	if err != nil {
		return nil, fmt.Errorf("measure the idle cluster: %w", err)
	}
	r.report.IdleCores = idleCost.CPUMS / idleCost.WallMS
	if r.report.BytesPerEvent[systemZorvane], err = r.MeasureStorage(ctx, []*Tenant{{ID: r.corpus.getName()}}); err != nil {
		return nil, err
	}
	if r.QueryDuckDBDirectory != "" {
		if err := r.measurePeer(ctx, columnDuckDB, &duckDB{directory: r.QueryDuckDBDirectory, corpus: r.corpus}); err != nil {
			return nil, fmt.Errorf("measure DuckDB: %w", err)
		}
	}
	if r.QueryPeerURL != "" {
		if err := r.measurePeer(ctx, columnVictoriaLogs, newVictoriaLogsAccount(r.QueryPeerURL, r.QueryPeerPID, r.corpus)); err != nil {
			return nil, fmt.Errorf("measure VictoriaLogs: %w", err)
		}
	}
	r.report.Violations = r.ListViolations()
	return r.report, nil
}

func (r *queryRun) selectCases() error {
	filter, err := regexp.Compile(r.QueryFilter)
	if err != nil {
		return fmt.Errorf("--query-filter: %w", err)
	}
	if minEvents := 2500; r.QueryEvents < minEvents {
		return fmt.Errorf("--query-events is %d: expected at least %d", r.QueryEvents, minEvents)
	}
	schema, isLogCorpus := logSchemas[r.corpus.shape]
	if isLogCorpus != (r.Queries == "incident") {
		return fmt.Errorf("--queries %s does not apply to --shape %s: kubernetes, journald and loki are for incident, and the other shapes for the others", r.Queries, r.corpus.shape)
	}
	patterns := referencePatterns
	switch r.Queries {
	case "incident":
		r.cases, patterns = schema.listCases(), schema.listPatterns()
	case "operators":
		r.cases = append(listOperatorCases(r.corpus.shape), newTraceEndpointCase())
	case "lookup":
		r.cases = []queryCase{newTraceCase()}
	default:
		r.cases = listReferenceCases()
	}
	r.literals = newLiteralSource(r.corpus, patterns)
	if r.cases = slices.DeleteFunc(r.cases, func(c queryCase) bool { return !filter.MatchString(c.name) }); len(r.cases) == 0 {
		return fmt.Errorf("--query-filter %q matches no query", r.QueryFilter)
	}
	for _, c := range r.cases {
		r.report.Results = append(r.report.Results, QueryResult{Name: c.name, Costs: map[string]QueryCost{}})
	}
	return nil
}

// loadCorpus sends the corpus, unless the cluster has it, and waits until it is visible.
func (r *queryRun) loadCorpus(ctx context.Context) (isNew bool, err error) {
	// The limits on rates are lifted, since the benchmark measures the cluster and not the quota.
	limits := map[string]any{"ingest_events_per_second": 100_000_000, "query_read_bytes_per_second": 1 << 40}
	if _, err := r.admin.PutTenant(ctx, r.corpus.getName(), limits); err != nil {
		return false, err
	}
	key, err := r.admin.CreateKey(ctx, r.corpus.getName(), tenant.ScopeIngest, tenant.ScopeQuery)
	if err != nil {
		return false, err
	}
	r.key = key.Secret
	if count, err := r.countEvents(ctx); err != nil || count == r.corpus.eventCount {
		return false, err
	}
	fmt.Fprintln(r.progress, "loading", r.corpus.getName())
	err = r.corpus.generate(ctx, func(ctx context.Context, table tenant.Table, body []byte) error {
		_, err := r.admin.WithToken(r.key).Ingest(ctx, client.IngestRequest{Table: table, Body: body, OmitIdempotencyKey: true})
		return err
	})
	for count, deadline := 0, time.Now().Add(retryTimeout); err == nil && count != r.corpus.eventCount; {
		if !retry.Sleep(ctx, probeInterval) || time.Now().After(deadline) {
			return false, fmt.Errorf("%d events are visible: expected %d", count, r.corpus.eventCount)
		}
		count, err = r.countEvents(ctx)
	}
	return true, err
}

func (r *queryRun) countEvents(ctx context.Context) (count int, err error) {
	for _, table := range Tables {
		response, err := r.admin.WithToken(r.key).Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM " + table.String()})
		if err != nil {
			return 0, err
		}
		count += int(parseInteger(response.Rows[0][0]))
	}
	return count, nil
}

func (r *queryRun) measureCluster(ctx context.Context, coldColumn, warmColumn string) error {
	fileCount := 0
	for _, table := range r.corpus.listQueriedTables() {
		list, err := r.admin.ListFiles(ctx, r.corpus.getName(), table)
		if err != nil {
			return err
		}
		fileCount += len(list.Files)
	}
	r.report.FileCounts = append(r.report.FileCounts, fileCount)
	fmt.Fprintf(r.progress, "querying %d files\n", fileCount)
	for _, column := range []string{coldColumn, warmColumn} {
		if column == warmColumn && r.QueryWarmup {
			if err := r.warmCaches(ctx); err != nil {
				return fmt.Errorf("warm the caches: %w", err)
			}
		}
		for index, c := range r.cases {
			if column == coldColumn && (!r.QueryCold || c.path != "" && c.body == nil) { // GET has no no_read_cache.
				continue
			}
			cost, err := r.measureCase(ctx, c, column == coldColumn)
			if status, isRefused := err.(httpStatusError); isRefused { //nolint:errorlint // postBody does not wrap it.
				r.addViolation("%s, %s: %v", c.name, column, status)
			} else if err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			} else {
				r.report.Results[index].Costs[column] = cost
			}
		}
	}
	return nil
}

// warmCaches repeats its scan, because one query may fill only a part of a cache.
func (r *queryRun) warmCaches(ctx context.Context) error {
	for _, table := range slices.Repeat(r.corpus.listQueriedTables(), 3) {
		if _, err := r.sendCase(ctx, newWarmupCase(table), false); err != nil {
			return err
		}
	}
	return nil
}

// queryPeer is another system that answers queries on the corpus.
type queryPeer interface {
	// loadCorpus stores the corpus, unless it is there, and returns its stored size.
	loadCorpus(ctx context.Context) (bytesPerEvent float64, err error)
	canAnswer(c queryCase) bool
	// measureCases returns the answer to each of cases, and the cost of series over the first ones.
	measureCases(ctx context.Context, cases []queryCase, series runSeries) (QueryCost, []answer, error)
}

// measurePeer times the queries of the cluster's last state, and compares the answers of all states.
func (r *queryRun) measurePeer(ctx context.Context, column string, peer queryPeer) (err error) {
	fmt.Fprintln(r.progress, "querying", column)
	if r.report.BytesPerEvent[column], err = peer.loadCorpus(ctx); err != nil {
		return err
	}
	for index, template := range r.cases {
		asked := slices.Clone(r.asked[template.name])
		if slices.Reverse(asked); !peer.canAnswer(template) || len(asked) == 0 {
			continue
		}
		cases := make([]queryCase, len(asked))
		for position := range asked {
			cases[position] = asked[position].queryCase
		}
		cost, answers, err := peer.measureCases(ctx, cases, r.planRuns(template, false))
		if err != nil {
			return fmt.Errorf("%s: %w", template.name, err)
		}
		r.report.Results[index].Costs[column] = cost
		columnCount := math.MaxInt
		// The systems agree only on the _time of whole events, and only DuckDB has the exact value of a sketch.
		if template.returnsEvents() || template.tolerance > 0 && column != columnDuckDB {
			columnCount = 1
		}
		for position, expected := range answers {
			if difference := asked[position].rows.findDifference(expected.normalize(), columnCount, template.tolerance); difference != "" {
				r.addViolation("%s differs from %s: %s", asked[position].getText(), column, difference)
			}
		}
	}
	return nil
}
