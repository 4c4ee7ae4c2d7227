package tokenindex

import (
	"context"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"
)

// maxParallelReads bounds the reads of one search of one index.
const maxParallelReads = 8

type operator uint8

const (
	operatorAnd operator = iota
	operatorOr
	operatorKey
)

// Condition is a formula over keys that every file with a matching event satisfies. The zero value is always true.
type Condition struct {
	operator operator
	key      Key
	operands []Condition
}

// MatchToken returns the condition that a string or an array has the token with the given hash (see token.AppendHashes).
func MatchToken(hash uint64) Condition { return Condition{operator: operatorKey, key: newKey(hash)} }

// And returns the conjunction of operands. The first should be the most selective, since a search reads no more than it needs.
func And(operands ...Condition) Condition {
	var flattened []Condition
	for _, operand := range operands {
		if operand.operator == operatorAnd {
			flattened = append(flattened, operand.operands...)
		} else {
			flattened = append(flattened, operand)
		}
	}
	return Condition{operands: flattened}
}

// Or returns the disjunction of operands.
func Or(operands ...Condition) Condition {
	if slices.ContainsFunc(operands, Condition.IsAlwaysTrue) {
		return Condition{}
	}
	return Condition{operator: operatorOr, operands: operands}
}

// IsAlwaysTrue reports whether no index can exclude a file for c.
func (c Condition) IsAlwaysTrue() bool { return c.operator == operatorAnd && len(c.operands) == 0 }

// addKeys adds the keys of the first width operands of each conjunction.
func (c Condition) addKeys(keys map[Key]struct{}, width int) {
	operands := c.operands
	switch c.operator {
	case operatorKey:
		keys[c.key] = struct{}{}
	case operatorAnd:
		operands = operands[:min(width, len(operands))]
	case operatorOr:
	}
	for _, operand := range operands {
		operand.addKeys(keys, width)
	}
}

// evaluate returns those of candidates that satisfy c. A key that is not in filesByKey counts as present. Sets have a bit per file.
func (c Condition) evaluate(candidates *big.Int, filesByKey map[Key]*big.Int) *big.Int {
	switch c.operator {
	case operatorKey:
		if files := filesByKey[c.key]; files != nil {
			return new(big.Int).And(candidates, files)
		}
	case operatorAnd:
		for _, operand := range c.operands {
			candidates = operand.evaluate(candidates, filesByKey)
		}
	case operatorOr:
		union := new(big.Int)
		for _, operand := range c.operands {
			union.Or(union, operand.evaluate(candidates, filesByKey))
		}
		return union
	}
	return candidates
}

func newFileSet(files []uint16) *big.Int {
	set := new(big.Int)
	for _, file := range files {
		set.SetBit(set, int(file), 1)
	}
	return set
}

// Search returns those of candidates, which are numbers of the header's files, that may satisfy condition. It overwrites candidates.
// findFiles is [Header.FindFiles], or a cache of it.
//
// One rare token usually decides. So it reads one key of each conjunction first, and more only while many files are left. No round has
// more keys than the reads that probing the files would take.
func (h *Header) Search(ctx context.Context, condition Condition, candidates []uint16, findFiles func(context.Context, Key) ([]uint16, error)) ([]uint16, error) {
	const maxWidth, widthGrowth, fewFileCount = 16, 4, 4
	filesByKey, unread := map[Key]*big.Int{}, newFileSet(h.UnreadFiles)
	for width := 1; width <= maxWidth && (width == 1 || len(candidates) > fewFileCount); width *= widthGrowth {
		keySet := map[Key]struct{}{}
		condition.addKeys(keySet, width)
		var keys []Key
		for key := range keySet {
			if filesByKey[key] == nil {
				keys = append(keys, key)
			}
		}
		if len(keys) > ReadsPerProbe*len(candidates) {
			break
		}
		sets := make([]*big.Int, len(keys))
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(maxParallelReads)
		for index, key := range keys {
			group.Go(func() error {
				files, err := findFiles(groupCtx, key)
				sets[index] = newFileSet(files)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for index, key := range keys {
			filesByKey[key] = sets[index]
		}
		matches := new(big.Int).Or(condition.evaluate(newFileSet(candidates), filesByKey), unread)
		candidates = slices.DeleteFunc(candidates, func(file uint16) bool { return matches.Bit(int(file)) == 0 })
	}
	return candidates, nil
}
