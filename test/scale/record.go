package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const profileDuration = 5 * time.Second

var machineFiles = []string{"/proc/stat", "/proc/net/dev", "/proc/diskstats", "/proc/meminfo"}

type recordCommand struct {
	Secret          string            `required:"" help:"Cluster secret."`
	Node            map[string]string `placeholder:"NAME=URL" help:"Internal URL of each node whose metrics are recorded."`
	ProfiledNode    []string          `help:"Names of the nodes whose CPU and goroutines are also profiled."`
	OutputDirectory string            `required:"" type:"existingdir" help:"Directory for samples.zst and the profiles."`
	Interval        time.Duration     `default:"10s" help:"Time between samples."`
	ProfileInterval time.Duration     `default:"2m" help:"Time between profiles. They start at half of each multiple of it."`
}

// Run writes each sample as the line "== UNIX_MILLISECONDS SOURCE", followed by the source's text.
func (c *recordCommand) Run(ctx context.Context) error {
	credentials, err := rpc.NewCredentials(c.Secret)
	if err != nil {
		return err
	}
	client := rpc.NewClient(credentials)
	defer client.Close()
	file, err := os.Create(filepath.Join(c.OutputDirectory, "samples.zst"))
	if err != nil {
		return err
	}
	output, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return err
	}
	var profilers sync.WaitGroup
	defer profilers.Wait()
	for _, name := range c.ProfiledNode {
		profilers.Go(func() { c.recordProfiles(ctx, client, name) })
	}
	for sleepUntilMultiple(ctx, c.Interval) && err == nil {
		for _, path := range machineFiles {
			text, readErr := os.ReadFile(path)
			writeSample(output, path, text, readErr)
		}
		for name, url := range c.Node {
			text, fetchErr := fetchBody(ctx, client, url+"/metrics", c.Interval/time.Duration(len(c.Node)))
			writeSample(output, name, text, fetchErr)
		}
		err = output.Flush()
	}
	return errors.Join(err, output.Close(), file.Close())
}

// writeSample omits a source that failed, since nodes are down during faults.
func writeSample(output io.Writer, source string, text []byte, err error) {
	if err == nil {
		fmt.Fprintf(output, "== %d %s\n%s", time.Now().UnixMilli(), source, text)
	}
}

func (c *recordCommand) recordProfiles(ctx context.Context, client *rpc.Client, name string) {
	for sleepUntilMultiple(ctx, c.ProfileInterval) && retry.Sleep(ctx, c.ProfileInterval/2) {
		prefix := filepath.Join(c.OutputDirectory, fmt.Sprintf("%s-%d", name, time.Now().Unix()))
		err := errors.Join(
			saveProfile(ctx, client, c.Node[name]+"/debug/pprof/goroutine", prefix+".goroutines.pprof"),
			saveProfile(ctx, client, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", c.Node[name], profileDuration.Seconds()), prefix+".pprof"))
		if err != nil {
			fmt.Fprintf(os.Stderr, "profile %s: %v\n", name, err)
		}
	}
}

func saveProfile(ctx context.Context, client *rpc.Client, url, path string) error {
	profile, err := fetchBody(ctx, client, url, 3*profileDuration)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}

func sleepUntilMultiple(ctx context.Context, interval time.Duration) bool {
	return retry.Sleep(ctx, time.Until(time.Now().Truncate(interval).Add(interval)))
}

func fetchBody(ctx context.Context, client *rpc.Client, url string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has status %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
