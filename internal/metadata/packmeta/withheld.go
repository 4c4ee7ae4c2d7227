package packmeta

import (
	"strings"

	"github.com/zorvane/zorvane/internal/tenant"
)

// reasonRevokedKeyPrefix, followed by a key ID, is the [QuarantinedRecord.Reason] of a withheld record: one that a gateway acknowledged
// after the revocation of its API key, of which it had not heard. Only an operator's decision stores or discards it.
const reasonRevokedKeyPrefix = "it was sent after the revocation of API key "

// FormatWithheldReason returns the [QuarantinedRecord.Reason] of a record that is withheld because the API key keyID was revoked.
func FormatWithheldReason(keyID string) string { return reasonRevokedKeyPrefix + keyID }

// IsWithheld reports whether Reason comes from [FormatWithheldReason].
func (r *QuarantinedRecord) IsWithheld() bool {
	return strings.HasPrefix(r.Reason, reasonRevokedKeyPrefix)
}

// reasonReleasedPrefix, followed by a key ID, is the [QuarantinedRecord.Reason] of a record that was withheld, and can no longer be discarded.
// It needs no cluster version: earlier releases replay a record with an unknown reason as a late one, and never discard it.
const reasonReleasedPrefix = "it was released after the revocation of API key "

// FormatReleasedReason returns the [QuarantinedRecord.Reason] of a released record of the API key keyID.
func FormatReleasedReason(keyID string) string { return reasonReleasedPrefix + keyID }

// IsReleased reports whether Reason comes from [FormatReleasedReason].
func (r *QuarantinedRecord) IsReleased() bool {
	return strings.HasPrefix(r.Reason, reasonReleasedPrefix)
}

// GetRevokedKey returns the API key of a withheld or released record.
func (r *QuarantinedRecord) GetRevokedKey() tenant.KeyRef {
	return tenant.KeyRef{TenantID: r.Tenant.ID, KeyID: strings.TrimPrefix(strings.TrimPrefix(r.Reason, reasonRevokedKeyPrefix), reasonReleasedPrefix)}
}
