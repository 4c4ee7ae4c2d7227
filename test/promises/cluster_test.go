package promises

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// cluster is a `zorvane dev` process or, if directory is empty, a list of existing gateways.
type cluster struct {
	gatewayURLs []string
	directory   string
	arguments   []string
	environment []string
	supervisor  *exec.Cmd
}

// clusterNode is an element of cluster.json.
type clusterNode struct {
	Name          string `json:"name"`
	Role          string `json:"role"`
	Zone          string `json:"zone"`
	PID           int    `json:"pid"`
	URL           string `json:"url"`
	InternalURL   string `json:"internal_url"`
	DataDirectory string `json:"data_dir"`
}

func newCluster(t *testing.T, name string, environment []string, arguments ...string) *cluster {
	directory, err := os.MkdirTemp(workDirectory, name+"-")
	require.NoError(t, err)
	return &cluster{directory: directory, arguments: arguments, environment: environment}
}

// startCluster starts a cluster that is stopped when the test ends.
func startCluster(t *testing.T, name string, environment []string, arguments ...string) *cluster {
	skipIfExternal(t)
	c := newCluster(t, name, environment, arguments...)
	t.Cleanup(c.stopSupervisor)
	c.startSupervisor(t)
	return c
}

// startSupervisor runs `zorvane dev` and returns when every gateway is ready.
func (c *cluster) startSupervisor(t *testing.T) {
	binary, err := buildBinary()
	require.NoError(t, err)
	output, err := os.Create(c.directory + ".log")
	require.NoError(t, err)
	defer output.Close()
	arguments := []string{"dev", "--data-dir", c.directory, "--listen", "127.0.0.1:0", "--admin-token", *adminTokenFlag}
	c.supervisor = exec.Command(binary, append(arguments, c.arguments...)...)
	c.supervisor.Env = append(os.Environ(), c.environment...)
	c.supervisor.Stdout, c.supervisor.Stderr = output, output
	c.supervisor.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, c.supervisor.Start())

	var gatewayURLs []string
	waitUntil(t, "every gateway is ready; see "+output.Name(), func() bool {
		gatewayURLs = nil
		for _, gateway := range c.listNodes("gateway") {
			if !isRunning(gateway.PID) || sendRequest(http.MethodGet, gateway.URL+"/readyz", "", "").status != http.StatusOK {
				return false
			}
			gatewayURLs = append(gatewayURLs, gateway.URL)
		}
		return len(gatewayURLs) >= 2
	})
	c.gatewayURLs = gatewayURLs
}

func (c *cluster) stopSupervisor() { c.signalSupervisor(syscall.SIGTERM) }

// signalSupervisor sends signal to the supervisor and waits for its exit.
func (c *cluster) signalSupervisor(signal syscall.Signal) {
	if c.supervisor != nil && c.supervisor.Process != nil {
		_ = c.supervisor.Process.Signal(signal)
		_ = c.supervisor.Wait()
		c.supervisor = nil
	}
}

// listNodes returns the nodes of role in cluster.json, or all nodes if role is empty.
func (c *cluster) listNodes(role string) []clusterNode {
	var file struct{ Nodes []clusterNode }
	contents, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	if err != nil {
		return nil
	}
	if err := json.Unmarshal(contents, &file); err != nil {
		panic(fmt.Sprintf("cluster.json was not replaced atomically: %v: %s", err, contents))
	}
	var nodes []clusterNode
	for _, node := range file.Nodes {
		if role == "" || node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *cluster) listNames(role string) (names []string) {
	for _, node := range c.listNodes(role) {
		names = append(names, node.Name)
	}
	return names
}

// waitForNode returns the named node once it has a running process.
func (c *cluster) waitForNode(t *testing.T, name string) clusterNode {
	var found clusterNode
	waitUntil(t, name+" is running", func() bool {
		for _, node := range c.listNodes("") {
			if node.Name == name {
				found = node
			}
		}
		return isRunning(found.PID)
	})
	return found
}

// signalNodes sends signal to the named nodes, and waits until it has taken effect.
func (c *cluster) signalNodes(t *testing.T, signal syscall.Signal, names ...string) {
	var pids []int
	for _, name := range names {
		pids = append(pids, c.waitForNode(t, name).PID)
	}
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // A node may exit by itself at any time.
	}
	for _, pid := range pids {
		waitUntil(t, fmt.Sprintf("process %d has handled signal %q", pid, signal), func() bool {
			return signal == syscall.SIGCONT || !isRunning(pid) || signal == syscall.SIGSTOP && getProcessState(pid) == "T"
		})
	}
}

// getProcessState returns the state letter of /proc/PID/stat, or "" if the process does not exist.
func getProcessState(pid int) string {
	contents, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return ""
	}
	_, fields, _ := strings.Cut(string(contents), ") ")
	return fields[:min(1, len(fields))]
}

func isRunning(pid int) bool {
	state := getProcessState(pid)
	return state != "" && state != "Z" && state != "X"
}
