// Package clients tests the ingest endpoints and the stored files with real third-party clients. It is a module of its own, so that
// the product does not depend on them, and it reaches the product only through the binary, HTTP and the data directory.
package clients

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	adminToken = "admin-token-for-tests"
	// timeout bounds every wait. It is generous because tests also run on two cores.
	timeout = 3 * time.Minute
)

// cluster is a running `zorvane dev`. gateway-0 is never killed.
type cluster struct {
	directory string
}

type clusterNode struct {
	Name, URL     string
	PID           int
	DataDirectory string `json:"data_dir"`
}

// getBinary returns the path in ZORVANE_TEST_BINARY, or else builds this checkout.
func getBinary(t *testing.T) string {
	if path := os.Getenv("ZORVANE_TEST_BINARY"); path != "" {
		binary, err := filepath.Abs(path)
		require.NoError(t, err)
		return binary
	}
	binary := filepath.Join(t.TempDir(), "zorvane")
	build := exec.Command("go", "build", "-o", binary, "./cmd/zorvane")
	build.Dir = "../.."
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func startCluster(t *testing.T, arguments ...string) *cluster {
	c := &cluster{directory: t.TempDir()}
	supervisor := exec.Command(getBinary(t), append([]string{"dev", "--data-dir", c.directory, "--listen", "127.0.0.1:0", "--admin-token", adminToken}, arguments...)...)
	supervisor.Env, supervisor.Stderr = append(os.Environ(), "ZORVANE_FLUSH_INTERVAL=500ms"), t.Output()
	messages, err := supervisor.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, supervisor.Start())
	t.Cleanup(func() {
		_ = supervisor.Process.Signal(syscall.SIGTERM)
		_ = supervisor.Wait()
	})
	defer time.AfterFunc(timeout, func() { _ = supervisor.Process.Kill() }).Stop()
	_, err = bufio.NewReader(messages).ReadString('\n')
	require.NoError(t, err, "the cluster did not become ready")
	return c
}

// reserveAddress returns a free address below the ephemeral ports, which outgoing connections could take. Like `zorvane dev`, it
// holds the UDP port of the same number, so that no other test selects it.
func reserveAddress(t *testing.T) string {
	for {
		address := fmt.Sprint("127.0.0.1:", 12000+rand.IntN(20000))
		if reservation, err := net.ListenPacket("udp", address); err == nil {
			t.Cleanup(func() { _ = reservation.Close() })
			if listener, err := net.Listen("tcp", address); err == nil {
				require.NoError(t, listener.Close())
				return address
			}
		}
	}
}

func (c *cluster) getNode(t *testing.T, name string) clusterNode {
	contents, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	require.NoError(t, err)
	var manifest struct{ Nodes []clusterNode }
	require.NoError(t, json.Unmarshal(contents, &manifest))
	return manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(n clusterNode) bool { return n.Name == name })]
}

// callAPI retries a 503, and requires success.
func (c *cluster) callAPI(t *testing.T, token, method, path string, request, response any) {
	t.Helper()
	body, err := json.Marshal(request)
	require.NoError(t, err)
	for deadline := time.Now().Add(timeout); ; time.Sleep(time.Second) {
		httpRequest, err := http.NewRequestWithContext(t.Context(), method, c.getNode(t, "gateway-0").URL+path, bytes.NewReader(body))
		require.NoError(t, err)
		httpRequest.Header.Set("Authorization", "Bearer "+token)
		reply, err := http.DefaultClient.Do(httpRequest)
		require.NoError(t, err)
		contents, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		if reply.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			require.Less(t, reply.StatusCode, 300, "%s", contents)
			require.NoError(t, json.Unmarshal(contents, &response))
			return
		}
	}
}

type object = map[string]any

// createTenant returns a key with both scopes.
func (c *cluster) createTenant(t *testing.T, id string, limits object) string {
	c.callAPI(t, adminToken, http.MethodPut, "/admin/v1/tenants/"+id, object{"limits": limits}, nil)
	var created struct{ Key string }
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/tenants/"+id+"/keys", object{"scopes": []string{"ingest", "query"}}, &created)
	return created.Key
}

// queryRows returns the rows of the result as JSON.
func (c *cluster) queryRows(t *testing.T, key, sql string) string {
	var result struct{ Rows json.RawMessage }
	c.callAPI(t, key, http.MethodPost, "/v1/query", object{"sql": sql}, &result)
	return string(result.Rows)
}

// waitForResult returns once sql returns expected, or after the timeout.
func (c *cluster) waitForResult(t *testing.T, key, sql, expected string) {
	for deadline := time.Now().Add(timeout); c.queryRows(t, key, sql) != expected && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
	}
}

// waitForRows waits until sql returns expected. It checks again after the client's last retry has been committed, so that a
// duplicate cannot appear later.
func (c *cluster) waitForRows(t *testing.T, proxy *faultProxy, key, sql, expected string) {
	t.Helper()
	c.waitForResult(t, key, sql, expected)
	proxy.waitForRetries(t)
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/compact", object{}, nil)
	require.Equal(t, expected, c.queryRows(t, key, sql), sql)
}

func (c *cluster) countThrottles(t *testing.T, key string) int {
	var status struct {
		Usage struct{ Throttles map[string]int }
	}
	c.callAPI(t, key, http.MethodGet, "/v1/usage", nil, &status)
	return status.Usage.Throttles["event_rate_exceeded"]
}
