package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

type mergeCommand struct {
	Reports []string `arg:"" type:"existingfile" help:"The output of zorvane bench --json on each driver."`
}

func (c *mergeCommand) Run() error {
	scenarios, err := readReports[bench.ScenarioReport](c.Reports)
	if err != nil {
		return err
	}
	if scenarios[0].Scenario == "" {
		reports, err := readReports[bench.Report](c.Reports)
		if err == nil {
			bench.MergeReports(reports...).Print(os.Stdout)
		}
		return err
	}
	merged := bench.ScenarioReport{Scenario: scenarios[0].Scenario, Seed: scenarios[0].Seed, PeakRate: scenarios[0].PeakRate}
	merged.Groups = slices.Clone(scenarios[0].Groups)
	for index := range merged.Groups {
		group := &merged.Groups[index]
		for _, other := range scenarios[1:] {
			group.Calm, group.Noisy = bench.MergeReports(group.Calm, other.Groups[index].Calm), bench.MergeReports(group.Noisy, other.Groups[index].Noisy)
		}
	}
	for _, scenario := range scenarios {
		merged.Violations = append(merged.Violations, scenario.Violations...)
	}
	merged.Print(os.Stdout)
	return nil
}

func readReports[Report any](paths []string) ([]*Report, error) {
	reports := make([]*Report, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err = errors.Join(err, json.Unmarshal(data, &reports[index])); err != nil {
			return nil, fmt.Errorf("read report %s: %w", path, err)
		}
	}
	return reports, nil
}
