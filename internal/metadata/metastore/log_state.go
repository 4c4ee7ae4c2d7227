package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
)

// SwapLogState stores next if the state is still that of previous. Otherwise it returns ErrConflict.
func (l *Leadership) SwapLogState(ctx context.Context, previous recovery.LogStatus, next recovery.LogState) error {
	_, err := l.updateKeys(ctx, []string{schema.ChangeLogKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		operations := current.PlanPut(schema.ChangeLogKey, schema.EncodeValue(next))
		if operations == nil {
			return nil, nil
		}
		return operations, etcdclient.CheckRevision(schema.ChangeLogKey, current[schema.ChangeLogKey], previous.KeyRevision)
	})
	return err
}
