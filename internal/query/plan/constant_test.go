package plan_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestCostlyConstantsAreRefusedInBoundedMemory(t *testing.T) {
	for _, predicate := range []string{
		"message IN (c" + strings.Repeat(", c", 9) + ")",
		strings.Repeat("contains(message, c) OR ", 10) + "false",
		strings.Repeat("md5(c) = message OR ", 10) + "false",
		"has_token(message, c)",
		"message LIKE repeat('%', 1000000)",
		`regexp_matches(message, repeat('\pL', 3300))`,
		`regexp_matches(message, '(?i)' || repeat('[B-\x{1E942}]', 100))`,
		strings.Repeat(`message ~ '\pL{900}' OR `, 20) + "false",
		strings.Repeat(`regexp_matches(message, repeat('\pL', 200)) OR `, 20) + "false",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := plan.Compile(plan.Request{SQL: "SELECT repeat('a ', 1500000) AS c FROM logs WHERE " + predicate})
		runtime.ReadMemStats(&after)
		assert.True(t, apierror.HasCode(err, "invalid_sql"), "%.60s: %v", predicate, err)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), "%.60s", predicate)
	}
	compilePlan(t, plan.Request{SQL: `SELECT message ~ '(?i)[\pL\pN_]{1,255}@[а-я一-龥]+' FROM logs`})
}

func TestVersion1FiltersAreNotProbedForEmbeddedUUID(t *testing.T) {
	const uuid = "1e2feb89-414c-443c-9027-c4d1c386bbc4"
	for predicate, expected := range map[string]bool{"= 'req_" + uuid + "'": false, "IN ('a', '" + strings.ToUpper(uuid) + "_thumbnail')": false, "= 'req_7'": true, "= '" + uuid + "'": true} {
		p := compilePlan(t, plan.Request{SQL: "SELECT 1 FROM logs WHERE id " + predicate})
		assert.Equal(t, expected, p.Filter[0].Kernel.Constraint.HasVersion1Tokens, predicate)
	}
}
