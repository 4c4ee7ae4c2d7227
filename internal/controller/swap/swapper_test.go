package swap

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// widePacks has an entry of the same segments for every object, and records the encoded size of each swap.
type widePacks struct {
	Entries
	segments     []packmeta.Segment
	swapSizes    []int
	updatedCount int
}

func (*widePacks) GetVersion() catalogclient.Version            { return catalogclient.Version{} }
func (*widePacks) WaitForSnapshot(context.Context, int64) error { return nil }

func (w *widePacks) GetEntry(object string) (packmeta.Entry, bool) {
	return packmeta.Entry{Pack: &packmeta.Pack{Object: object, Segments: w.segments}}, true
}

func (w *widePacks) SwapEntries(_ context.Context, swap *packmeta.Swap) (int64, error) {
	size := 0
	for _, pack := range swap.Update {
		size += len(packmeta.EncodePack(pack))
	}
	w.swapSizes, w.updatedCount = append(w.swapSizes, size), w.updatedCount+len(swap.Update)
	return 1, nil
}

func TestUpdatesOfWidePacksStayWithinTheRequestLimit(t *testing.T) {
	packs := &widePacks{}
	for index := range 1000 {
		packs.segments = append(packs.segments, packmeta.Segment{Tenant: tenant.Ref{ID: fmt.Sprintf("%-63d", index), Incarnation: 1}})
	}
	objects := make([]string, 600)
	for index := range objects {
		objects[index] = packmeta.NewObjectName(int64(1))
	}
	require.NoError(t, CommitEach(t.Context(), NewSwapper(packs, packs, nil), objects, func(builder *Builder, object string) {
		builder.UpdatePack(object, func(pack *packmeta.Pack) { pack.Locations = []string{"replacement"} })
	}))
	require.Equal(t, len(objects), packs.updatedCount)
	for _, size := range packs.swapSizes {
		require.Less(t, size, metaapi.MaxRequestBytes)
	}
}
