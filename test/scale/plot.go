package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

const (
	plotWidth, marginLeft, marginRight = 860.0, 60.0, 20.0
	chartHeight, chartSpacing          = 130.0, 55.0
	// timelineStep is the number of seconds in one point of a scenario's plot.
	timelineStep = 3
)

var seriesColors = []string{"#1f77b4", "#d95f02", "#777777"}

type plotCommand struct {
	Reports        []string      `arg:"" type:"existingfile" help:"The output of zorvane bench --json on each driver."`
	ReportInterval time.Duration `default:"5s" help:"The drivers' --report-interval, for a run that is not a scenario."`
	Highlight      []float64     `placeholder:"START,END,..." help:"Ranges to shade, in seconds."`
}

type series struct {
	name   string
	values []float64
}

type chart struct {
	title  string
	series []series
}

// Run writes an SVG image to the standard output.
func (c *plotCommand) Run() error {
	scenarios, err := readReports[bench.ScenarioReport](c.Reports)
	if err != nil {
		return err
	}
	if scenarios[0].Scenario != "" {
		writeCharts(os.Stdout, buildScenarioCharts(scenarios), timelineStep, c.Highlight)
		return nil
	}
	reports, err := readReports[bench.Report](c.Reports)
	if err != nil {
		return err
	}
	if len(reports[0].Intervals) == 0 {
		return fmt.Errorf("report %s has no intervals: run the drivers with --report-interval", c.Reports[0])
	}
	writeCharts(os.Stdout, buildIntervalCharts(reports), c.ReportInterval.Seconds(), c.Highlight)
	return nil
}

func buildScenarioCharts(reports []*bench.ScenarioReport) []chart {
	type point = bench.TimelinePoint
	steps := make([][]point, len(reports[0].Timeline)/timelineStep)
	for index := range steps {
		for _, report := range reports {
			steps[index] = append(steps[index], report.Timeline[index*timelineStep:][:timelineStep]...)
		}
	}
	sumRates := func(name string, getRate func(point) float64) series {
		return series{name, mapValues(steps, func(points []point) (sum float64) {
			for _, rate := range mapValues(points, getRate) {
				sum += rate / timelineStep / 1e6
			}
			return sum
		})}
	}
	mergeP99 := func(name string, getDistribution func(point) bench.Distribution) series {
		return series{name, mapValues(steps, func(points []point) float64 {
			return bench.MergeDistributions(mapValues(points, getDistribution)...).P99
		})}
	}
	return []chart{
		{"Million events/s", []series{
			sumRates("quiet tenants", func(p point) float64 { return p.QuietEvents }),
			sumRates("spike, accepted", func(p point) float64 { return p.NoisyEvents }),
			sumRates("spike, offered", func(p point) float64 { return p.SpikeOffered }),
		}},
		{"Ingest p99, ms", []series{
			mergeP99("quiet tenants", func(p point) bench.Distribution { return p.QuietIngest }),
			mergeP99("neighbors", func(p point) bench.Distribution { return p.NeighborIngest }),
		}},
		{"Panel p99, ms", []series{
			mergeP99("quiet tenants", func(p point) bench.Distribution { return p.QuietPanels }),
			mergeP99("neighbors", func(p point) bench.Distribution { return p.NeighborPanels }),
		}},
	}
}

func buildIntervalCharts(reports []*bench.Report) []chart {
	intervals := make([]*bench.Report, len(reports[0].Intervals))
	for index := range intervals {
		intervals[index] = bench.MergeReports(mapValues(reports, func(r *bench.Report) *bench.Report { return r.Intervals[index] })...)
	}
	chartLatency := func(title string, getDistribution func(*bench.Report) bench.Distribution) chart {
		return chart{title, []series{
			{"p99", mapValues(intervals, func(r *bench.Report) float64 { return getDistribution(r).P99 })},
			{"p50", mapValues(intervals, func(r *bench.Report) float64 { return getDistribution(r).P50 })},
		}}
	}
	return []chart{
		{"Million events/s", []series{{"acknowledged", mapValues(intervals, func(r *bench.Report) float64 { return r.EventsPerSecond / 1e6 })}}},
		chartLatency("Ingest, ms", func(r *bench.Report) bench.Distribution { return r.Ingest }),
		chartLatency("Panels, ms", func(r *bench.Report) bench.Distribution { return r.Panels }),
		chartLatency("Freshness, ms", func(r *bench.Report) bench.Distribution { return r.Freshness }),
	}
}

