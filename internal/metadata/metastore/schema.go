package metastore

import (
	"encoding/json"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// The key space, documented in docs/formats/metadata.md. File entries have prefixes of their own.
const (
	rootPrefix = "zorvane/"

	// configPrefix is the range that every View mirrors. Nothing under it may change at the rate of commits.
	configPrefix     = rootPrefix + "config/"
	tenantPrefix     = configPrefix + "tenants/"
	apiKeyPrefix     = configPrefix + "keys/"
	nodePrefix       = configPrefix + "nodes/"
	sessionPrefix    = configPrefix + "sessions/"
	partitionPrefix  = configPrefix + "partitions/"
	nextPartitionKey = configPrefix + "next-partition"
	fullKey          = configPrefix + "full"
	gcSuspendedKey   = configPrefix + "gc-suspended"
	haltedKey        = configPrefix + "halted"
	restoreKey       = configPrefix + "restore"
	lossesKey        = configPrefix + "losses"

	epochPrefix       = rootPrefix + "epochs/"
	positionPrefix    = rootPrefix + "positions/"
	generationPrefix  = rootPrefix + "generations/"
	uploadLeasePrefix = rootPrefix + "uploads/"
	uploadFencePrefix = rootPrefix + "upload-fences/"
	dashboardPrefix   = rootPrefix + "dashboards/"
	auditPrefix       = rootPrefix + "audit/"
	recordPrefix      = rootPrefix + "records/"
	backupPrefix      = rootPrefix + "backups/"
	// EvictedMemberPrefix has a key for each member that may add itself again.
	EvictedMemberPrefix = rootPrefix + "evicted-members/"
	changeLogKey        = rootPrefix + "change-log"
	restoreEndsKey      = rootPrefix + "restore-ends"
	// deletionMarkerKey is written by every deletion. See Client.updateKeys.
	deletionMarkerKey = rootPrefix + "deletions"
	// criticalChangeKey is written by each deletion of a tenant and raise of a retention. A restore that undoes one can lose events.
	criticalChangeKey = rootPrefix + "critical-change"
	// firstKeyPrefix has the incarnation of each tenant for which an API key was created. A revocation does not delete it.
	firstKeyPrefix = rootPrefix + "first-keys/"
	// keyCreationPrefix has a marker for each first byte of a hash, which every creation of such an API key compares and writes.
	keyCreationPrefix = rootPrefix + "key-creations/"
	// keyTombstonePrefix has the most recently revoked keys of each tenant.
	keyTombstonePrefix = rootPrefix + "revoked-keys/"
)

// valueFormatVersion is the first byte of every value outside the file entries.
const valueFormatVersion = 1

// encodeBytes returns the stored form of an opaque payload.
func encodeBytes(payload []byte) string {
	return string(rune(valueFormatVersion)) + string(payload)
}

// decodeBytes is the inverse of encodeBytes. The result aliases stored.
func decodeBytes(stored *mvccpb.KeyValue) ([]byte, error) {
	if len(stored.Value) == 0 || stored.Value[0] != valueFormatVersion {
		return nil, newDecodeError(stored, fmt.Errorf("format version is %v: expected [%d]", stored.Value[:min(1, len(stored.Value))], valueFormatVersion))
	}
	return stored.Value[1:], nil
}

// encodeValue returns the stored form of a validated value.
func encodeValue(value any) string {
	payload, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("BUG: encode %T: %v", value, err))
	}
	return encodeBytes(payload)
}

// decodeValue is the inverse of encodeValue. It ignores unknown fields, so that a newer release can add some.
func decodeValue[Value any](stored *mvccpb.KeyValue) (Value, error) {
	var value Value
	payload, err := decodeBytes(stored)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(payload, &value); err != nil {
		return value, newDecodeError(stored, err)
	}
	return value, nil
}

func newDecodeError(stored *mvccpb.KeyValue, err error) error {
	return apierror.New(apierror.Corrupt, "metastore_corrupt", "decode metastore key %s: %v", stored.Key, err)
}

// formatPartitionKey pads the ID, so that keys sort by ID.
func formatPartitionKey(prefix string, id uint32) string {
	return fmt.Sprintf("%s%010d", prefix, id)
}

func parsePartitionKey(prefix string, stored *mvccpb.KeyValue) (uint32, error) {
	id, err := strconv.ParseUint(string(stored.Key[len(prefix):]), 10, 32)
	if err != nil {
		return 0, newDecodeError(stored, err)
	}
	return uint32(id), nil
}
