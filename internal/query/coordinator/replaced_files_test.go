package coordinator_test

import (
	"context"
	"errors"
	"testing"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestQueryThatOutlivesEverySnapshotReportsNoLostData(t *testing.T) {
	storage, _ := createStorage(t, tinyFile, tinyFile)
	storage.AfterList = func(ctx context.Context) (err error) {
		for _, file := range storage.Compact(t, logs) {
			err = errors.Join(err, storage.Store.Delete(ctx, file.Object))
		}
		return err
	}
	_, err := coordinatortest.NewCluster(storage, 1, defaultConfig).Query(t.Context(), newRequest(sumSQL))
	requireErrorCode(t, err, apierror.Unavailable, catalogclient.CodeSnapshotTooOld)
}
