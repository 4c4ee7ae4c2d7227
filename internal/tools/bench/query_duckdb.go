package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/tenant"
)

// duckDBColumns lists the reference fields that DuckDB stores. It leaves out most sparse ones, which favours DuckDB in SELECT *.
const duckDBColumns = `{"timestamp": 'TIMESTAMP', service: 'VARCHAR', version: 'VARCHAR', env: 'VARCHAR', region: 'VARCHAR', host: 'VARCHAR',
	k8s: 'STRUCT(namespace VARCHAR, pod VARCHAR)', level: 'VARCHAR', logger: 'VARCHAR', message: 'VARCHAR',
	http: 'STRUCT(method VARCHAR, route VARCHAR, status BIGINT, bytes BIGINT)', duration_ms: 'DOUBLE', user_id: 'BIGINT', client_ip: 'VARCHAR',
	error: 'STRUCT(type VARCHAR, stack VARCHAR)', trace_id: 'VARCHAR', span_id: 'VARCHAR', parent_span_id: 'VARCHAR', name: 'VARCHAR',
	kind: 'VARCHAR', failed: 'BOOLEAN', db: 'STRUCT(system VARCHAR, statement VARCHAR, "rows" BIGINT)',
	rpc: 'STRUCT(system VARCHAR, service VARCHAR, attempt BIGINT)', label_7: 'VARCHAR', metric_411: 'BIGINT', detail: 'VARCHAR'}`

var (
	duckDBTimerPattern = regexp.MustCompile(`Run Time \(s\): real (\S+) user (\S+) sys (\S+)\n`)
	// exactAggregates replaces sketches, so that DuckDB's answer is the true value.
	exactAggregates = strings.NewReplacer("approx_quantile(", "quantile_disc(", "approx_count_distinct(", "count(DISTINCT ")
)

// duckDB runs the duckdb program on Parquet files that it wrote from a corpus.
type duckDB struct {
	directory string
	corpus    queryCorpus
}

func (d *duckDB) getPath(table tenant.Table) string {
	return filepath.Join(d.directory, fmt.Sprintf("%s-%s.parquet", d.corpus.getName(), table))
}

func (d *duckDB) canAnswer(c queryCase) bool { return c.path == "" && !c.isUnsupportedByDuckDB }

// loadCorpus returns 0 for the reference events, of which DuckDB stores only a part.
func (d *duckDB) loadCorpus(ctx context.Context) (bytesPerEvent float64, err error) {
	tables := d.corpus.listQueriedTables()
	lastPath := d.getPath(tables[len(tables)-1])
	if _, err := os.Stat(lastPath); err != nil {
		if err := d.writeFiles(ctx); err != nil {
			return 0, err
		}
	}
	info, err := os.Stat(lastPath)
	if err != nil || !d.corpus.shape.HasOnlyLogs() {
		return 0, err
	}
	return float64(info.Size()) / float64(d.corpus.eventCount), nil
}

// buildImport returns the query that reads the events. A corpus of logs gets a column for each nested field, which DuckDB filters fastest.
func (d *duckDB) buildImport() string {
	if !d.corpus.shape.HasOnlyLogs() {
		return `SELECT "timestamp" AS _time, * EXCLUDE ("timestamp") FROM read_ndjson('/dev/stdin', columns = ` + duckDBColumns + `)`
	}
	var columns []string
	var addColumns func(object gjson.Result, path []string)
	addColumns = func(object gjson.Result, path []string) {
		for key, member := range object.ForEach {
			if memberPath := append(slices.Clip(path), key.Str); member.IsObject() {
				addColumns(member, memberPath)
			} else if key.Str != "timestamp" {
				columns = append(columns, `"`+strings.Join(memberPath, `"."`)+`" AS "`+strings.Join(memberPath, ".")+`"`)
			}
		}
	}
	for _, body := range d.corpus.sampleRequests() {
		line, _, _ := bytes.Cut(body, []byte("\n"))
		addColumns(gjson.ParseBytes(line), nil)
	}
	slices.Sort(columns)
	return `SELECT "timestamp"::TIMESTAMP AS _time, ` + strings.Join(slices.Compact(columns), ", ") + ` FROM read_ndjson('/dev/stdin')`
}

