package exec_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Long runs of one key take other loops than the short inputs of the differential tests.
func TestAggregatesOverRunsOfKeys(t *testing.T) {
	t.Parallel()
	const keyCount = 12
	type totals struct {
		rowCount, positiveCount, floatCount, quarterSum int
		intSum                                          big.Int
	}
	for seed := range uint64(8) {
		random, key, remainingCount := rand.New(rand.NewPCG(seed, 0)), 0, 0
		var expected [keyCount]totals
		events := generateEvents(20_000, func(int) fields {
			if remainingCount--; remainingCount <= 0 {
				key, remainingCount = random.IntN(keyCount), 1+random.IntN(1<<random.IntN(10))
			}
			row, total := fields{"key": fmt.Sprintf("k%02d", key)}, &expected[key]
			if total.rowCount++; random.IntN(4) > 0 {
				number := []int64{math.MinInt64, math.MaxInt64, -1, random.Int64() - 1<<62}[random.IntN(4)]
				if row["i"] = number; number > 0 {
					total.positiveCount++
				}
				total.intSum.Add(&total.intSum, big.NewInt(number))
			}
			if random.IntN(3) == 0 {
				quarterCount := random.IntN(1000)
				row["f"], total.floatCount, total.quarterSum = float64(quarterCount)/4, total.floatCount+1, total.quarterSum+quarterCount
			}
			return row
		})
		var rows []string
		for key := range expected {
			total := &expected[key]
			rows = append(rows, fmt.Sprintf("[%d,%[1]d,%d,%d,%d,%s]", total.rowCount, total.positiveCount, total.floatCount, total.quarterSum, &total.intSum))
		}
		const sql = `SELECT count(*), count(*) FILTER (WHERE absent > 1 OR absent IS NULL), count(*) FILTER (WHERE i > 0), count(f), (4 * sum(f))::BIGINT, sum(i)
			FROM logs GROUP BY key ORDER BY key`
		file := writeFile(t, events)
		for _, file := range []*testFile{file, mergeFiles(t, file)} {
			require.Equal(t, "["+strings.Join(rows, ",")+"]", queryRows(t, sql, file), "seed %d", seed)
		}
	}
}

func TestConnectivesOfConstantAndSharedOperands(t *testing.T) {
	t.Parallel()
	// A state is 0 for false, 1 for NULL and 2 for true, so AND is the minimum and OR the maximum.
	type operand struct {
		sql      string
		getState func(row fields) int
	}
	compare := func(name string, bound int) operand {
		return operand{fmt.Sprintf("%s > %d", name, bound), func(row fields) int {
			if number, isPresent := row[name].(int); !isPresent {
				return 1
			} else if number > bound {
				return 2
			}
			return 0
		}}
	}
	leaves := []operand{compare("few", 1), compare("few", 3), compare("other", 2), compare("many", 1<<20), compare("many", 1<<28), compare("absent", 0), compare("dense", -1), compare("dense", 9)}
	random := rand.New(rand.NewPCG(1, 0))
	events := generateEvents(2000, func(int) fields {
		row := fields{"few": random.IntN(6), "other": random.IntN(6), "many": random.IntN(1 << random.IntN(31)), "dense": random.IntN(3)}
		delete(row, []string{"few", "other", "many", ""}[random.IntN(4)])
		return row
	})
	file := mergeFiles(t, writeFile(t, events))
	var drawOperand func(depth int) operand
	drawOperand = func(depth int) operand {
		if depth == 0 {
			return leaves[random.IntN(len(leaves))]
		}
		result, isConjunction := drawOperand(random.IntN(depth)), random.IntN(2) == 0
		for range 1 + random.IntN(4) {
			left, right := result, drawOperand(random.IntN(depth))
			result = operand{left.sql + " OR " + right.sql, func(row fields) int { return max(left.getState(row), right.getState(row)) }}
			if isConjunction {
				result = operand{left.sql + " AND " + right.sql, func(row fields) int { return min(left.getState(row), right.getState(row)) }}
			}
		}
		return operand{"(" + result.sql + ")", result.getState}
	}
	for range 300 {
		condition, counts := drawOperand(3), [3]int{}
		for _, event := range events {
			counts[condition.getState(event.Fields)]++
		}
		sql := fmt.Sprintf("SELECT count(*) FILTER (WHERE NOT %s), count(*) FILTER (WHERE %[1]s IS NULL), count(*) FILTER (WHERE %[1]s) FROM logs", condition.sql)
		require.Equal(t, fmt.Sprintf("[[%d,%d,%d]]", counts[0], counts[1], counts[2]), queryRows(t, sql, file), sql)
	}
}
