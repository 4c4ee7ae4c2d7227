package writer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// withholdRevokedRecords quarantines the records that a gateway without the metastore received after the revocation of their API key.
// The clocks of two gateways decide that, so no record is dropped. A withheld record claims nothing, and so suppresses no retry
// with a valid key.
func (w *writer) withholdRevokedRecords(ctx context.Context, records []record) error {
	recordsByKey := map[tenant.KeyRef][]*record{}
	for index := range records {
		r := &records[index]
		if key := (tenant.KeyRef{TenantID: r.Tenant.ID, KeyID: r.GetUnverifiedKeyID()}); key.KeyID != "" && r.err == nil {
			recordsByKey[key] = append(recordsByKey[key], r)
		}
	}
	if len(recordsByKey) == 0 {
		return nil
	}
	return w.retryUntilDone(ctx, "revocations", func() error {
		revocationTimes, err := w.Tenants.GetRevocationTimes(ctx, slices.Collect(maps.Keys(recordsByKey)))
		for key, revokedAt := range revocationTimes {
			for _, r := range recordsByKey[key] {
				if r.ReceiptTime > revokedAt.UnixNano() {
					r.err = errors.New(packmeta.FormatWithheldReason(key.KeyID))
				}
			}
		}
		return err
	})
}
