package schema

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// The values of GCSuspendedKey that a restore writes.
const (
	RestoreSuspensionReason     = "suspended by a restore"
	LostCommitsSuspensionReason = "suspended by a restore that lost commits"
	// EarlierRestoreSuspensionReason replaces the reason that a finished restore has left, so that the next one does not end it.
	EarlierRestoreSuspensionReason = "suspended by an earlier restore"
)

// IsRestoreSuspension reports whether a restore has stored value under GCSuspendedKey.
func IsRestoreSuspension(value string) bool {
	return value == EncodeValue(RestoreSuspensionReason) || value == EncodeValue(LostCommitsSuspensionReason) || value == EncodeValue(EarlierRestoreSuspensionReason)
}

// RestoreGapsKey has the [clusterview.RestoreGaps].
const RestoreGapsKey = ConfigPrefix + "restore-gaps"

// DecodeRestoreGaps returns no gaps if stored is nil.
func DecodeRestoreGaps(stored *mvccpb.KeyValue) (clusterview.RestoreGaps, error) {
	if stored == nil {
		return clusterview.RestoreGaps{}, nil
	}
	return DecodeValue[clusterview.RestoreGaps](stored)
}
