// Command nextrelease builds a stand-in for the next release, for tests of a rolling upgrade:
//
//	go run ./test/nextrelease OUTPUT [BUILD FLAG...]
//
// It compiles this tree with the edits below. The result serves one more cluster version. It always sends an additional field in
// its replies. At the new version it also sends calls and writes metastore values that this tree cannot decode.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/release"
)

type replacement struct{ old, new string }

var importRelease = replacement{"import (", `import ("github.com/zorvane/zorvane/internal/platform/release"`}

var editsByPath = map[string][]replacement{
	"internal/platform/release/release.go": {
		{fmt.Sprint("MaxClusterVersion = ", release.MaxClusterVersion), fmt.Sprint("MaxClusterVersion = ", release.MaxClusterVersion+1)},
		{"import (", `import ("sync/atomic"`},
		{"var name string", "var name string; var IsRaised atomic.Bool"}, // A real change would pass the view's version as an argument.
	},
	"internal/metadata/metastore/view_watcher.go": {
		importRelease,
		{"appliedRevision int64) {", "appliedRevision int64) { release.IsRaised.Store(view.ClusterVersion >= release.MaxClusterVersion)"},
	},
	"internal/metadata/metastore/internal/schema/value.go": {
		importRelease,
		{"import (", `import ("github.com/zorvane/zorvane/internal/metadata/clusterview";`},
		{"func EncodeValue(value any) string {", `func EncodeValue(value any) (encoded string) {
			switch value.(type) {
			case clusterview.Node, Session, clusterview.Partition, *clusterview.Partition:
				if release.IsRaised.Load() {
					defer func() { encoded = "\x7f" + encoded }()
				}
			}`},
		{"func DecodeBytes(stored *mvccpb.KeyValue) ([]byte, error) {", `func DecodeBytes(stored *mvccpb.KeyValue) ([]byte, error) {
			if len(stored.Value) > 1 && stored.Value[0] == 0x7f {
				return stored.Value[2:], nil
			}`},
	},
	"internal/platform/rpc/procedure.go": {
		importRelease,
		{"type reply[Response any] struct {", "type reply[Response any] struct { Added string `cbor:\"0,keyasint\"`"},
		{"body, err := encodeMessage(request)", `body, err := encodeMessage(request)
			if release.IsRaised.Load() {
				body = append([]byte{0xff}, body...)
			}`},
		{"request := new(Request)", `request := new(Request)
			if len(body) > 0 && body[0] == 0xff {
				body = body[1:]
			}`},
	},
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage, in the repository's root: go run ./test/nextrelease OUTPUT [BUILD FLAG...]")
	}
	if err := buildBinary(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func buildBinary(outputPath string, flags []string) error {
	directory, err := os.MkdirTemp("", "zorvane-next-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	editedPaths := map[string]string{}
	for path, edits := range editsByPath {
		source, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, edit := range edits {
			if count := bytes.Count(source, []byte(edit.old)); count != 1 {
				return fmt.Errorf("%s contains %q %d times: expected once", path, edit.old, count)
			}
			source = bytes.Replace(source, []byte(edit.old), []byte(edit.new), 1)
		}
		editedPaths[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		if err := os.WriteFile(editedPaths[path], source, 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": editedPaths})
	if err != nil {
		return err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	command := exec.Command("go", slices.Concat(
		[]string{"build", "-overlay", overlayPath, "-ldflags", "-s -w -X github.com/zorvane/zorvane/internal/platform/release.name=next", "-o", outputPath},
		flags, []string{"./cmd/zorvane"})...)
	command.Stderr = os.Stderr
	return command.Run()
}
