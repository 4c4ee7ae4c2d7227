package postgres

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const testKey = "key"

// echoBackend returns no rows, and a column that is named by each parameter.
type echoBackend struct{}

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