func (d *duckDB) writeFiles(ctx context.Context) error {
	if err := os.MkdirAll(d.directory, 0o750); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commands, inputs := map[tenant.Table]*exec.Cmd{}, map[tenant.Table]io.WriteCloser{}
	for _, table := range d.corpus.listQueriedTables() {
		command := exec.CommandContext(ctx, "duckdb", "-c", fmt.Sprintf("COPY (%s) TO %s (FORMAT parquet, COMPRESSION zstd)", d.buildImport(), quoteSQL(d.getPath(table)+".tmp")))
		command.Stderr = os.Stderr
		input, err := command.StdinPipe()
		if err = errors.Join(err, command.Start()); err != nil {
			return err
		}
		commands[table], inputs[table] = command, input
	}
	var mutex sync.Mutex
	err := d.corpus.generate(ctx, func(_ context.Context, table tenant.Table, body []byte) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if input := inputs[table]; input != nil {
			_, err = input.Write(body)
		}
		return err
	})
	for _, table := range d.corpus.listQueriedTables() {
		if err = errors.Join(err, inputs[table].Close(), commands[table].Wait()); err == nil {
			err = os.Rename(d.getPath(table)+".tmp", d.getPath(table))
		}
	}
	return err
}

func quoteSQL(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func (d *duckDB) runScript(ctx context.Context, script string) ([]byte, error) {
	// DuckDB ignores the CPU affinity, and would start a thread for each core of the machine.
	setup := fmt.Sprintf("SET parquet_metadata_cache = true;\nSET threads = %d;\n", runtime.NumCPU())
	for _, table := range d.corpus.listQueriedTables() {
		setup += fmt.Sprintf("CREATE VIEW %s AS FROM %s;\n", table, quoteSQL(d.getPath(table)))
	}
	command := exec.CommandContext(ctx, "duckdb", "-bail", "-csv", "-noheader", "-nullvalue", "null")
	command.Stdin = strings.NewReader(setup + script)
	output, err := command.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("duckdb: %w: %s", err, exit.Stderr)
	}
	return output, err
}

func formatDuckDBScript(cases ...queryCase) (script string) {
	for _, c := range cases {
		if c.duckDBStatements != nil {
			c.statements = c.duckDBStatements
		}
		script += strings.Join(c.statements, ";\n") + ";\n"
	}
	return script
}

// runCases returns the answer to each of cases and its cost. It runs the last one first too, untimed.
func (d *duckDB) runCases(ctx context.Context, cases []queryCase, mode string, replacer *strings.Replacer) ([]answer, []QueryCost, error) {
	output, err := d.runScript(ctx, replacer.Replace(".mode trash\n"+formatDuckDBScript(cases[len(cases)-1])+".mode "+mode+"\n.timer on\n"+formatDuckDBScript(cases...)))
	if err != nil {
		return nil, nil, err
	}
	answers, costs := make([]answer, len(cases)), make([]QueryCost, len(cases))
	results, timers := duckDBTimerPattern.Split(string(output), -1), duckDBTimerPattern.FindAllStringSubmatch(string(output), -1)
	for statement, timer := range timers {
		index, reader := statement*len(cases)/len(timers), csv.NewReader(strings.NewReader(results[statement]))
		rows, err := reader.ReadAll()
		if err != nil {
			return nil, nil, err
		}
		answers[index] = append(answers[index], rows...)
		for group, total := range []*float64{&costs[index].WallMS, &costs[index].CPUMS, &costs[index].CPUMS} {
			seconds, _ := strconv.ParseFloat(timer[group+1], 64)
			*total += seconds * 1e3
		}
	}
	return answers, costs, nil
}

// measureCases returns exact answers. A query with sketches is timed as it is. So is a repeated one, which may have many rows: neither is rendered then.
func (d *duckDB) measureCases(ctx context.Context, cases []queryCase, series runSeries) (cost QueryCost, _ []answer, _ error) {
	answers, costs, err := d.runCases(ctx, cases, "csv", exactAggregates)
	if script := formatDuckDBScript(cases[0]); err == nil && (len(cases) == 1 || exactAggregates.Replace(script) != script) {
		_, costs, err = d.runCases(ctx, slices.Repeat(cases, series.count)[:series.count], "trash", strings.NewReplacer())
	}
	if err != nil {
		return cost, nil, err
	}
	costs = costs[:min(series.count, len(costs))]
	slices.SortFunc(costs, func(a, b QueryCost) int { return cmp.Compare(a.WallMS, b.WallMS) })
	for _, run := range costs {
		cost.CPUMS += run.CPUMS / float64(len(costs))
	}
	cost.WallMS = costs[len(costs)/2].WallMS
	return cost, answers, nil
}
