package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// minQueryRuns is the least number of timed runs of a query.
const minQueryRuns = 3

// QueryConfig holds the flags of the query benchmark. It also uses Config.Seed and Config.Shape.
type QueryConfig struct {
	Queries              string        `enum:",reference,operators,lookup" default:"" help:"Run a query benchmark in place of the main job: reference (nine queries), operators, or lookup (one trace ID among small spans)."`
	QueryEvents          int           `default:"10000000" help:"Events of the queried tenant. A second run with the same --seed reuses them."`
	QueryFilter          string        `help:"Run only the queries whose name matches this regular expression."`
	QueryDuration        time.Duration `default:"3s" help:"Time for which each query is repeated in each state. Reading the CPU times adds about 100 ms of CPU to it."`
	QueryCold            bool          `default:"true" negatable:"" help:"Also measure with the footer and byte range caches bypassed."`
	QueryUncompacted     bool          `default:"true" negatable:"" help:"Also measure before compaction is forced."`
	QueryDuckDBDirectory string        `name:"query-duckdb-directory" type:"path" help:"Compare costs and answers with the duckdb program on PATH, which keeps its Parquet files here."`
	QueryPeerURL         string        `name:"query-peer-url" help:"Compare costs and row counts with the VictoriaLogs server at this URL."`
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
	// answers holds the first answer to each of cases, which all later ones must equal.
	answers map[string]answer
	report  *QueryReport
}

