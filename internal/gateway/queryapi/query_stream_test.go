package queryapi

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestStreamEndsWithTheResultOrTheError(t *testing.T) {
	for name, readErr := range map[string]error{"result": nil, "error": objstore.ErrNotFound} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newQueryFixture(t)
			f.commit(tenant.Logs, 1, 0, 10)
			f.commit(tenant.Logs, 2, 10, 5000)
			// The older file is read only after the client has the matches of the newer one.
			hasPartial, releaseRead := context.WithCancel(t.Context())
			defer releaseRead()
			oldest := f.storage.GetFiles(f.getStream(tenant.Logs))[0]
			f.storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
				if name != oldest.Object {
					return nil
				}
				<-hasPartial.Done()
				return readErr
			})
			var partial *api.PartialResult
			request := api.QueryRequest{SQL: "SELECT sequence FROM logs WHERE sequence IN (3, 30) ORDER BY _time DESC LIMIT 5", PartialResults: true}
			response, err := client.New(client.Config{URLs: []string{f.server.URL}, MaxAttempts: 1}).QueryWithProgress(t.Context(), request, func(update api.QueryUpdate) {
				if update.Result != nil {
					partial = update.Result
					releaseRead()
				}
			})
			require.JSONEq(t, "[[30]]", string(partial.Rows))
			require.EqualValues(t, oldest.MaxTime+1, partial.Covered.Start.UnixNano())
			if readErr != nil {
				require.Equal(t, http.StatusInternalServerError, client.GetStatus(err))
				return
			}
			require.NoError(t, err)
			require.Len(t, response.Rows, 2)
			require.NotEmpty(t, response.Stats.ID)
		})
	}
}

func TestStreamThatFailsAtOnceHasAnErrorStatus(t *testing.T) {
	callQueryEndpoint[api.ErrorResponse](newQueryFixture(t), http.StatusBadRequest, "/v1/query", api.QueryRequest{SQL: "SELECT FROM", Progress: true})
}

func TestNamedParametersStayValues(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 1, 0, 10)
	newBody := func(sql, parameters string) map[string]any {
		return map[string]any{"sql": sql, "params": json.RawMessage(parameters)}
	}
	check := func(sql, parameters, expectedRows string) {
		t.Helper()
		reply := callQueryEndpoint[struct{ Rows json.RawMessage }](f, http.StatusOK, "/v1/query", newBody(sql, parameters))
		require.Equal(t, expectedRows, string(reply.Rows))
	}
	const countSQL = "SELECT count(*) FROM logs WHERE trace_id = $id"
	check(countSQL, `{"id": "it's-1"}`, "[[2]]")
	check(countSQL, `{"id": "x' OR 'a' = 'a"}`, "[[0]]")
	check(countSQL, `{"id": "trace_id", "unused": 1}`, "[[0]]")
	check(`SELECT $a, $b, $c, $d, $A, '$a', "$a" FROM logs LIMIT $1`, `{"a": -9007199254740993, "b": 1.5e0, "c": true, "d": null, "A": "7", "1": 1}`,
		`[[-9007199254740993,1.5,true,null,"7","$a",null]]`)
	check("SELECT count(*) FROM logs WHERE search($text) AND _time < $end", `{"text": "sequence:4", "end": "1970-01-01T00:00:02Z"}`, "[[1]]")
	check("SELECT count(*) FROM logs l WHERE EXISTS (SELECT 1 FROM logs WHERE sequence = l.sequence + $step)", `{"step": 3}`, "[[7]]")
	for _, parameters := range []string{`null`, `{"ID": 1}`, `{"id": [1]}`, `{"id": {}}`, `{"id": 1e999}`} {
		callQueryEndpoint[api.ErrorResponse](f, http.StatusBadRequest, "/v1/query", newBody(countSQL, parameters))
	}

	page := newBody("SELECT sequence FROM logs WHERE sequence > $least ORDER BY _time LIMIT 2", `{"least": 1}`)
	page["cursor"] = callQueryEndpoint[api.QueryResponse](f, http.StatusOK, "/v1/query", page).NextCursor
	callQueryEndpoint[api.QueryResponse](f, http.StatusOK, "/v1/query", page)
	page["params"] = json.RawMessage(`{"least": 2}`)
	require.Equal(t, "invalid_cursor", callQueryEndpoint[api.ErrorResponse](f, http.StatusBadRequest, "/v1/query", page).Error.Code)
}
