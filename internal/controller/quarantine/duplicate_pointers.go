package quarantine

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
)

// DropDuplicatePointers removes each quarantined pointer whose request is stored from another copy, so that a resend ends the problem
// records_quarantined. It must precede every expiry of claims: a request without a stored ID has no other trace of that copy. finder
// must log no claim, since a copy that is unreadable must suppress no other. After an error, the next call continues.
func (m *Manager) DropDuplicatePointers(ctx context.Context, finder dedupclient.Claimer) error {
	if err := m.Entries.Sync(ctx); err != nil {
		return err
	}
	pointers := slices.DeleteFunc(m.listQuarantined(), func(q quarantinedItem) bool { return q.getPointerRequestID() == [16]byte{} })
	if len(pointers) == 0 {
		return nil
	}
	claims := make([]dedupclient.Claim, len(pointers))
	for index, pointer := range pointers {
		claims[index] = dedupclient.Claim{RequestID: pointer.getPointerRequestID(), Location: pointer.getLocation()}
	}
	winners, err := finder.Claim(ctx, claims)
	if err != nil {
		return err
	}
	committed, _, err := m.Metastore.ListPositions(ctx)
	if err == nil {
		err = m.Entries.Sync(ctx)
	}
	if err != nil {
		return err
	}
	isQuarantined := map[dedupclient.Location]bool{}
	for _, q := range m.listQuarantined() {
		isQuarantined[q.getLocation()] = true
	}
	var duplicates []quarantinedItem
	for index, winner := range winners {
		winner = winner.RemovePointerFlag()
		// A winner that is uncommitted or quarantined may never be stored.
		if position, exists := committed[winner.Partition]; (!exists || winner.Offset < position.Offset) && !isQuarantined[winner] {
			duplicates = append(duplicates, pointers[index])
		}
	}
	return swap.CommitEach(ctx, m.Swapper, duplicates, func(builder *swap.Builder, q quarantinedItem) { builder.RemoveItem(q.entry.Object, q.item) })
}
