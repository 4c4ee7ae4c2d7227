package operations

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// startHAProxy serves deploy/haproxy.cfg, with only its addresses and paths changed, at the listener haproxy/http. It adds a TCP proxy
// with HAProxy's default health check intervals at haproxy/tcp.
func (d *deployment) startHAProxy() {
	path := filepath.Join(d.directory, "haproxy.cfg")
	first, second := d.getAddress("gateway-0/api"), d.getAddress("gateway-1/api")
	config := strings.NewReplacer("/etc/zorvane", d.directory, "0.0.0.0:8420", d.getAddress("haproxy/http"),
		"host1:8420", first, "host2:8420", second, "host3:8420", second, "host4:8420", first).Replace(readFile(d.t, "../../deploy/haproxy.cfg"))
	config += fmt.Sprintf(`
listen tcp from common
    mode tcp
    bind %s
    option httpchk GET /readyz
    default-server check check-ssl ca-file %s
    server host1 %s
    server host2 %s
`, d.getAddress("haproxy/tcp"), certificateFile, first, second)
	require.NoError(d.t, os.Symlink(certificateFile, filepath.Join(d.directory, "api.crt")))
	require.NoError(d.t, os.Symlink(keyFile, filepath.Join(d.directory, "api.key")))
	require.NoError(d.t, os.WriteFile(path, []byte(config), 0o600))
	d.startProcess("haproxy", exec.Command("haproxy", "-db", "-n", "1000", "-f", path))
	for _, listener := range []string{"haproxy/http", "haproxy/tcp"} {
		waitUntil(d.t, listener+" is ready", client.New(client.Config{URLs: []string{d.getURL(listener)}}).CheckReady)
	}
}

func (d *deployment) dialGRPC(listener string) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+d.getAddress(listener), grpc.WithTransportCredentials(credentials.NewTLS(nil)), grpc.WithNoProxy())
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func waitUntilHealthIs(t *testing.T, connection *grpc.ClientConn, expected healthpb.HealthCheckResponse_ServingStatus) {
	t.Helper()
	waitUntil(t, "the gRPC health check answers "+expected.String(), func(ctx context.Context) error {
		if response, err := healthpb.NewHealthClient(connection).Check(ctx, &healthpb.HealthCheckRequest{}); response.GetStatus() != expected {
			return fmt.Errorf("status %v, error %w", response.GetStatus(), err)
		}
		return nil
	})
}

// newSenders returns, by protocol, a function that sends one event and has no retry policy.
func (d *deployment) newSenders(listener, key string) map[string]func() error {
	url := d.getURL(listener) + "/v1/ingest/logs"
	newHTTPSender := func(majorVersion int) func() error {
		transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: 8}
		transport.Protocols.SetHTTP1(majorVersion == 1)
		transport.Protocols.SetHTTP2(majorVersion == 2)
		return func() error {
			request, _ := http.NewRequestWithContext(d.t.Context(), http.MethodPost, url, strings.NewReader(`{"message":"m"}`))
			request.Header.Set("Authorization", "Bearer "+key)
			response, err := transport.RoundTrip(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if response.StatusCode != http.StatusOK || response.ProtoMajor != majorVersion {
				return fmt.Errorf("%s %s: %s", response.Proto, response.Status, body)
			}
			return err
		}
	}
	exporter := collectorpb.NewLogsServiceClient(d.dialGRPC(listener))
	return map[string]func() error{"HTTP/1": newHTTPSender(1), "HTTP/2": newHTTPSender(2), "gRPC": func() error {
		_, err := exporter.Export(metadata.AppendToOutgoingContext(d.t.Context(), "authorization", "Bearer "+key), &collectorpb.ExportLogsServiceRequest{
			ResourceLogs: []*logspb.ResourceLogs{{ScopeLogs: []*logspb.ScopeLogs{{LogRecords: []*logspb.LogRecord{{SeverityText: "INFO"}}}}}},
		})
		return err
	}}
}

