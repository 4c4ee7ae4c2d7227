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
	systemZorvane      = "Zorvane"
)

var queryColumns = []string{columnFreshCold, columnFreshWarm, columnCold, columnWarm, columnDuckDB, columnVictoriaLogs}

// QueryCost is the cost of one run of a query.
type QueryCost struct {
	// CPUMS is the mean over all server processes, including what they use while idle.
	CPUMS float64 `json:"cpu_ms"`
	// WallMS is the median, and MaxWallMS the maximum, from the request to the last byte of the reply.
	WallMS    float64 `json:"wall_ms"`
	MaxWallMS float64 `json:"max_wall_ms,omitempty"`
	// ReadBytes is the mean size of what the cluster read from its caches and the object store.
	ReadBytes int64 `json:"read_bytes,omitempty"`
}

// QueryResult holds the costs of one query, by column of the report.
type QueryResult struct {
	Name  string               `json:"name"`
	Costs map[string]QueryCost `json:"costs"`
}

// computeRatios returns the CPU and wall time in column, each over that of the peer that has less. They are 0 if either is unknown.
func (r QueryResult) computeRatios(column string) (cpu, wall float64) {
	for _, peer := range []string{columnDuckDB, columnVictoriaLogs} {
		if cost := r.Costs[peer]; cost.CPUMS > 0 && cost.WallMS > 0 {
			cpu, wall = max(cpu, r.Costs[column].CPUMS/cost.CPUMS), max(wall, r.Costs[column].WallMS/cost.WallMS)
		}
	}
	return cpu, wall
}

// QueryReport is the result of a query benchmark.
type QueryReport struct {
	Corpus string `json:"corpus"`
	// FileCounts holds the number of files of logs and spans before compaction, unless the corpus was already loaded, and after it.
	FileCounts []int `json:"file_counts"`
	// IdleCores is what the cluster uses without queries. Each CPU time includes it for the query's wall time.
	IdleCores float64       `json:"idle_cores"`
	Results   []QueryResult `json:"results"`
	// BytesPerEvent holds the stored size in each system, or 0.
	BytesPerEvent map[string]float64 `json:"bytes_per_event"`
	Violations    []string           `json:"violations"`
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
	printRow("query", func(column string) string { return column }, "warm ratios\tcold MB")
	logCPUSum := 0.0
	for _, result := range r.Results {
		cpuRatio, wallRatio := result.computeRatios(columnWarm)
		last := fmt.Sprintf("%.2f / %.2f\t%.1f", cpuRatio, wallRatio, float64(result.Costs[columnCold].ReadBytes)/1e6)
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
	r.printMeanRatios(output, columnFreshWarm)
	r.printMeanRatios(output, columnWarm)
	fmt.Fprintf(output, "stored bytes per event: %s %.1f, %s %.1f, %s %.1f\n", systemZorvane, r.BytesPerEvent[systemZorvane],
		columnDuckDB, r.BytesPerEvent[columnDuckDB], columnVictoriaLogs, r.BytesPerEvent[columnVictoriaLogs])
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "VIOLATION   %s\n", violation)
	}
}

func (r *QueryReport) printMeanRatios(output io.Writer, column string) {
	var logCPUSum, logWallSum, count float64
	for _, result := range r.Results {
		if cpu, wall := result.computeRatios(column); cpu > 0 {
			logCPUSum, logWallSum, count = logCPUSum+math.Log(cpu), logWallSum+math.Log(wall), count+1
		}
	}
	if count > 0 {
		fmt.Fprintf(output, "geometric mean of the ratio to the better peer, %s: CPU %.3f, wall time %.3f\n", column, math.Exp(logCPUSum/count), math.Exp(logWallSum/count))
	}
}
