package postgres

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

const testKey = "key"

// echoBackend returns no rows, and a column that is named by each parameter.
type echoBackend struct{}

func (echoBackend) ListTables(context.Context, string) ([]tenant.Table, error) {
	return tenant.BuiltinTables[:], nil
}

func (echoBackend) Authenticate(_ context.Context, key string) (string, error) {
	if key != testKey {
		return "", apierror.New(apierror.Unauthenticated, "invalid_key", "unknown key")
	}
	return "acme", nil
}

func (echoBackend) Query(_ context.Context, _ string, request plan.Request) (*queryresult.Result, func(), error) {
	result := &queryresult.Result{Rows: []byte("[]")}
	for _, parameter := range request.Parameters {
		if parameter == nil {
			parameter = new("NULL")
		}
		result.Columns = append(result.Columns, *parameter)
	}
	return result, func() {}, nil
}

// startServer returns the configuration of a client without TLS.
func startServer(t *testing.T, backend Backend, tlsConfig *tls.Config) *pgconn.Config {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &Server{Backend: backend, TLSConfig: tlsConfig, IdleTimeout: time.Minute}
	var group sync.WaitGroup
	group.Go(func() { server.Serve(t.Context(), listener, 0) })
	t.Cleanup(group.Wait)
	config, err := pgconn.ParseConfig("postgres://user:" + testKey + "@" + listener.Addr().String() + "/?sslmode=disable")
	require.NoError(t, err)
	return config
}

func TestTLSIsMandatoryOnceConfigured(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	config := startServer(t, echoBackend{}, &tls.Config{Certificates: certificateSource.TLS.Certificates})
	_, err := pgconn.ConnectConfig(t.Context(), config)
	require.ErrorContains(t, err, "the connection is not encrypted")

	config.TLSConfig = &tls.Config{RootCAs: certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: config.Host}
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for range 20 { // Each statement interrupts a read of the TLS connection.
		require.NoError(t, connection.ExecParams(t.Context(), "SELECT $1", [][]byte{[]byte("a")}, nil, nil, nil).Read().Err)
	}

	config.Password = "other"
	_, err = pgconn.ConnectConfig(t.Context(), config)
	require.ErrorContains(t, err, "28P01")
}

func TestEmptyBinaryParameterIsNotNull(t *testing.T) {
	connection, err := pgconn.ConnectConfig(t.Context(), startServer(t, echoBackend{}, nil))
	require.NoError(t, err)
	defer connection.Close(t.Context())
	reader := connection.ExecParams(t.Context(), "SELECT $1", [][]byte{{}}, []uint32{pgtype.TextOID}, []int16{pgtype.BinaryFormatCode}, nil)
	require.Len(t, reader.FieldDescriptions(), 1)
	require.Empty(t, reader.FieldDescriptions()[0].Name)
}

func TestBinaryParametersUseBoundedMemory(t *testing.T) {
	connection, err := pgconn.ConnectConfig(t.Context(), startServer(t, echoBackend{}, nil))
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for name, test := range map[string]struct {
		oid   uint32
		data  []byte
		count int
	}{
		"numbers with 131,069 digits":     {pgtype.NumericOID, []byte{0, 1, 0x7f, 0xff, 0, 0, 0, 0, 0, 1}, 1000},
		"array without its 2^24 elements": {pgtype.Int4ArrayOID, []byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 23, 1, 0, 0, 0, 0, 0, 0, 1}, 1},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		result := connection.ExecParams(t.Context(), "SELECT $1",
			slices.Repeat([][]byte{test.data}, test.count), slices.Repeat([]uint32{test.oid}, test.count), []int16{pgtype.BinaryFormatCode}, nil).Read()
		runtime.ReadMemStats(&after)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*maxRetainedBytes), name)
		assert.ErrorAs(t, result.Err, new(*pgconn.PgError), name)
	}
}

// eofRecorder records whether a read has reached the end of the TCP stream.
type eofRecorder struct {
	net.Conn
	hasReachedEOF bool
}

func (r *eofRecorder) Read(buffer []byte) (int, error) {
	byteCount, err := r.Conn.Read(buffer)
	r.hasReachedEOF = r.hasReachedEOF || errors.Is(err, io.EOF)
	return byteCount, err
}

func TestCancelRequestOverTLSEndsWithCloseNotify(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	config := startServer(t, echoBackend{}, &tls.Config{Certificates: certificateSource.TLS.Certificates})
	network, address := pgconn.NetworkAddress(config.Host, config.Port)
	connection, err := new(net.Dialer).DialContext(t.Context(), network, address)
	require.NoError(t, err)
	defer connection.Close()
	sendMessage := func(target net.Conn, message pgproto3.FrontendMessage) {
		frontend := pgproto3.NewFrontend(target, target)
		frontend.Send(message)
		require.NoError(t, frontend.Flush())
	}
	sendMessage(connection, &pgproto3.SSLRequest{})
	_, err = io.ReadFull(connection, make([]byte, 1))
	require.NoError(t, err)

	recorder := &eofRecorder{Conn: connection}
	rootCAs := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	encrypted := tls.Client(recorder, &tls.Config{RootCAs: rootCAs, ServerName: config.Host})
	sendMessage(encrypted, &pgproto3.CancelRequest{ProcessID: 1, SecretKey: []byte("none")})
	_, err = encrypted.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.False(t, recorder.hasReachedEOF, "the TCP stream ended without close_notify")
}

func TestStartupTimeZoneOtherThanUTCIsRefused(t *testing.T) {
	config := startServer(t, echoBackend{}, nil)
	for parameter, isAccepted := range map[[2]string]bool{
		{"TimeZone", "Asia/Tokyo"}: true, {"timezone", "Asia/Tokyo"}: false, {"timezone", "UTC"}: true, {"timezone", "Etc/GMT"}: true,
		{"timezone", ""}: true, {"timezone", "+00:00"}: true, {"timezone", "+00:30"}: false, {"timezone", "GMT+3"}: false,
		{"options", "-c TimeZone=Asia/Tokyo"}: false, {"options", "-ctimezone=UTC+3"}: false, {"options", "-c a=1 --timezone=CET"}: false,
		{"options", `-c timezone=UTC\ +3`}: false, {"options", `-c timezone=UTC\ +0 -c statement_timeout=5`}: true, {"options", "-c timezone='utc'"}: true,
		{"options", "-c log_timezone=CET"}: true, {"application_name", "-c timezone=CET"}: true,
	} {
		config.RuntimeParams = map[string]string{parameter[0]: parameter[1]}
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		if !isAccepted {
			require.ErrorContains(t, err, "the time zone is always UTC", parameter)
			continue
		}
		require.NoError(t, err, parameter)
		assert.Equal(t, "UTC", connection.ParameterStatus("TimeZone"))
		require.NoError(t, connection.Close(t.Context()))
	}
}
