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
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/cputime"
)

// minQueryRuns is the least number of timed runs of a query.
const minQueryRuns = 3

// askedQuery is a query without placeholders, and the cluster's first answer to it.
type askedQuery struct {
	queryCase
	rows answer
}

// runSeries is the runs of one query in one state: an untimed one, and at least count timed ones that last for duration.
type runSeries struct {
	count    int
	duration time.Duration
}

// planRuns returns a fixed number of runs for a query with new literals, since the peers answer each of them too.
func (r *queryRun) planRuns(c queryCase, isCold bool) runSeries {
	switch {
	case !c.hasPlaceholders():
		return runSeries{minQueryRuns, r.QueryDuration}
	case isCold:
		return runSeries{count: max(r.QueryRuns/4, minQueryRuns)}
	}
	return runSeries{count: max(r.QueryRuns, minQueryRuns)}
}

// measureRuns calls run with 0, untimed, and then with 1, 2 and so on.
func (s runSeries) measureRuns(ctx context.Context, readCPUSeconds func(context.Context) (float64, error), run func(index int) error) (QueryCost, error) {
	if err := run(0); err != nil {
		return QueryCost{}, err
	}
	cpuBefore, err := readCPUSeconds(ctx)
	var latencies []float64
	for first := time.Now(); err == nil && (len(latencies) < s.count || time.Since(first) < s.duration); {
		start := time.Now()
		err = run(1 + len(latencies))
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

// readCPUSeconds reads the clocks of a development cluster's processes, and otherwise the metrics, which costs about 100 ms of CPU.
func (r *queryRun) readCPUSeconds(ctx context.Context) (seconds float64, err error) {
	remote := r.target
	remote.Nodes = nil
	for _, n := range r.target.Nodes {
		if used, isKnown := cputime.ReadProcess(n.PID); isKnown {
			seconds += used.Seconds()
		} else {
			remote.Nodes = append(remote.Nodes, n)
		}
	}
	readings, err := remote.ReadCPU(ctx)
	for _, reading := range readings {
		seconds += reading.Seconds
	}
	return seconds, err
}

// measureCase checks the last answer to each distinct query. Parsing is not timed.
func (r *queryRun) measureCase(ctx context.Context, template queryCase, isCold bool) (cost QueryCost, err error) {
	series, cases := r.planRuns(template, isCold), []queryCase{template}
	if template.hasPlaceholders() {
		cases = make([]queryCase, 1+series.count)
		for index := range cases {
			if cases[index], err = r.literals.bindCase(template); err != nil {
				return cost, err
			}
		}
	}
	replies := make([][][]byte, len(cases))
	cost, err = series.measureRuns(ctx, r.readCPUSeconds, func(index int) (err error) {
		replies[index%len(cases)], err = r.sendCase(ctx, cases[index%len(cases)], isCold)
		return err
	})
	for index := 0; err == nil && index < len(cases); index++ {
		var rows answer
		var byteCount int64
		if rows, byteCount, err = parseReplies(cases[index], replies[index]); err == nil {
			cost.ReadBytes += byteCount / int64(len(cases))
			r.checkAnswer(cases[index], rows.normalize())
		}
	}
	return cost, err
}

// sendCase returns the reply to each request of c.
func (r *queryRun) sendCase(ctx context.Context, c queryCase, isCold bool) (replies [][]byte, err error) {
	header := http.Header{"Authorization": {"Bearer " + r.key}, "Content-Type": {"application/json"}}
	path, requests := c.path, []map[string]any{maps.Clone(c.body)}
	if c.path == "" {
		path, requests = "/v1/query", nil
		for _, statement := range c.statements {
			requests = append(requests, map[string]any{"sql": statement})
		}
	} else if c.body == nil {
		reply, err := sendRequest(ctx, http.MethodGet, r.target.GatewayURLs[0]+path+"?no_cache=true", header, nil)
		return [][]byte{reply}, err
	}
	for _, request := range requests {
		if request["no_cache"] = true; isCold {
			request["no_read_cache"] = true
		}
		body, _ := json.Marshal(request) // It holds only strings, numbers and booleans.
		reply, err := postBody(ctx, r.target.GatewayURLs[0]+path, header, body)
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

// parseReplies returns the rows of a statement or a trace, and the bytes that statements read.
func parseReplies(c queryCase, replies [][]byte) (rows answer, byteCount int64, err error) {
	if strings.HasPrefix(c.path, tracePathPrefix) {
		var response api.TraceResponse
		err = json.Unmarshal(replies[0], &response)
		for _, event := range slices.Concat(response.Spans, response.Logs) {
			rows = append(rows, []string{event.Time.Format(time.RFC3339Nano), string(event.Fields)})
		}
	}
	for _, reply := range replies[:len(c.statements)] {
		var response api.QueryResponse
		if err := json.Unmarshal(reply, &response); err != nil {
			return nil, 0, err
		}
		rows, byteCount = append(rows, convertRows(response.Rows)...), byteCount+response.Stats.BytesRead
	}
	return rows, byteCount, err
}

func (r *queryRun) checkAnswer(c queryCase, rows answer) {
	if c.expectedRowCount > 0 && len(rows) != c.expectedRowCount {
		r.addViolation("%s: %d rows, expected %d", c.getText(), len(rows), c.expectedRowCount)
	}
	asked := r.asked[c.name]
	if len(asked) == 0 || asked[0].getText() != c.getText() {
		r.asked[c.name] = append(asked, askedQuery{c, rows})
	} else if difference := rows.findDifference(asked[0].rows, math.MaxInt, 0); difference != "" {
		r.addViolation("%s differs from its first answer: %s", c.name, difference)
	}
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