// RunQueries loads one tenant and measures each query with the result cache off. Wrong answers are in the report, not in the error.
func RunQueries(ctx context.Context, load Config, config QueryConfig, target Target, progress io.Writer) (*QueryReport, error) {
	r := &queryRun{Driver: NewDriver(load, target), QueryConfig: config, target: target, progress: progress, answers: map[string]answer{}}
	r.corpus = queryCorpus{seed: r.config.Seed, shape: load.Shape, eventCount: config.QueryEvents, hasSmallSpans: config.Queries == "lookup"}
	r.report = &QueryReport{Corpus: r.corpus.getName()}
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
	idleCost, err := measureRuns(ctx, r.QueryDuration, r.readCPUSeconds, func() error { retry.Sleep(ctx, r.QueryDuration/minQueryRuns); return nil })
	if err != nil {
		return nil, fmt.Errorf("measure the idle cluster: %w", err)
	}
	r.report.IdleCores = idleCost.CPUMS / idleCost.WallMS
	if err := r.measureDuckDB(ctx); err != nil {
		return nil, fmt.Errorf("measure DuckDB: %w", err)
	}
	if err := r.measureVictoriaLogs(ctx); err != nil {
		return nil, fmt.Errorf("measure VictoriaLogs: %w", err)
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
	switch keys := r.corpus.findLookupKeys(); r.Queries {
	case "operators":
		r.cases = append(listOperatorCases(r.corpus.shape), newTraceEndpointCase(keys))
	case "lookup":
		r.cases = []queryCase{newTraceCase(keys)}
	default:
		r.cases = listReferenceCases(keys)
	}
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
	for _, table := range duckDBTables {
		list, err := r.admin.ListFiles(ctx, r.corpus.getName(), table)
		if err != nil {
			return err
		}
		fileCount += len(list.Files)
	}
	r.report.FileCounts = append(r.report.FileCounts, fileCount)
	fmt.Fprintf(r.progress, "querying %d files\n", fileCount)
	for index, c := range r.cases {
		for _, column := range []string{coldColumn, warmColumn} {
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

// measureCase checks the answer of the last run. Parsing is not timed.
func (r *queryRun) measureCase(ctx context.Context, c queryCase, isCold bool) (QueryCost, error) {
	path, requests := c.path, []map[string]any{maps.Clone(c.body)}
	if c.path == "" {
		path, requests = "/v1/query", nil
		for _, statement := range c.statements {
			requests = append(requests, map[string]any{"sql": statement})
		}
	}
	header := http.Header{"Authorization": {"Bearer " + r.key}, "Content-Type": {"application/json"}}
	replies := make([][]byte, len(requests))
	cost, err := measureRuns(ctx, r.QueryDuration, r.readCPUSeconds, func() (err error) {
		for index, request := range requests {
			if request == nil {
				replies[index], err = sendRequest(ctx, http.MethodGet, r.target.GatewayURLs[0]+path+"?no_cache=true", header, nil)
				return err
			}
			if request["no_cache"] = true; isCold {
				request["no_read_cache"] = true
			}
			body, _ := json.Marshal(request) // It holds only strings, numbers and booleans.
			if replies[index], err = postBody(ctx, r.target.GatewayURLs[0]+path, header, body); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && strings.HasPrefix(c.path, tracePathPrefix) {
		return cost, r.checkTrace(c, replies[0])
	}
	if err != nil || c.path != "" {
		return cost, err
	}
	var rows answer
	for _, reply := range replies {
		var response api.QueryResponse
		if err := json.Unmarshal(reply, &response); err != nil {
			return cost, err
		}
		rows = append(rows, convertRows(response.Rows)...)
	}
	r.checkAnswer(c, rows.normalize())
	return cost, nil
}

func (r *queryRun) checkTrace(c queryCase, reply []byte) error {
	var response api.TraceResponse
	if err := json.Unmarshal(reply, &response); err != nil {
		return err
	}
	var rows answer
	for _, event := range slices.Concat(response.Spans, response.Logs) {
		rows = append(rows, []string{string(event.Fields)})
	}
	r.checkAnswer(c, rows.normalize())
	return nil
}

func (r *queryRun) checkAnswer(c queryCase, rows answer) {
	if c.expectedRowCount > 0 && len(rows) != c.expectedRowCount {
		r.addViolation("%s: %d rows, expected %d", c.name, len(rows), c.expectedRowCount)
	}
	if first, exists := r.answers[c.name]; !exists {
		r.answers[c.name] = rows
	} else if difference := rows.findDifference(first, math.MaxInt, 0); difference != "" {
		r.addViolation("%s differs from its first answer: %s", c.name, difference)
	}
}

func (r *queryRun) readCPUSeconds(ctx context.Context) (seconds float64, err error) {
	readings, err := r.target.ReadCPU(ctx)
	for _, reading := range readings {
		seconds += reading.Seconds
	}
	return seconds, err
}

func (r *queryRun) measureDuckDB(ctx context.Context) error {
	if r.QueryDuckDBDirectory == "" {
		return nil
	}
	fmt.Fprintln(r.progress, "querying DuckDB")
	peer, err := loadDuckDB(ctx, r.QueryDuckDBDirectory, r.corpus)
	if err != nil {
		return err
	}
	for index, c := range r.cases {
		if c.path != "" || c.isUnsupportedByDuckDB {
			continue
		}
		cost, expected, err := peer.measureCase(ctx, c)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		r.report.Results[index].Costs[columnDuckDB] = cost
		columnCount := math.MaxInt
		if strings.HasPrefix(c.statements[0], "SELECT * ") {
			columnCount = 1 // The systems agree only on the first column, _time.
		}
		if difference := r.answers[c.name].findDifference(expected, columnCount, c.tolerance); difference != "" {
			r.addViolation("%s differs from DuckDB: %s", c.name, difference)
		}
	}
	return nil
}

func (r *queryRun) measureVictoriaLogs(ctx context.Context) error {
	if r.QueryPeerURL == "" {
		return nil
	}
	fmt.Fprintln(r.progress, "querying VictoriaLogs")
	peer, err := loadVictoriaLogs(ctx, r.QueryPeerURL, r.corpus)
	if err != nil {
		return err
	}
	for index, c := range r.cases {
		if c.logsQL == "" {
			continue
		}
		cost, rowCount, err := peer.measureCase(ctx, c, r.QueryDuration)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		r.report.Results[index].Costs[columnVictoriaLogs] = cost
		if actual := len(r.answers[c.name]); actual != rowCount {
			r.addViolation("%s differs from VictoriaLogs: %d rows, expected %d", c.name, actual, rowCount)
		}
	}
	return nil
}

// measureRuns calls run once untimed, and then for duration.
func measureRuns(ctx context.Context, duration time.Duration, readCPUSeconds func(context.Context) (float64, error), run func() error) (QueryCost, error) {
	if err := run(); err != nil {
		return QueryCost{}, err
	}
	cpuBefore, err := readCPUSeconds(ctx)
	var latencies []float64
	for first := time.Now(); err == nil && (len(latencies) < minQueryRuns || time.Since(first) < duration); {
		start := time.Now()
		err = run()
		latencies = append(latencies, time.Since(start).Seconds()*1e3)
	}
	if err != nil {
		return QueryCost{}, err
	}
	cpuAfter, err := readCPUSeconds(ctx)
	slices.Sort(latencies)
	count := len(latencies)
	return QueryCost{CPUMS: (cpuAfter - cpuBefore) * 1e3 / float64(count), WallMS: latencies[count/2], MaxWallMS: latencies[count-1]}, err
}

// httpStatusError describes a reply other than 200.
type httpStatusError string

func (e httpStatusError) Error() string { return string(e) }

func postBody(ctx context.Context, url string, header http.Header, body []byte) ([]byte, error) {
	return sendRequest(ctx, http.MethodPost, url, header, body)
}

func sendRequest(ctx context.Context, method, url string, header http.Header, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = httpStatusError(fmt.Sprintf("status %d: %.300s", response.StatusCode, reply))
	}
	return reply, err
}
