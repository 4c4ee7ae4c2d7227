package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/loki"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestFieldSelectsTheCopiesThatADecoderRenamed(t *testing.T) {
	var list []api.Rule
	for _, field := range []string{"user", "name", "message", "id"} {
		list = append(list, api.Rule{Action: api.RuleRedact, Field: field, Pattern: "secret|42", Replacement: new("x")})
	}
	redactFields := func(result *protocol.Result, err error) map[string]any {
		require.NoError(t, err)
		defer result.Release()
		return applyRules(t, compileRules(t, list...), Input{Events: result.Batch, RenamePrefixes: result.RenamePrefixes})[0].Fields
	}
	formatAttribute := func(name string) string { return fmt.Sprintf(`{"key":%q,"value":{"stringValue":"secret"}}`, name) }
	shared, longName := formatAttribute("user.email")+`,{"key":"user.id","value":{"intValue":42}}`, "user."+strings.Repeat("n", batch.MaxNameBytes)
	require.Equal(t, map[string]any{
		"user.email": "x", "scope.user.email": "x", "resource.user.email": "x", "user.id": "x", "scope.user.id": "x", "resource.user.id": "x",
		"message": "x", "attributes.message": "x", "name": "x", "scope.name": "secret", "resource.id": "secret", "attributes._overflow": `{"` + longName + `":"x"}`,
	}, redactFields(otlp.DecodeLogsJSON(fmt.Appendf(nil,
		`{"resourceLogs":[{"resource":{"attributes":[%s,%s]},"scopeLogs":[{"scope":{"name":"secret","attributes":[%[1]s]},"logRecords":[{"body":{"stringValue":"secret"},"attributes":[%[1]s,%[3]s,%s,%s]}]}]}]}`,
		shared, formatAttribute("resource.id"), formatAttribute("message"), formatAttribute("name"), formatAttribute(longName)), protocol.Options{})))
	require.Equal(t, map[string]any{"message": "a", "labels.message": "x", "user": "x", "metadata.user": "x"}, redactFields(loki.DecodeJSON(
		[]byte(`{"streams":[{"stream":{"user":"secret","message":"secret"},"values":[["1800000000000000000","a",{"user":"secret"}]]}]}`), protocol.Options{})))
	requireResult(t, `{"user":"secret","metadata":{"user":"secret"}}`, `{"user":"x","metadata":{"user":"secret"}}`, list...)
}

func TestFieldInAPathSyntaxIsRefusedButASavedOneCompiles(t *testing.T) {
	newList := func(field string) api.RuleList {
		return api.RuleList{Rules: []api.Rule{{Action: api.RuleRedact, Field: field, Pattern: "a"}}}
	}
	for _, field := range []string{
		"*.password", "users[*].password", "users[].password", "users[0].password", `headers["x-key"]`, "$.password", ".password", "a..b", "user.", " a", "a|b",
		strings.Repeat("a", batch.MaxNameBytes+1),
	} {
		require.ErrorContains(t, Validate(newList(field), search.Version2), "rules[0]: field ", field)
		_, err := Compile(Definition{RuleList: newList(field)}, search.Version2)
		require.NoError(t, err, field)
	}
	for _, field := range []string{"", "users.password", "user[password]", "$oid", "Card Number", "logging.googleapis.com/trace"} {
		require.NoError(t, Validate(newList(field), search.Version2), field)
	}
}
