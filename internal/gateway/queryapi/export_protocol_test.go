package queryapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

// postOverHTTP10 returns the status and the body of the reply to an HTTP/1.0 request.
func (f *queryFixture) postOverHTTP10(path, body string) (status int, reply string) {
	connection, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", f.server.Listener.Addr().String())
	require.NoError(f.t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	require.NoError(f.t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

func TestExportOverHTTP10NeedsAnOptIn(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, 5)
	status, reply := f.postOverHTTP10("/v1/export", `{}`)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, reply, "allow_http_1_0")

	status, reply = f.postOverHTTP10("/v1/export", `{"allow_http_1_0": true}`)
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, 5, strings.Count(reply, "}\n"))
}
