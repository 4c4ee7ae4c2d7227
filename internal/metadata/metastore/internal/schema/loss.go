package schema

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// maxLossCount is the number of losses that the store retains.
const maxLossCount = 4096

// DecodeLosses returns the recorded losses. stored is the value of LossesKey, or nil.
func DecodeLosses(stored *mvccpb.KeyValue) ([]clusterview.Loss, error) {
	if stored == nil {
		return nil, nil
	}
	return DecodeValue[[]clusterview.Loss](stored)
}

// BuildLossesPut returns the operation that appends added to stored, which is the value of LossesKey or nil.
func BuildLossesPut(stored *mvccpb.KeyValue, added []clusterview.Loss) (operation clientv3.Op, err error) {
	losses, err := DecodeLosses(stored)
	losses = append(losses, added...)
	return clientv3.OpPut(LossesKey, EncodeValue(losses[max(0, len(losses)-maxLossCount):])), err
}
