package e2e

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestSavedRulesApplyToEveryLaterEvent(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{"ZORVANE_FLUSH_INTERVAL=200ms"}})
	s := startRuleSession(t, cluster, "acme", nil)

	// The gateway asks for the body once it has admitted the headers.
	reader, writer := io.Pipe()
	isAdmitted, status := make(chan struct{}), make(chan int, 1)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(isAdmitted) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.ingestURL+"/v1/ingest/logs", reader)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + s.key}, "Expect": {"100-continue"}}
	s.requireStored("/v1/ingest/events", "text/plain", "the gateway knows the key", "")
	go func() {
		defer close(status)
		if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
			status <- response.StatusCode
			assert.NoError(t, response.Body.Close())
		}
	}()
	<-isAdmitted
	require.NoError(t, s.PutRules(t.Context(), api.Rule{Action: api.RuleRedact, Pattern: "secret"}))
	_, err = io.WriteString(writer, `{"password":"secret"}`)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.Equal(t, http.StatusOK, <-status)
	require.Equal(t, `[["[redacted]"]]`, s.queryRows("SELECT password FROM logs"))

	paused := cluster.ListNodes("gateway")[1].Name
	cluster.SignalNode(paused, syscall.SIGSTOP)
	request, err = http.NewRequestWithContext(t.Context(), http.MethodPut, cluster.GetGatewayURLs()[0]+"/v1/rules", strings.NewReader(`{"rules":[{"action":"drop","search":"a"}]}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+s.key)
	response, err := http.DefaultClient.Do(request)
	cluster.SignalNode(paused, syscall.SIGCONT)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Regexp(t, "rules_unconfirmed.*"+paused, string(reply))
	require.NoError(t, s.PutRules(t.Context(), api.Rule{Action: api.RuleDrop, Search: "a"}))
}
