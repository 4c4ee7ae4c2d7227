//go:build unix

package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

type benchCommand struct {
	DataDir         string               `type:"path" default:"zorvane-data" help:"Data directory of a development cluster. It supplies the URLs and secrets unless --url is given."`
	URL             []string             `env:"-" help:"URLs of the gateways. ZORVANE_URL is ignored, because it may name a production cluster."`
	AdminToken      string               `help:"Admin token, with --url."`
	CPUNode         []string             `name:"cpu-node" placeholder:"ROLE=URL" help:"Internal URL of each node whose CPU is measured, with --url."`
	Secret          string               `help:"Cluster secret, with --cpu-node or --history-events."`
	Metastore       []string             `help:"Client URLs of the metastore, with --url and --history-events."`
	ObjectEndpoints []string             `placeholder:"NAME=URL" help:"Endpoints of the object-store nodes, with --url and --history-events."`
	JSON            bool                 `name:"json" help:"Print the report as JSON, and as text on standard error."`
	Load            bench.Config         `embed:""`
	Isolation       bench.ScenarioConfig `embed:"" group:"Isolation scenarios"`
	Query           bench.QueryConfig    `embed:"" group:"Query benchmarks"`
}

func (c *benchCommand) loadTarget() (bench.Target, error) {
	if len(c.URL) == 0 {
		return bench.LoadTarget(c.DataDir)
	}
	target := bench.Target{GatewayURLs: c.URL, AdminToken: c.AdminToken, Secret: c.Secret, MetastoreURLs: c.Metastore, ObjectEndpoints: c.ObjectEndpoints}
	for _, pair := range c.CPUNode {
		role, url, _ := strings.Cut(pair, "=")
		target.Nodes = append(target.Nodes, devcluster.Node{Name: pair, Role: role, InternalURL: url})
	}
	return target, nil
}

func (c *benchCommand) Run(ctx context.Context) error {
	target, err := c.loadTarget()
	if err = errors.Join(c.Load.Validate(), err); err != nil {
		return err
	}
	if c.Query.Queries != "" {
		report, err := bench.RunQueries(ctx, c.Load, c.Query, target, os.Stderr)
		if err != nil {
			return err
		}
		return c.printReport(report, report.Violations)
	}
	if c.Isolation.Scenario != "" {
		report, err := bench.RunScenario(ctx, c.Load, c.Isolation, target, os.Stderr)
		if err != nil {
			return err
		}
		return c.printReport(report, report.Violations)
	}
	report, err := bench.Run(ctx, c.Load, target, os.Stderr)
	if err != nil {
		return err
	}
	return c.printReport(report, report.Violations)
}

func (c *benchCommand) printReport(report interface{ Print(io.Writer) }, violations []string) (err error) {
	if c.JSON {
		report.Print(os.Stderr)
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		report.Print(os.Stdout)
	}
	if len(violations) > 0 {
		return errors.New("the cluster gave wrong answers")
	}
	return err
}
