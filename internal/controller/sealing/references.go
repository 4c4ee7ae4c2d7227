package sealing

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/controller/maintenance"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// maxRelocationAttempts bounds the attempts on entries that other tasks seal and unseal meanwhile.
const maxRelocationAttempts = 4

// References is the [maintenance.References] of the entries in the metastore and in manifests.
type References struct {
	Loader   *manifest.ObjectLoader
	Rewriter *Rewriter
}

// LoadReferences implements [maintenance.References].
func (r References) LoadReferences(ctx context.Context) (maintenance.ReferenceSet, error) {
	return r.Loader.LoadObjects(ctx)
}

// UpdateLocations implements [maintenance.References]. It rewrites the manifests of the sealed objects.
func (r References) UpdateLocations(ctx context.Context, relocations []maintenance.Relocation) error {
	for attempt := 0; len(relocations) > 0; attempt++ {
		objects, err := r.Loader.LoadObjects(ctx)
		if err != nil {
			return err
		}
		relocations = slices.DeleteFunc(slices.Clone(relocations), func(relocation maintenance.Relocation) bool {
			entry, exists := objects.GetEntry(relocation.Object)
			return !exists || slices.Equal(entry.Locations, relocation.Locations)
		})
		if len(relocations) > 0 && attempt == maxRelocationAttempts {
			return fmt.Errorf("update the locations of %d objects, such as %s: %w", len(relocations), relocations[0].Object, swap.ErrInputChanged)
		}
		if err := r.applyRelocations(ctx, objects, relocations); err != nil {
			return err
		}
	}
	return nil
}

func (r References) applyRelocations(ctx context.Context, objects *manifest.ObjectSet, relocations []maintenance.Relocation) error {
	if err := swap.CommitEach(ctx, r.Rewriter.Swapper, relocations, func(builder *swap.Builder, relocation maintenance.Relocation) {
		builder.UpdatePack(relocation.Object, func(pack *packmeta.Pack) { pack.Locations = relocation.Locations })
	}); err != nil {
		return err
	}
	manifests, locations := map[string]packmeta.Entry{}, map[string][]string{}
	for _, relocation := range relocations {
		if input, isSealed := objects.FindManifest(relocation.Object); isSealed {
			manifests[input.Object], locations[relocation.Object] = input, relocation.Locations
		}
	}
	return RewriteEach(ctx, slices.Collect(maps.Values(manifests)), func(input packmeta.Entry) error {
		_, err := r.Rewriter.Rewrite(ctx, []packmeta.Entry{input}, func(entry packmeta.Entry) Placement { return Placement{Locations: locations[entry.Object]} })
		return err
	})
}
