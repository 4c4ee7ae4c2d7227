// Package devclustertest runs the real binary as a development cluster inside a test.
package devclustertest

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

// AdminToken is the admin token of every test cluster.
const AdminToken = "admin-token-for-tests"

// Timeout bounds every wait. It is generous because tests also run on two cores.
const Timeout = 3 * time.Minute

const logTailLines = 15

const (
	// minParallelClusters applies on two cores too: a cluster under the default load uses about half a core.
	minParallelClusters = 2
	// maxParallelClusters exists because all clusters share one disk and one kernel. 24 took 32 cores to a load average of 500.
	maxParallelClusters = 8
)

var binaryDirectory string

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("ZORVANE_TEST_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	path := filepath.Join(binaryDirectory, "zorvane")
	if output, err := exec.Command("go", "build", "-tags", "failpoints", "-o", path, "github.com/zorvane/zorvane/cmd/zorvane").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the binary: %w: %s", err, output)
	}
	return path, nil
})

// Main is the body of TestMain for a package that uses this one.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(min(max(minParallelClusters, runtime.GOMAXPROCS(0)*3/4), maxParallelClusters))); err != nil {
		panic(err)
	}
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "zorvane-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// GetBinary returns the path of the binary, built with failpoints. On a machine without the source, ZORVANE_TEST_BINARY names it.
func GetBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call devclustertest.Main")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// Options configures a cluster.
type Options struct {
	// Arguments are further flags of `zorvane dev`.
	Arguments []string
	// Environment holds NAME=VALUE pairs. Nodes inherit them, so ZORVANE_* variables set any role's flags.
	Environment []string
	// Directory is the data directory. The default is a new one.
	Directory string
}

// Cluster is a running `zorvane dev`.
type Cluster struct {
	Directory string
	// Admin has the admin token and uses all gateways.
	Admin *client.Client

	t          testing.TB
	options    Options
	supervisor *exec.Cmd
}

// Start returns a cluster that is ready. It is stopped when the test ends, and its logs are printed if the test failed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{Directory: cmp.Or(options.Directory, t.TempDir()), t: t, options: options}
	t.Cleanup(func() {
		c.Stop(syscall.SIGTERM)
		if t.Failed() {
			c.printLogs()
		}
	})
	c.Restart()
	return c
}

// Restart starts a stopped cluster again on the same directory, and waits until it is ready. It adds arguments to the options.
func (c *Cluster) Restart(arguments ...string) {
	c.t.Helper()
	c.options.Arguments = slices.Concat(c.options.Arguments, arguments)
	c.supervisor = exec.Command(GetBinary(c.t), slices.Concat(
		[]string{"dev", "--data-dir", c.Directory, "--listen", "127.0.0.1:0", "--admin-token", AdminToken}, c.options.Arguments)...)
	c.supervisor.Env = append(os.Environ(), c.options.Environment...)
	c.supervisor.Stderr = c.t.Output()
	output, err := c.supervisor.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, c.supervisor.Start())
	process := c.supervisor.Process
	timer := time.AfterFunc(Timeout, func() { _ = process.Kill() })
	defer timer.Stop()
	// The supervisor prints its first line when the cluster is ready.
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(c.t, err, "the cluster did not become ready")
	c.Admin = client.New(client.Config{URLs: c.GetGatewayURLs()}).WithToken(AdminToken)
}

// Stop signals the supervisor and waits for it to exit.
func (c *Cluster) Stop(signal syscall.Signal) {
	if c.supervisor != nil && c.supervisor.Process != nil {
		_ = c.supervisor.Process.Signal(signal)
		_ = c.supervisor.Wait()
	}
	c.supervisor = nil
}

// ListNodes returns the nodes of one role, or all nodes if role is empty.
func (c *Cluster) ListNodes(role string) []devcluster.Node {
	c.t.Helper()
	nodes, err := devcluster.ReadNodes(c.Directory)
	require.NoError(c.t, err)
	return slices.DeleteFunc(nodes, func(n devcluster.Node) bool { return role != "" && n.Role != role })
}

// GetNode returns the node with this name.
func (c *Cluster) GetNode(name string) devcluster.Node {
	c.t.Helper()
	nodes := c.ListNodes("")
	index := slices.IndexFunc(nodes, func(n devcluster.Node) bool { return n.Name == name })
	require.GreaterOrEqual(c.t, index, 0, "node %s does not exist", name)
	return nodes[index]
}

// GetGatewayURLs returns the URLs of the public API.
func (c *Cluster) GetGatewayURLs() (urls []string) {
	for _, n := range c.ListNodes("gateway") {
		urls = append(urls, n.URL)
	}
	return urls
}

// SignalNode sends a signal to the current process of a node.
func (c *Cluster) SignalNode(name string, signal syscall.Signal) {
	c.t.Helper()
	require.NoError(c.t, syscall.Kill(c.GetNode(name).PID, signal))
}

// CreateTenant creates a tenant and returns a key with both scopes.
func (c *Cluster) CreateTenant(id string, limits map[string]any) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	_, err := c.Admin.PutTenant(ctx, id, limits)
	require.NoError(c.t, err)
	key, err := c.Admin.CreateKey(ctx, id, tenant.ScopeIngest, tenant.ScopeQuery)
	require.NoError(c.t, err)
	return key.Secret
}

func (c *Cluster) printLogs() {
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "logs", "*.log"))
	for _, path := range paths {
		contents, _ := os.ReadFile(path)
		lines := strings.SplitAfter(string(contents), "\n")
		c.t.Logf("%s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logTailLines):], ""))
	}
}
