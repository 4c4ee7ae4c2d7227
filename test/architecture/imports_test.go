// Package architecture_test enforces the source layout of docs/architecture.md.
package architecture_test

import (
	"fmt"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	internalDirectory = "../../internal"
	internalPrefix    = "github.com/zorvane/zorvane/internal/"
)

// component lists directories of internal/. A package belongs to the component that lists its nearest directory.
type component []string

// layers is ordered from the lowest. A package may import its own component and the components of lower layers.
var layers = [][]component{
	{{"platform"}},
	{{"tenant", "api"}},
	{{"storage"}, {"queue"}, {"client"}},
	{{"metadata", "metadata/catalog/catalogclient"}},
	{{"ingest", "ingest/dedup/dedupclient", "ingest/writer/writerclient"}, {"query", "query/exec/scan", "query/exec/vector"}, {"compactor/compactorclient"}},
	// The servers of the roles, and the commands. Only cmd/zorvane combines them.
	{
		{"gateway"},
		{"queue/server", "queue/replica", "queue/wal"},
		{"ingest/writer"},
		{"ingest/dedup"},
		{"metadata/metastore/server"},
		{"metadata/catalog"},
		{"controller"},
		{"backup"},
		{"query/coordinator", "query/worker", "query/exec", "query/relation"},
		{"compactor"},
		{"storage/objstore/s3server"},
		{"verify"},
		{"cli"},
		{"tools"},
	},
}

// findComponent returns a nil component if no layer has the package.
func findComponent(packagePath string) (layerIndex int, found component) {
	for directory := packagePath; directory != "."; directory = path.Dir(directory) {
		for layerIndex, layer := range layers {
			for _, candidate := range layer {
				if slices.Contains(candidate, directory) {
					return layerIndex, candidate
				}
			}
		}
	}
	return 0, nil
}

// findRootLayer returns the layer of the top-level directory of packagePath. It bounds the imports of that directory's servers too.
func findRootLayer(packagePath string) int {
	root, _, _ := strings.Cut(packagePath, "/")
	layerIndex, _ := findComponent(root)
	return layerIndex
}

func isTestSupport(packagePath string) bool { return strings.HasSuffix(packagePath, "test") }

func checkImport(importer, imported string) error {
	importerLayer, importerComponent := findComponent(importer)
	importedLayer, importedComponent := findComponent(imported)
	switch {
	case importerComponent == nil || importedComponent == nil:
		return fmt.Errorf("%s imports %s: one of them is in no layer", importer, imported)
	case isTestSupport(imported):
		return fmt.Errorf("%s imports %s, which is only for tests", importer, imported)
	case findRootLayer(imported) > findRootLayer(importer):
		return fmt.Errorf("%s imports %s, whose top-level directory is in a higher layer: move the importer out of its directory", importer, imported)
	case importedLayer >= importerLayer && !slices.Equal(importerComponent, importedComponent):
		return fmt.Errorf("%s (layer %d) imports %s (layer %d): expected its own component or a lower layer", importer, importerLayer, imported, importedLayer)
	}
	return nil
}

// The files are parsed regardless of build tags. Tests and their support packages may combine roles.
func TestImportsPointToLowerLayers(t *testing.T) {
	importCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(internalDirectory), ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") || isTestSupport(path.Dir(filePath)) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(internalDirectory, filePath), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			if imported, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), internalPrefix); isInternal {
				importCount++
				assert.NoError(t, checkImport(path.Dir(filePath), imported), filePath)
			}
		}
		return nil
	}))
	require.NotZero(t, importCount)
}

func TestForbiddenImportsAreRejected(t *testing.T) {
	for importer, imported := range map[string]string{
		"gateway/queryapi":          "query/coordinator",
		"ingest/writer":             "ingest/dedup",
		"controller":                "compactor",
		"query/queryclient":         "query/worker",
		"ingest/protocol":           "query/sql",
		"metadata/catalog":          "ingest/payload",
		"storage/objstore/s3server": "metadata/metastore",
		"platform/rpc":              "tenant",
		"gateway":                   "queue/queuetest",
		"cli":                       "unlisted",
	} {
		assert.Error(t, checkImport(importer, imported), "%s imports %s", importer, imported)
	}
}
