package architecture_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// composedCodePattern matches the codes that are built from the name of a resource, which it captures.
var composedCodePattern = regexp.MustCompile(`^(?:invalid|too_many)_(\w+)$|^(\w+)_(?:not_found|changed)$`)

func TestDocumentedErrorCodesExist(t *testing.T) {
	var source strings.Builder
	require.NoError(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		contents, err := os.ReadFile(path)
		source.Write(contents)
		return err
	}))
	hasLiteral := func(text string) bool { return strings.Contains(source.String(), `"`+text+`"`) }

	codes := regexp.MustCompile("`([a-z_]+)`").FindAllStringSubmatch(readMarkdown(t, "../../docs/errors.md"), -1)
	require.NotEmpty(t, codes)
	for _, match := range codes {
		code := match[1]
		names := composedCodePattern.FindStringSubmatch(code)
		assert.True(t, hasLiteral(code) || names != nil && hasLiteral(names[1]+names[2]), "docs/errors.md lists %s, which the source does not have", code)
	}
}
