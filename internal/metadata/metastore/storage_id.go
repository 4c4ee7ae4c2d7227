package metastore

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

// RecordSwapper reads records, and writes them during a term of the controller.
type RecordSwapper interface {
	GetRecord(ctx context.Context, name string) (StateRecord, error)
	SwapRecord(ctx context.Context, record StateRecord) (StateRecord, error)
}

// EnsureStorageID returns the cluster's storage ID, and creates it if there is none.
func EnsureStorageID(ctx context.Context, store RecordSwapper) (string, error) {
	record, err := store.GetRecord(ctx, metaapi.StorageIDRecordName)
	if err == nil && record.Revision == 0 {
		record.Value = []byte(rand.Text())
		if record, err = store.SwapRecord(ctx, record); errors.Is(err, metaapi.ErrConflict) {
			record, err = store.GetRecord(ctx, metaapi.StorageIDRecordName)
		}
	}
	return string(record.Value), err
}
