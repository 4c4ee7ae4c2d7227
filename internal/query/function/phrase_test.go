package function

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

func TestTokenSetsHideNoMatch(t *testing.T) {
	pieces := strings.Split("a|B|n|i|7|12|ab12|beef|-12aB-4000-beef-|10.0.0.1|．|cafe-|00-|1.| | |-|.|:|\"|=|\\|\\n|%20|%|#012|\x1b[31m|\\u001b[m|\x1b|\\u00e9|é|e\u0301|\u0301|\u0338|ß|İ|失|败|ｱ|ﾞ|Ａ|\u212a|\u00ad|™|\n", "|")
	random := rand.New(rand.NewPCG(3, 4))
	var collector token.Collector
	matchCount := 0
	for range 20_000 {
		parts := make([]string, 1+random.IntN(12))
		for index := range parts {
			parts[index] = pieces[random.IntN(len(pieces))]
		}
		start := random.IntN(len(parts))
		text, part := strings.Join(parts, ""), strings.Join(parts[start:start+1+random.IntN(len(parts)-start)], "")
		subject, addText := value.NewString(text), collector.AddString
		if random.IntN(3) == 0 {
			subject, addText = value.Value{Kind: value.Array, Text: "[" + string(value.AppendJSONString(nil, text)) + "]"}, collector.AddArray
		}
		var hashes []uint64
		collector.ClearCache()
		addText([]byte(subject.Text))
		collector.EmitHashes(func(emitted ...uint64) { hashes = append(hashes, emitted...) })
		for _, call := range [][]string{
			{"has_token", part}, {"contains", part}, {"ilike", "%" + part + "%"}, {"=", text}, {SearchValue, TermWords, part},
			{SearchValue, TermValuePattern, "*" + part + "*"}, {SearchValue, TermExact, text}, {SearchNested, TermValue, part, "a", "a:" + part},
		} {
			constants, arguments := []*value.Value{nil}, []value.Value{subject}
			for _, argument := range call[1:] {
				constants, arguments = append(constants, new(value.NewString(argument))), append(arguments, value.NewString(argument))
			}
			kernel, err := Find(call[0]).NewKernel(constants)
			require.NoError(t, err)
			if kernel.Evaluate(new(Meter), arguments).IsTrue() {
				matchCount++
				require.True(t, kernel.Constraint.TokenSets == nil || slices.ContainsFunc(kernel.Constraint.TokenSets, func(set []uint64) bool {
					return !slices.ContainsFunc(set, func(hash uint64) bool { return !slices.Contains(hashes, hash) })
				}), "%+q in %+q", call, subject.Text)
			}
		}
	}
	require.Greater(t, matchCount, 50_000)
}