func mapValues[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convert(input)
	}
	return outputs
}

// chooseTickSize returns 1, 2 or 5 times a power of ten, such that tickCount ticks cover maximum.
func chooseTickSize(maximum, tickCount float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(cmp.Or(maximum, 1)/tickCount)))
	factors := []float64{1, 2, 5, 10}
	return power * factors[slices.IndexFunc(factors, func(factor float64) bool { return factor*power*tickCount >= maximum })]
}

// writeCharts stacks charts over one time axis. Each value covers stepSeconds.
func writeCharts(output io.Writer, charts []chart, stepSeconds float64, highlight []float64) {
	height, duration := float64(len(charts))*(chartHeight+chartSpacing), stepSeconds*float64(len(charts[0].series[0].values))
	getX := func(seconds float64) float64 { return marginLeft + seconds/duration*(plotWidth-marginLeft-marginRight) }
	fmt.Fprintf(output, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %v %v" font-family="sans-serif" font-size="12">`+"\n", plotWidth, height)
	fmt.Fprintln(output, `<rect width="100%" height="100%" fill="white"/>`)
	for index, c := range charts {
		top, maximum := 30+float64(index)*(chartHeight+chartSpacing), 0.0
		for _, s := range c.series {
			maximum = max(maximum, slices.Max(s.values))
		}
		tickSize := chooseTickSize(maximum, 4)
		tickCount := max(math.Ceil(maximum/tickSize), 1)
		getY := func(value float64) float64 { return top + chartHeight*(1-value/tickSize/tickCount) }
		for start := 0; start+1 < len(highlight); start += 2 {
			fmt.Fprintf(output, `<rect x="%.1f" y="%v" width="%.1f" height="%v" fill="#fdf0dc"/>`+"\n", getX(highlight[start]), top, getX(highlight[start+1])-getX(highlight[start]), chartHeight)
		}
		for tick := range int(tickCount) + 1 {
			value := float64(tick) * tickSize
			fmt.Fprintf(output, `<path d="M%v %.1[2]fH%[3]v" stroke="#ddd"/><text x="%[4]v" y="%.1[2]f" dy="4" text-anchor="end">%.6[5]g</text>`+"\n", marginLeft, getY(value), getX(duration), marginLeft-6, value)
		}
		for seconds := 0.0; seconds <= duration; seconds += chooseTickSize(duration, 12) {
			fmt.Fprintf(output, `<text x="%.1f" y="%v" text-anchor="middle">%v s</text>`+"\n", getX(seconds), top+chartHeight+15, seconds)
		}
		fmt.Fprintf(output, `<text x="%v" y="%v" font-weight="bold">%s</text>`+"\n", marginLeft, top-10, c.title)
		for seriesIndex, s := range slices.Backward(c.series) {
			var points strings.Builder
			for step, value := range s.values {
				fmt.Fprintf(&points, "%.1f,%.1f ", getX((float64(step)+0.5)*stepSeconds), getY(value))
			}
			fmt.Fprintf(output, `<polyline points="%s" fill="none" stroke="%[2]s" stroke-width="1.5"/><text x="%[3]d" y="%[4]v" fill="%[2]s">%[5]s</text>`+"\n",
				points.String(), seriesColors[seriesIndex], 240+130*seriesIndex, top-10, s.name)
		}
	}
	fmt.Fprintln(output, "</svg>")
}
