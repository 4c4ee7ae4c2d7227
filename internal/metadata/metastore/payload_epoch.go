package metastore

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// payloadEpochKey has the current epoch as its revision, and the previous one as its value. So epochs rise across a restore.
const payloadEpochKey = schema.ConfigPrefix + "payload-epoch"

func decodePayloadEpochs(stored *mvccpb.KeyValue) (clusterview.PayloadEpochs, error) {
	previous, err := schema.DecodeValue[uint64](stored)
	return clusterview.PayloadEpochs{Current: uint64(stored.ModRevision), Previous: previous}, err
}

// AdvancePayloadEpoch starts the epoch after from.Current, unless that has ended already.
func (l *Leadership) AdvancePayloadEpoch(ctx context.Context, from clusterview.PayloadEpochs) error {
	_, err := l.updateKeys(ctx, []string{payloadEpochKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if uint64(current[payloadEpochKey].GetModRevision()) != from.Current {
			return nil, nil
		}
		return current.PlanPut(payloadEpochKey, schema.EncodeValue(from.GetCurrent())), nil
	})
	return err
}
