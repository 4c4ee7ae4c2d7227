package directload

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestIndexesOfLinksLeaveEachLinkOfAFileAndTheUnreadOnes(t *testing.T) {
	words, indexes := []string{"alpha", "bravo", "unread"}, make([]*FileIndex, 3)
	for position, word := range words[:2] {
		input, err := EncodeBody(new(segment.Writer), fmt.Appendf(nil, `{"message": "%s"}`, word))
		require.NoError(t, err)
		data, _, err := MergeInputs(t.Context(), []segment.Input{input})
		require.NoError(t, err)
		indexes[position], err = BuildFileIndex(t.Context(), word, data)
		require.NoError(t, err)
	}
	var packs []IndexedPack
	linksByWord := map[string][]tokenindex.FileKey{}
	for number := range filesPerIndex + 100 {
		word, pack := words[number%len(words)], &packmeta.Pack{Object: fmt.Sprint("link-", number), Segments: make([]packmeta.Segment, 1)}
		packs, linksByWord[word] = append(packs, IndexedPack{pack, indexes[number%len(words)]}), append(linksByWord[word], tokenindex.NewFileKey(pack.Object, 0))
	}
	store, _ := objstoretest.NewStore(2)
	stream, read := packmeta.Stream{Tenant: tenant.Ref{ID: "archive", Incarnation: 1}, Table: tenant.Logs}, tokenindex.NewStoreReader(store)
	_, err := StoreIndexes(t.Context(), store, stream, packs)
	require.NoError(t, err)

	listed, err := tokenindex.ListHeaders(t.Context(), store, stream.Tenant, stream.Table)
	require.NoError(t, err)
	require.Len(t, listed, 2)
	for _, word := range []string{"alpha", "bravo", "absent"} {
		var matches []tokenindex.FileKey
		for _, object := range listed {
			header, err := tokenindex.ReadHeader(t.Context(), read, object)
			require.NoError(t, err)
			var numbers []uint16
			for number := range header.Files {
				numbers = append(numbers, uint16(number))
			}
			numbers, err = header.Search(t.Context(), tokenindex.MatchToken(token.AppendHashes(nil, []byte(word))[0]), numbers, func(ctx context.Context, key tokenindex.Key) ([]uint16, error) {
				return header.FindFiles(ctx, read, key)
			})
			require.NoError(t, err)
			for _, number := range numbers {
				matches = append(matches, header.Files[number])
			}
		}
		assert.ElementsMatch(t, slices.Concat(linksByWord[word], linksByWord["unread"]), matches, word)
	}
}
