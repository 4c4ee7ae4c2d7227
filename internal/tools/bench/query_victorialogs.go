package bench

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/platform/cputime"
	"github.com/zorvane/zorvane/internal/tenant"
)

// victoriaLogsAccount is the tenant of a VictoriaLogs server that holds one corpus.
type victoriaLogsAccount struct {
	*peer
	corpus queryCorpus
	header http.Header
	// pid is that of a server on this machine, or 0.
	pid int
}

func newVictoriaLogsAccount(serverURL string, pid int, corpus queryCorpus) *victoriaLogsAccount {
	return &victoriaLogsAccount{
		peer: &peer{url: strings.TrimSuffix(serverURL, "/"), shape: corpus.shape, transport: &http.Transport{DisableKeepAlives: true}}, corpus: corpus, pid: pid,
		header: http.Header{"Accountid": {fmt.Sprint(crc32.ChecksumIEEE([]byte(corpus.getName())))}},
	}
}

func (v *victoriaLogsAccount) canAnswer(c queryCase) bool { return c.logsQL != "" }

// loadCorpus waits until the corpus is fully merged. The size is that of all the server's events.
func (v *victoriaLogsAccount) loadCorpus(ctx context.Context) (bytesPerEvent float64, err error) {
	isLoaded := func() bool {
		reply, _ := v.runQuery(ctx, "* | stats count() n")
		return bytes.Contains(reply, fmt.Appendf(nil, `"%d"`, v.corpus.eventCount))
	}
	isNew := !isLoaded()
	if isNew {
		err = v.corpus.generate(ctx, func(ctx context.Context, table tenant.Table, body []byte) error {
			_, err := postBody(ctx, v.formatInsertURL(table.String()), v.header, body)
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	metrics, err := v.finish(ctx, isNew)
	if err != nil {
		return 0, err
	} else if !isLoaded() {
		return 0, fmt.Errorf("the peer does not have %d events: its -retentionPeriod must include %s", v.corpus.eventCount, corpusStart.Format(time.DateOnly))
	}
	return computePeerBytesPerEvent(metrics), nil
}

func (v *victoriaLogsAccount) runQuery(ctx context.Context, query string) ([]byte, error) {
	return postBody(ctx, v.url+"/select/logsql/query?query="+url.QueryEscape(query), v.header, nil)
}

func (v *victoriaLogsAccount) readCPUSeconds(ctx context.Context) (float64, error) {
	if used, isKnown := cputime.ReadProcess(v.pid); isKnown {
		return used.Seconds(), nil
	}
	metrics, err := v.readMetrics(ctx)
	return metrics[peerCPUMetric], err
}

func (v *victoriaLogsAccount) measureCases(ctx context.Context, cases []queryCase, series runSeries) (QueryCost, []answer, error) {
	replies, answers := make([][]byte, len(cases)), make([]answer, len(cases))
	cost, err := series.measureRuns(ctx, v.readCPUSeconds, func(run int) (err error) {
		index := (run + len(cases) - 1) % len(cases) // The untimed run takes the last case.
		replies[index], err = v.runQuery(ctx, cases[index].logsQL)
		return err
	})
	for index := 0; err == nil && index < len(cases); index++ {
		if replies[index] == nil {
			replies[index], err = v.runQuery(ctx, cases[index].logsQL)
		}
		for line := range bytes.Lines(replies[index]) {
			var row []string
			for name, cell := range gjson.ParseBytes(line).ForEach {
				if name.Str == "_time" || !cases[index].returnsEvents() {
					row = append(row, cell.Str)
				}
			}
			answers[index] = append(answers[index], row)
		}
	}
	return cost, answers, err
}
