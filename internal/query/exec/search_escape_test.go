package exec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestSearchFindsALetterThatAnArraySpellsAsAnEscape(t *testing.T) {
	t.Parallel()
	for _, array := range []string{`["a",{"key":"value"}]`, `["\u003c",{"key":"\u0076alue"}]`, `["a",{"\u006Bey":"valu\u0065"}]`} {
		for _, rowCount := range []int{1, 5000} {
			written := writeFile(t, generateEvents(rowCount, func(index int) fields {
				if index == rowCount/2 {
					return fields{"tags": batch.Array(array)}
				}
				return fields{"tags": batch.Array(fmt.Sprintf(`["\u0066iller%d%s"]`, index, strings.Repeat(" padding", 30)))}
			}))
			for _, file := range []*testFile{written, mergeFiles(t, written)} {
				for _, search := range []string{"value", "val*", "key:value", "tags:value", "tags.key:value"} {
					assert.Equal(t, "[[1]]", queryRows(t, "SELECT count(*) FROM logs WHERE search('"+search+"')", file), "%s in %s, among %d rows", search, array, rowCount)
				}
			}
		}
	}
}
