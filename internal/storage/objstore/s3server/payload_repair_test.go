package s3server

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestRepairIsExemptFromThePayloadLimit(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	_, totalBytes, err := config.readDiskSpace()
	require.NoError(t, err)
	sparsePath := filepath.Join(config.Directory, "bucket", objstore.PayloadPrefix, "backlog")
	require.NoError(t, os.MkdirAll(filepath.Dir(sparsePath), 0o700))
	require.NoError(t, os.WriteFile(sparsePath, nil, 0o600))
	require.NoError(t, os.Truncate(sparsePath, totalBytes/payloadSpaceDivisor+1))
	sourceAddress, _ := startServer(t, Config{})
	targetAddress, _ := startServer(t, config)
	target := newBackend(targetAddress, testKeys)
	store := objstore.NewStore([]objstore.Endpoint{{Location: "source", Backend: newBackend(sourceAddress, testKeys)}, {Location: "target", Backend: target}}, 2)

	name, data := objstore.PayloadPrefix+"1", []byte{1}
	require.NoError(t, store.PutCopy(t.Context(), "source", name, data))
	require.ErrorContains(t, target.Put(t.Context(), name, bytes.NewReader(data), 1, crc32c.Checksum(data)), "Payloads take")
	locations, err := store.Repair(t.Context(), objstore.Object{Name: name, Locations: []string{"source"}}, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"source", "target"}, locations)
}
