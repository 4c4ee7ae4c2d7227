package catalogclient

import (
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// Version identifies the state of a catalog's index.
type Version struct {
	// Snapshot is the revision of the last transaction that changed an entry.
	Snapshot int64
	// SwapRevision is the revision of the last swap.
	SwapRevision int64
}

// Role is the role name of catalog nodes.
const Role = "catalog"

// StrictTimeout is how long a listing waits for a linearizable snapshot.
const StrictTimeout = 3500 * time.Millisecond

// Error codes of a listing. All are of class Unavailable.
const (
	CodeSnapshotUnavailable = "snapshot_unavailable"
	CodeSnapshotTooOld      = "snapshot_too_old"
	// CodeManifestUnreadable means that the time range has sealed files which cannot be listed.
	CodeManifestUnreadable = "manifest_unreadable"
	// CodeManifestsLoading means that the catalog needs more time to read the manifests of the time range.
	CodeManifestsLoading = "manifests_loading"
)

// ForceCompaction is the procedure behind [Client.Compact]. The controller serves it.
var ForceCompaction = rpc.Procedure[struct{}, struct{}]("catalog/ForceCompaction")

// Counts describes the size of a catalog's index.
type Counts struct {
	Entries [packmeta.TierCount]int
	// Files includes the sealed ones.
	Files int
	// Quarantined omits the records that are withheld because their API key was revoked.
	Quarantined int
	// DeferredClaims is the part of Quarantined that has [packmeta.ReasonClaimDeferred].
	DeferredClaims int
}
