package plan

// Rewrites is a set of the optional transformations of a plan. None changes a result, so they are disabled only in tests, and in a plan that is analyzed but not run.
type Rewrites uint8

// The elements of Rewrites.
const (
	// MergeProjections binds a subquery that only filters and computes columns as a part of its consumer.
	MergeProjections Rewrites = 1 << iota
	// GroupDistinctRows turns DISTINCT into GROUP BY.
	GroupDistinctRows
	// MatchWithoutLower turns a pattern match of lower(x) into ILIKE.
	MatchWithoutLower
	// HashJoinKeys turns the equalities of a join into the keys of a hash table.
	HashJoinKeys
	// NarrowTimeRange turns comparisons of _time into Plan.TimeRange, and lets a LIMIT stop the scan.
	NarrowTimeRange
	// PartitionInputs passes each distinct row to an aggregation once, with its count, and lets it read those by partition.
	PartitionInputs
	// AllRewrites has all of them.
	AllRewrites Rewrites = 1<<iota - 1
)

func (c *compilation) isEnabled(rewrite Rewrites) bool {
	return c.request.DisabledRewrites&rewrite == 0
}