func TestGatewayRestartsAreInvisibleBehindHAProxy(t *testing.T) {
	if _, err := exec.LookPath("haproxy"); err != nil {
		t.Skip("haproxy is not on PATH: install the Debian package haproxy")
	}
	t.Parallel()
	d := startDeployment(t, map[string]string{"DRAIN_DELAY": ""})
	d.runCommand("tenant", "create", "balanced")
	key := strings.TrimSpace(d.runCommand("key", "create", "balanced"))
	d.startHAProxy()

	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var acknowledgedCount atomic.Int64
	t.Cleanup(clients.Wait)
	for _, listener := range []string{"haproxy/http", "haproxy/tcp"} {
		for protocol, send := range d.newSenders(listener, key) {
			for range 4 {
				clients.Go(func() {
					for retry.Sleep(ctx, 10*time.Millisecond) && assert.NoError(t, send(), "%s through %s", protocol, listener) {
						acknowledgedCount.Add(1)
					}
				})
			}
		}
	}
	for index, name := range []string{"gateway-0", "gateway-1"} {
		waitUntilServerIs := func(state string) {
			waitUntil(t, "HAProxy shows "+name+" as "+state, func(context.Context) error {
				log := readFile(t, filepath.Join(d.directory, "haproxy.log"))
				for _, backend := range []string{"shared", "tcp"} {
					if line := fmt.Sprintf("%s/host%d is %s", backend, index+1, state); !strings.Contains(log, line) {
						return fmt.Errorf("its log lacks %q", line)
					}
				}
				return nil
			})
		}
		d.stopNode(name)
		waitUntilServerIs("DOWN")
		d.startNode(name)
		waitUntilServerIs("UP")
	}
	stop()
	clients.Wait()
	require.NoError(t, d.admin.Compact(t.Context()))
	response, err := d.admin.WithToken(key).Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(acknowledgedCount.Load()), string(response.Rows[0][0]))
	t.Logf("%d requests", acknowledgedCount.Load())
}

func TestGatewayConnections(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, map[string]string{"API_IDLE_TIMEOUT": "1s"})
	d.runCommand("tenant", "create", "connections")
	key := strings.TrimSpace(d.runCommand("key", "create", "connections"))
	// exchange writes the whole request before it reads, as a proxy may.
	exchange := func(t *testing.T, request string) (http.Response, *bufio.Reader) {
		connection, err := tls.Dial("tcp", d.getAddress("gateway-0/api"), nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = io.WriteString(connection, request)
		require.NoError(t, err)
		for reader := bufio.NewReader(connection); ; {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != http.StatusContinue {
				return *response, reader
			}
		}
	}
	const healthRequest = "GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"

	t.Run("an oversize body after Expect gets 413", func(t *testing.T) {
		body := strings.Repeat(" ", 60<<20)
		for _, path := range []string{"/v1/ingest/logs", "/v1/logs", "/loki/api/v1/push", "/v1/query"} {
			head := "POST " + path + " HTTP/1.1\r\nHost: test\r\nContent-Type: application/json\r\nExpect: 100-continue\r\nAuthorization: Bearer " + key + "\r\n"
			for _, framing := range []string{"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", "Content-Length: %d\r\n\r\n%s"} {
				response, _ := exchange(t, head+fmt.Sprintf(framing, len(body), body))
				require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode, path)
				require.Positive(t, response.ContentLength, "%s: a client that withholds its body must see the end of the reply", path)
			}
		}
	})
	t.Run("an idle connection is closed after --api-idle-timeout", func(t *testing.T) {
		response, reader := exchange(t, healthRequest)
		require.False(t, response.Close)
		_, err := reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	})
	t.Run("node drain fails the gRPC health check and ends connections", func(t *testing.T) {
		connection := d.dialGRPC("gateway-0/api")
		for service, expected := range map[string]codes.Code{collectorpb.LogsService_ServiceDesc.ServiceName: codes.OK, "unknown": codes.NotFound} {
			_, err := healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{Service: service})
			require.Equal(t, expected, status.Code(err), service)
		}
		d.runCommand("node", "drain", "gateway-0")
		waitUntilHealthIs(t, connection, healthpb.HealthCheckResponse_NOT_SERVING)
		response, _ := exchange(t, healthRequest)
		require.True(t, response.Close)
		d.runCommand("node", "undrain", "gateway-0")
		waitUntilHealthIs(t, connection, healthpb.HealthCheckResponse_SERVING)
		response, _ = exchange(t, healthRequest)
		require.False(t, response.Close)
	})
}
