package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestExistsEqualsDuckDB(t *testing.T) {
	t.Parallel()
	compareWithDuckDB(t, []string{
		"SELECT count(*) FROM spans s WHERE EXISTS (SELECT 1 FROM logs l WHERE l.trace_id = s.trace_id AND l.duration > 490)",
		"SELECT count(*) FROM spans s WHERE NOT EXISTS (SELECT * FROM logs l WHERE l.id < 300 AND s.duration = l.duration LIMIT 1)",
		"SELECT count(*) FROM logs WHERE NOT EXISTS (SELECT 1 FROM logs other WHERE other.id = logs.id + 1000 AND logs.duration > 100)",
		"SELECT id, EXISTS (SELECT 1 FROM logs WHERE duration = s.duration AND id < 200) FROM spans s WHERE id < 50 ORDER BY id",
		"SELECT s.service FROM spans s GROUP BY 1 HAVING EXISTS (SELECT 1 FROM logs l WHERE l.service = s.service AND l.id < 2) ORDER BY 1",
		"SELECT count(*) FROM spans s JOIN logs l USING (id) WHERE EXISTS (SELECT DISTINCT id FROM logs WHERE id < 900 AND trace_id || service = s.trace_id || l.service)",
		"SELECT count(*) FROM (SELECT * FROM spans ORDER BY id LIMIT 99) s WHERE EXISTS (WITH few AS (SELECT * FROM logs ORDER BY id LIMIT 99) SELECT 1 FROM few WHERE few.duration = s.duration)",
		"SELECT count(*) FROM spans s WHERE EXISTS (SELECT 1 FROM logs l WHERE l.id = s.id AND NOT EXISTS (SELECT 1 FROM spans WHERE id = l.duration + 5800))",
		"SELECT count(*) FROM spans s WHERE EXISTS (SELECT 1 FROM logs WHERE s.id < 7) AND NOT EXISTS (SELECT 1 FROM logs WHERE id < 0 AND id = s.id)",
		"SELECT EXISTS (SELECT * FROM logs), EXISTS (SELECT NULL FROM logs WHERE id < 0), EXISTS (SELECT count(*) FROM logs WHERE id < 0), EXISTS (SELECT 1 FROM logs LIMIT 0)",
		"SELECT EXISTS (SELECT 7), (SELECT 7), EXISTS (SELECT id FROM logs WHERE id < 0 UNION SELECT id FROM spans WHERE id = 1)",
	})
}

func TestExistsRefusesOtherCorrelations(t *testing.T) {
	t.Parallel()
	for subquery, message := range map[string]string{
		"SELECT 1 FROM logs l WHERE l.id = s.id AND l.service = s.service": "one equality",
		"SELECT 1 FROM logs l WHERE l._time > s._time":                     "one equality",
		"SELECT 1 FROM logs l WHERE l.id + s.id = 5":                       "one equality",
		"SELECT 1 FROM logs WHERE s.id = 5 OR search('timeout')":           "one equality",
		"SELECT count(*) FROM logs l WHERE l.id = s.id":                    "cannot have aggregates",
		"SELECT 1 FROM logs l WHERE l.id = s.id LIMIT 1 OFFSET 1":          "cannot have aggregates",
		"SELECT 1 FROM logs l JOIN events e ON e.id = s.id":                "cannot refer to the rows",
	} {
		_, err := plan.Compile(plan.Request{SQL: "SELECT count(*) FROM spans s WHERE EXISTS (" + subquery + ")"})
		assert.ErrorContains(t, err, message, subquery)
	}
}
