package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestSearchDeletionAndDropRuleAgree(t *testing.T) {
	t.Parallel()
	const source, keptRows = "email:ann@example.com OR level:debug", "[[2] [3] [5] [6]]"
	const body = `{"id":1,"email":"ann@example.com"} {"id":2,"email":"jo.ann@example.com"} {"id":3,"email":"ann@example.com.au"}
		{"id":4,"message":"level=debug msg=a"} {"id":5,"message":"level=error msg=\"bad level:debug\""} {"id":6,"message":"ERROR failed with level=debug"}`
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{"ZORVANE_FLUSH_INTERVAL=200ms"}})
	s := startRuleSession(t, cluster, "acme", nil)
	s.requireStored("/v1/ingest/logs", "application/json", body, "")
	require.Equal(t, "[[1] [4]]", s.queryRows("SELECT id FROM logs WHERE search('"+source+"') ORDER BY id"))

	deletion, err := s.DeleteEvents(t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Search: source}})
	require.NoError(t, err)
	require.EqualValues(t, 2, deletion.Matched)
	require.Equal(t, keptRows, s.queryRows("SELECT id FROM logs ORDER BY id"))
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	require.Equal(t, keptRows, s.queryRows("SELECT id FROM logs ORDER BY id"))

	// The redact rule would change the events that the drop rule keeps if it had the earlier meaning.
	list := []api.Rule{{Action: api.RuleDrop, Search: source}, {Action: api.RuleRedact, Search: source, Field: "id", Pattern: `\d`}}
	s.putRules(list...)
	s.requireStored("/v1/ingest/spans", "application/json", body, "2")
	require.Equal(t, keptRows, s.queryRows("SELECT id FROM spans ORDER BY id"))
	saved, err := s.GetRules(t.Context())
	require.NoError(t, err)
	require.Equal(t, list, saved.Rules[:len(list)])
}
