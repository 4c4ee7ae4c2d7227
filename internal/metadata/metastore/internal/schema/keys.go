// Package schema has the metastore's value encoding, and the keys and values that more than one of its packages uses.
// It builds etcd operations, but sends none. docs/formats/metadata.md lists all keys.
package schema

import (
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// The keys outside the file entries.
const (
	RootPrefix = "zorvane/"

	// ConfigPrefix is the range that every View mirrors. Nothing under it may change at the rate of commits.
	ConfigPrefix     = RootPrefix + "config/"
	TenantPrefix     = ConfigPrefix + "tenants/"
	APIKeyPrefix     = ConfigPrefix + "keys/"
	NodePrefix       = ConfigPrefix + "nodes/"
	SessionPrefix    = ConfigPrefix + "sessions/"
	PartitionPrefix  = ConfigPrefix + "partitions/"
	NextPartitionKey = ConfigPrefix + "next-partition"
	FullKey          = ConfigPrefix + "full"
	GCSuspendedKey   = ConfigPrefix + "gc-suspended"
	HaltedKey        = ConfigPrefix + "halted"
	RestoreKey       = ConfigPrefix + "restore"
	LossesKey        = ConfigPrefix + "losses"

	OwnerEpochPrefix       = RootPrefix + "epochs/"
	PositionPrefix         = RootPrefix + "positions/"
	LogGenerationPrefix    = RootPrefix + "generations/"
	UploadLeasePrefix      = RootPrefix + "uploads/"
	UploadFencePrefix      = RootPrefix + "upload-fences/"
	DashboardPrefix        = RootPrefix + "dashboards/"
	DocumentPrefix         = RootPrefix + "documents/"
	AuditPrefix            = RootPrefix + "audit/"
	RecordPrefix           = RootPrefix + "records/"
	BackupPrefix           = RootPrefix + "backups/"
	ChangeLogKey           = RootPrefix + "change-log"
	RestoreEndsKey         = RootPrefix + "restore-ends"
	RestoreDeferredEndsKey = RootPrefix + "restore-deferred-ends"
	// DeletionMarkerKey is written by every deletion. See etcdclient.Client.UpdateKeys.
	DeletionMarkerKey = RootPrefix + "deletions"
	// CriticalChangeKey is written by each deletion of a tenant and raise of a retention. A restore that undoes one can lose events.
	CriticalChangeKey = RootPrefix + "critical-change"
	// FirstKeyPrefix has the incarnation of each tenant for which an API key was created. A revocation does not delete it.
	FirstKeyPrefix = RootPrefix + "first-keys/"
	// KeyCreationPrefix has a marker for each three first digits of a hash, which every creation of such an API key compares and
	// writes. With fewer markers, most of the creations that one flush of the change log releases would conflict.
	KeyCreationPrefix = RootPrefix + "key-creations/"
	// KeyTombstonePrefix has the most recently revoked keys of each tenant.
	KeyTombstonePrefix = RootPrefix + "revoked-keys/"
)

// The keys of the file entries.
const (
	// EntryPrefix covers everything that a catalog watches. A pack's key is EntryPrefix + its object name.
	EntryPrefix = "zorvane/entries/"
	// EntryHeadKey is written by every transaction that changes an entry, so its modification revision is the current
	// snapshot. A watch on EntryPrefix always reaches that revision, whatever happens to other keys.
	EntryHeadKey = EntryPrefix + "head"
	// EntrySwapKey is compared and written by every swap.
	EntrySwapKey = EntryPrefix + "swap"
	// ReturnSwapValue is the value of EntrySwapKey after a swap with [packmeta.Swap.RestoresSoftDeletedRows].
	ReturnSwapValue = "returns-held"
	// ErasureSwapValue is its value after any other with [packmeta.Swap.ErasesRows]. It is empty after the rest.
	ErasureSwapValue = "erases"
	// RemovedKeySuffix follows a pack's key to form the key of its removed items. They are a key of their own so that
	// a swap writes a few bytes per input, not the input's whole segment list.
	RemovedKeySuffix = "/removed"
	// GarbagePrefix + the swap's base revision in hexadecimal is the key of a GarbageRecord.
	GarbagePrefix = "zorvane/garbage/"
)

// FormatGarbageKey returns the key of the garbage record of the swap with baseRevision.
func FormatGarbageKey(baseRevision int64) string {
	return fmt.Sprintf("%s%016x", GarbagePrefix, baseRevision)
}

// FormatPartitionKey pads the ID, so that keys sort by ID.
func FormatPartitionKey(prefix string, id uint32) string {
	return fmt.Sprintf("%s%010d", prefix, id)
}

// ParsePartitionKey is the inverse of FormatPartitionKey.
func ParsePartitionKey(prefix string, stored *mvccpb.KeyValue) (uint32, error) {
	id, err := strconv.ParseUint(string(stored.Key[len(prefix):]), 10, 32)
	if err != nil {
		return 0, NewDecodeError(stored, err)
	}
	return uint32(id), nil
}
