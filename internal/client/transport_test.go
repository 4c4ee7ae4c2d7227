package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// With HTTP/2, a ping closes a connection whose upload is slow, and without pings every retry uses a dead connection.
func TestTransportDoesNotNegotiateHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.ProtoMajor) }))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	transport := NewTransport()
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	var majorVersion int
	c := New(Config{URLs: []string{server.URL}, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, c.CallJSON(t.Context(), http.MethodGet, "/v1/identity", nil, &majorVersion))
	require.Equal(t, 1, majorVersion)
}
