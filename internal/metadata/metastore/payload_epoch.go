package metastore

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// payloadEpochKey has the current epoch as its revision, and the previous one as its value. So epochs rise across a restore.
const payloadEpochKey = configPrefix + "payload-epoch"

// PayloadEpochs fences the collection of the objects of the bulk path. The zero value stands for the first epoch, 1.
type PayloadEpochs struct {
	Current  uint64 `json:"current"`
	Previous uint64 `json:"previous"`
}

// GetCurrent returns the epoch of new objects.
func (e PayloadEpochs) GetCurrent() uint64 { return max(e.Current, 1) }

// GetFloor returns the lowest epoch that partitions should accept.
func (e PayloadEpochs) GetFloor() uint64 { return max(e.Previous, 1) }

func decodePayloadEpochs(stored *mvccpb.KeyValue) (PayloadEpochs, error) {
	previous, err := decodeValue[uint64](stored)
	return PayloadEpochs{Current: uint64(stored.ModRevision), Previous: previous}, err
}

// AdvancePayloadEpoch starts the epoch after from.Current, unless that has ended already.
func (l *Leadership) AdvancePayloadEpoch(ctx context.Context, from PayloadEpochs) error {
	_, err := l.updateKeys(ctx, []string{payloadEpochKey}, func(current readSet) ([]clientv3.Op, error) {
		if uint64(current[payloadEpochKey].GetModRevision()) != from.Current {
			return nil, nil
		}
		return current.planPut(payloadEpochKey, encodeValue(from.GetCurrent())), nil
	})
	return err
}
