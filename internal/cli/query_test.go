package cli

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestQueryRefusesEndlessStatement(t *testing.T) {
	command := QueryCommand{SQL: "-"}
	command.URL, command.Key = []string{"http://127.0.0.1:1"}, "key"
	require.ErrorContains(t, command.Run(t.Context(), Streams{Input: rand.NewChaCha8([32]byte{})}), "exceeds the limit")
}

func TestQueryShowsUpdatesOnlyOnStandardError(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		assert.JSONEq(t, `{"sql": "SELECT 1", "params": {"a": 7, "b": "eu", "c": "7", "d": ""}, "progress": true, "partial_results": true}`, string(body))
		fmt.Fprintln(w, `{"partial": true, "state": "running", "progress": {"rows_done": 1, "rows_total": 4}, "result": {"columns": ["n"], "rows": [["early"]]}}`)
		fmt.Fprintln(w, `{"columns": ["n"], "rows": [["final"]], "stats": {"lag_seconds": 1}}`)
	}))
	defer server.Close()
	command := QueryCommand{SQL: "SELECT 1", Format: "csv", Progress: new(true), Param: map[string]string{"a": "7", "b": "eu", "c": `"7"`, "d": ""}}
	command.URL, command.Key = []string{server.URL}, "key"
	var output, notices strings.Builder
	require.NoError(t, command.Run(t.Context(), Streams{Output: &output, Errors: &notices}))
	require.Equal(t, "n\nfinal\n", output.String())
	require.Regexp(t, `(?s)25% of 4 events.*Partial result.*early`, notices.String())
}
