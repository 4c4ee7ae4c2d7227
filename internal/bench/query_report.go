package bench

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"
)

// The systems and states in which a query is measured, in the order of the report's columns.
const (
	columnFreshCold    = "uncompacted cold"
	columnFreshWarm    = "uncompacted warm"
	columnCold         = "cold"
	columnWarm         = "warm"
	columnDuckDB       = "DuckDB"
	columnVictoriaLogs = "VictoriaLogs"
)

var queryColumns = []string{columnFreshCold, columnFreshWarm, columnCold, columnWarm, columnDuckDB, columnVictoriaLogs}

// QueryCost is the cost of one run of a query.
type QueryCost struct {
	// CPUMS is the mean over all server processes, including what they use while idle.
	CPUMS float64 `json:"cpu_ms"`
	// WallMS is the median, and MaxWallMS the maximum, from the request to the last byte of the reply.
	WallMS    float64 `json:"wall_ms"`
	MaxWallMS float64 `json:"max_wall_ms,omitempty"`
}

// QueryResult holds the costs of one query, by column of the report.
type QueryResult struct {
	Name  string               `json:"name"`
	Costs map[string]QueryCost `json:"costs"`
}

// computeRatio returns the warm CPU time over that of the better peer, or NaN if either is unknown.
func (r QueryResult) computeRatio() float64 {
	best := math.NaN()
	for _, peer := range []string{columnDuckDB, columnVictoriaLogs} {
		if cost, exists := r.Costs[peer]; exists && (math.IsNaN(best) || cost.CPUMS < best) {
			best = cost.CPUMS
		}
	}
	return r.Costs[columnWarm].CPUMS / best
}

// QueryReport is the result of a query benchmark.
type QueryReport struct {
	Corpus string `json:"corpus"`
	// FileCounts holds the number of files of logs and spans before compaction, unless the corpus was already loaded, and after it.
	FileCounts []int `json:"file_counts"`
	// IdleCores is what the cluster uses without queries. Each CPU time includes it for the query's wall time.
	IdleCores  float64       `json:"idle_cores"`
	Results    []QueryResult `json:"results"`
	Violations []string      `json:"violations"`
}

// Print writes the report as text.
func (r *QueryReport) Print(output io.Writer) {
	fmt.Fprintf(output, "%s in %v files; CPU ms / wall ms\n", r.Corpus, r.FileCounts)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.DiscardEmptyColumns)
	printRow := func(name string, formatCell func(column string) string, last string) {
		for _, column := range queryColumns {
			if _, exists := r.Results[0].Costs[column]; exists {
				name += "\t" + formatCell(column)
			}
		}
		fmt.Fprintf(table, "%s\t%s\n", name, last)
	}
	printRow("query", func(column string) string { return column }, "ratio")
	var logCPUSum, logRatioSum, ratioCount float64
	for _, result := range r.Results {
		last := "-"
		if ratio := result.computeRatio(); ratio > 0 && !math.IsInf(ratio, 0) {
			last, logRatioSum, ratioCount = fmt.Sprintf("%.2f", ratio), logRatioSum+math.Log(ratio), ratioCount+1
		}
		logCPUSum += math.Log(result.Costs[columnWarm].CPUMS)
		printRow(result.Name, func(column string) string {
			if cost, exists := result.Costs[column]; exists {
				return fmt.Sprintf("%.1f / %.1f", cost.CPUMS, cost.WallMS)
			}
			return "-"
		}, last)
	}
	_ = table.Flush() // Errors of output are not reported anywhere else either.
	fmt.Fprintf(output, "included in the cluster's CPU: %.2f idle cores for the wall time\n", r.IdleCores)
	fmt.Fprintf(output, "geometric mean of warm CPU: %.2f ms\n", math.Exp(logCPUSum/float64(len(r.Results))))
	if ratioCount > 0 {
		fmt.Fprintf(output, "geometric mean of the ratio to the better peer: %.3f\n", math.Exp(logRatioSum/ratioCount))
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "VIOLATION   %s\n", violation)
	}
}
