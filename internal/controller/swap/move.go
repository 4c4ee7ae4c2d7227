package swap

import (
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// ErrInputChanged reports that an input of [Builder.MoveEntries] has changed since it was read.
var ErrInputChanged = errors.New("an entry has changed since it was read")

// MoveEntries stages the replacement of inputs by outputs. Both are final entries and manifests, and describe the same files. So
// only the manifests among inputs become garbage. It stages nothing if an earlier attempt has added the outputs.
//
// REQUIRES: inputs are values that the index returned, and outputs is not empty.
func (b *Builder) MoveEntries(inputs, outputs []packmeta.Entry) error {
	if !slices.ContainsFunc(outputs, func(output packmeta.Entry) bool {
		_, exists := b.GetEntry(output.Object)
		return !exists
	}) {
		return nil
	}
	for _, input := range inputs {
		// The index allocates another Pack whenever it changes one.
		current, _ := b.GetEntry(input.Object)
		if current.Pack != input.Pack || !slices.Equal(current.Removed, input.Removed) || !slices.Equal(current.SoftDeleted, input.SoftDeleted) {
			return ErrInputChanged
		}
		if input.HasUncountedUsage(b.countedRevision) { // A manifest has no ingested bytes.
			return ErrInputChanged
		}
		isManifest := input.Tier == packmeta.TierManifest
		b.staged[input.Object] = &stagedEntry{Entry: input, isSealed: !isManifest, isUnsealed: isManifest}
	}
	for _, output := range outputs {
		b.staged[output.Object] = &stagedEntry{Entry: output, isAdded: true, isTrimmed: output.Removed.Count() > 0}
	}
	return nil
}
