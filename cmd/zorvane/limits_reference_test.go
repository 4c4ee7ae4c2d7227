//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

const limitsPreamble = `# Tenant limits

A tenant's limits apply to the whole cluster, and a change takes effect within 5 s. The value ` + "`default`" + ` resets one.

    zorvane tenant update acme retention=7d query_concurrency=64

` + "`go test ./cmd/zorvane -update`" + ` generates this page.

| limit | default | meaning |
|---|---|---|
`

// In sharesSection, @ stands for a backtick.
const sharesSection = `
## Shares

Some resources have one budget for the whole cluster, of which each tenant gets a share. A quarter of the budget is reserved, in equal parts for all tenants. Beyond its part, a tenant may
hold four times what is free of the rest, multiplied by its @weight@ if that is above 1. So a tenant that is alone gets at least 60%, and busy tenants converge on equal shares.

| resource | budget | above the tenant's share |
|---|---|---|
| [Claims](../internal/ingest/dedup/README.md#shares-of-claims) of requests and events | @--max-claims-bytes@ | 429, or events are stored without their content keys |
| Stored dashboards, alerts and their states. Each counts 1 KiB more than its size | A quarter of the metastore's @--max-size-bytes@, in addition to it | 400 @space_share_exceeded@. Deleting one always succeeds |
| Saves of those, for two or three times @--history-retention@ | An eighth, likewise | 429 @write_share_exceeded@ |
`

// readLimitComments returns the doc comment of each field of tenant.Limits, by the field's name.
func readLimitComments(t *testing.T) map[string]string {
	file, err := parser.ParseFile(token.NewFileSet(), "../../internal/tenant/limits.go", nil, parser.ParseComments|parser.SkipObjectResolution)
	require.NoError(t, err)
	comments := map[string]string{}
	for node := range ast.Preorder(file) {
		if field, ok := node.(*ast.Field); ok && field.Doc != nil {
			comments[field.Names[0].Name] = strings.Join(strings.Fields(field.Doc.Text()), " ")
		}
	}
	return comments
}

func TestLimitsReferenceIsCurrent(t *testing.T) {
	comments, defaults, page := readLimitComments(t), reflect.ValueOf(tenant.DefaultLimits()), limitsPreamble
	for field, value := range defaults.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		encoded, err := json.Marshal(value.Interface())
		require.NoError(t, err)
		defaultValue := "`" + strings.Trim(string(encoded), `"`) + "`"
		if value.IsZero() && value.Kind() != reflect.Bool {
			defaultValue = "none"
		}
		meaning, hasName := strings.CutPrefix(comments[field.Name], field.Name+" ")
		require.True(t, hasName, "the doc comment of tenant.Limits.%s must start with its name", field.Name)
		meaning = strings.TrimPrefix(meaning, "is ")
		page += fmt.Sprintf("| `%s` | %s | %s%s |\n", name, defaultValue, strings.ToUpper(meaning[:1]), meaning[1:])
	}
	requireCurrentPage(t, "limits.md", page+strings.ReplaceAll(sharesSection, "@", "`"))
}
