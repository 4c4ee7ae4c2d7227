package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

func TestPublicListenerUsesTLS(t *testing.T) {
	t.Parallel()
	credentials, err := rpc.NewCredentials(nodetest.Secret)
	require.NoError(t, err)
	c, directory := newTestCluster(t), t.TempDir()
	c.config.TLSCertFile, c.config.TLSKeyFile = filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem")
	require.NoError(t, os.WriteFile(c.config.TLSCertFile, credentials.CertificatePEM, 0o600))
	require.NoError(t, os.WriteFile(c.config.TLSKeyFile, credentials.KeyPEM, 0o600))
	c.startGateways(1)

	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(credentials.AuthorityPEM))
	secure := client.New(client.Config{
		URLs:       []string{strings.Replace(c.gateways[0].url, "http:", "https:", 1)},
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}},
	})
	defer secure.CloseIdleConnections()
	require.NoError(t, secure.CheckReady(t.Context()))
	require.Equal(t, http.StatusBadRequest, client.GetStatus(c.newClient(0, "").CheckReady(t.Context())))
}
