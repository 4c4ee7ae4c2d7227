package bench

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/zorvane/zorvane/internal/tenant"
)

// duckDBThreads is the number of threads with which DuckDB answers queries.
const duckDBThreads = 4

// duckDBColumns lists the fields that DuckDB stores. It leaves out most sparse ones, which favours DuckDB in SELECT *.
const duckDBColumns = `{"timestamp": 'TIMESTAMP', service: 'VARCHAR', version: 'VARCHAR', env: 'VARCHAR', region: 'VARCHAR', host: 'VARCHAR',
	k8s: 'STRUCT(namespace VARCHAR, pod VARCHAR)', level: 'VARCHAR', logger: 'VARCHAR', message: 'VARCHAR',
	http: 'STRUCT(method VARCHAR, route VARCHAR, status BIGINT, bytes BIGINT)', duration_ms: 'DOUBLE', user_id: 'BIGINT', client_ip: 'VARCHAR',
	error: 'STRUCT(type VARCHAR, stack VARCHAR)', trace_id: 'VARCHAR', span_id: 'VARCHAR', parent_span_id: 'VARCHAR', name: 'VARCHAR',
	kind: 'VARCHAR', failed: 'BOOLEAN', db: 'STRUCT(system VARCHAR, statement VARCHAR, "rows" BIGINT)',
	rpc: 'STRUCT(system VARCHAR, service VARCHAR, attempt BIGINT)', label_7: 'VARCHAR', metric_411: 'BIGINT', detail: 'VARCHAR'}`

var (
	duckDBTables       = []tenant.Table{tenant.Logs, tenant.Spans}
	duckDBTimerPattern = regexp.MustCompile(`Run Time \(s\): real (\S+) user (\S+) sys (\S+)`)
	// exactAggregates replaces sketches, so that DuckDB's answer is the true value.
	exactAggregates = strings.NewReplacer("approx_quantile(", "quantile_disc(", "approx_count_distinct(", "count(DISTINCT ")
)

// duckDB runs the duckdb program on Parquet files that it wrote from a corpus.
type duckDB struct {
	// pathPrefix is followed by the table's name.
	pathPrefix string
}

func (d duckDB) getPath(table tenant.Table) string {
	return fmt.Sprint(d.pathPrefix, table, ".parquet")
}

// loadDuckDB writes the corpus to directory, unless it is there.
func loadDuckDB(ctx context.Context, directory string, corpus queryCorpus) (*duckDB, error) {
	d := &duckDB{pathPrefix: filepath.Join(directory, corpus.getName()+"-")}
	if _, err := os.Stat(d.getPath(tenant.Spans)); err == nil {
		return d, nil
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commands, inputs := map[tenant.Table]*exec.Cmd{}, map[tenant.Table]io.WriteCloser{}
	for _, table := range duckDBTables {
		command := exec.CommandContext(ctx, "duckdb", "-c", fmt.Sprintf(
			`COPY (SELECT "timestamp" AS _time, * EXCLUDE ("timestamp") FROM read_ndjson('/dev/stdin', columns = %s)) TO %s (FORMAT parquet, COMPRESSION zstd)`,
			duckDBColumns, quoteSQL(d.getPath(table)+".tmp")))
		command.Stderr = os.Stderr
		input, err := command.StdinPipe()
		if err = errors.Join(err, command.Start()); err != nil {
			return nil, err
		}
		commands[table], inputs[table] = command, input
	}
	var mutex sync.Mutex
	err := corpus.generate(ctx, func(_ context.Context, table tenant.Table, body []byte) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if input := inputs[table]; input != nil {
			_, err = input.Write(body)
		}
		return err
	})
	for _, table := range duckDBTables {
		if err = errors.Join(err, inputs[table].Close(), commands[table].Wait()); err == nil {
			err = os.Rename(d.getPath(table)+".tmp", d.getPath(table))
		}
	}
	return d, err
}

func quoteSQL(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func (d duckDB) runScript(ctx context.Context, script string) ([]byte, error) {
	setup := fmt.Sprintf("SET threads = %d; SET parquet_metadata_cache = true;\n", duckDBThreads)
	for _, table := range duckDBTables {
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

// measureCase returns DuckDB's cost, without the rendering of rows, and the exact answer.
func (d duckDB) measureCase(ctx context.Context, c queryCase) (cost QueryCost, rows answer, err error) {
	const repeatCount = 3
	statements := c.statements
	if c.duckDBStatements != nil {
		statements = c.duckDBStatements
	}
	script := strings.Join(statements, ";\n") + ";\n"
	output, err := d.runScript(ctx, exactAggregates.Replace(script))
	if err != nil {
		return cost, nil, err
	}
	reader := csv.NewReader(bytes.NewReader(output))
	reader.FieldsPerRecord = -1
	if rows, err = reader.ReadAll(); err != nil {
		return cost, nil, err
	}
	output, err = d.runScript(ctx, ".mode trash\n"+script+".timer on\n"+strings.Repeat(script, repeatCount))
	for _, match := range duckDBTimerPattern.FindAllStringSubmatch(string(output), -1) {
		for index, total := range []*float64{&cost.WallMS, &cost.CPUMS, &cost.CPUMS} {
			seconds, _ := strconv.ParseFloat(match[index+1], 64)
			*total += seconds * 1e3 / repeatCount
		}
	}
	return cost, rows.normalize(), err
}
