package bench

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// victoriaLogsMetricsAge is the time for which VictoriaLogs caches its metrics page.
const victoriaLogsMetricsAge = 1100 * time.Millisecond

var (
	processCPUPattern   = regexp.MustCompile(`(?m)^process_cpu_seconds_total (\S+)$`)
	activeMergesPattern = regexp.MustCompile(`(?m)^vl_active_(force_)?merges(\{.*\})? [1-9]`)
)

// victoriaLogsAccount is the tenant of a VictoriaLogs server that holds one corpus.
type victoriaLogsAccount struct {
	url    string
	header http.Header
}

// loadVictoriaLogs sends the corpus, unless it is there, and waits until it is fully merged.
func loadVictoriaLogs(ctx context.Context, serverURL string, corpus queryCorpus) (*victoriaLogsAccount, error) {
	v := &victoriaLogsAccount{url: serverURL, header: http.Header{"Accountid": {fmt.Sprint(crc32.ChecksumIEEE([]byte(corpus.getName())))}}}
	isLoaded := func() bool {
		reply, _ := v.runQuery(ctx, "* | stats count() n")
		return bytes.Contains(reply, fmt.Appendf(nil, `"%d"`, corpus.eventCount))
	}
	if isLoaded() {
		return v, nil
	}
	err := corpus.generate(ctx, func(ctx context.Context, table tenant.Table, body []byte) error {
		const path = "/insert/jsonline?_time_field=timestamp&_msg_field=message,name&_stream_fields=table,service&extra_fields=table="
		_, err := postBody(ctx, v.url+path+table.String(), v.header, body)
		return err
	})
	for _, path := range []string{"/internal/force_flush", "/internal/force_merge"} {
		if err == nil {
			_, err = postBody(ctx, v.url+path, nil, nil)
		}
	}
	for isMerging := true; isMerging && err == nil; {
		var metrics []byte
		metrics, err = v.readMetrics(ctx)
		isMerging = activeMergesPattern.Match(metrics)
	}
	if err == nil && !isLoaded() {
		err = fmt.Errorf("the peer does not have %d events: its -retentionPeriod must include %s", corpus.eventCount, corpusStart.Format(time.DateOnly))
	}
	return v, err
}

func (v *victoriaLogsAccount) runQuery(ctx context.Context, query string) ([]byte, error) {
	return postBody(ctx, v.url+"/select/logsql/query?query="+url.QueryEscape(query), v.header, nil)
}

func (v *victoriaLogsAccount) readMetrics(ctx context.Context) ([]byte, error) {
	retry.Sleep(ctx, victoriaLogsMetricsAge)
	return postBody(ctx, v.url+"/metrics", nil, nil)
}

func (v *victoriaLogsAccount) readCPUSeconds(ctx context.Context) (float64, error) {
	metrics, err := v.readMetrics(ctx)
	match := processCPUPattern.FindSubmatch(metrics)
	if match == nil {
		return 0, fmt.Errorf("read process_cpu_seconds_total of the peer: %w", err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// measureCase returns the cost of the case and the number of rows of its answer.
func (v *victoriaLogsAccount) measureCase(ctx context.Context, c queryCase, duration time.Duration) (cost QueryCost, rowCount int, err error) {
	cost, err = measureRuns(ctx, duration, v.readCPUSeconds, func() error {
		reply, err := v.runQuery(ctx, c.logsQL)
		rowCount = bytes.Count(reply, []byte("\n"))
		return err
	})
	return cost, rowCount, err
}
