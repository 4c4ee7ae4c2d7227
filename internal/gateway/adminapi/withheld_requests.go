package adminapi

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// checkNoRequestIsWithheld fails while a deletion covers a withheld request of the tenant. Such a request has no rows or fingerprints, so
// a writer takes its retry with a valid key for new events.
func (d *deletionCall) checkNoRequestIsWithheld(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, hideTimeout)
	defer cancel()
	records, err := d.Catalog.ListCoveredRecords(ctx)
	for backoff := (retry.Backoff{}); err != nil && backoff.Wait(ctx); { // The catalogs may be restarting.
		records, err = d.Catalog.ListCoveredRecords(ctx)
	}
	for _, record := range records {
		if record.Tenant == d.caller.Ref() && record.IsWithheld() {
			return fmt.Errorf("requests of the revoked API key %s are withheld until an operator runs `zorvane key release` or `zorvane key discard`", record.GetRevokedKey().KeyID)
		}
	}
	return err
}
