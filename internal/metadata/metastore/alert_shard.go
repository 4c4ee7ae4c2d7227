package metastore

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	alertClaimPrefix    = schema.RootPrefix + "alert-shards/claims/"
	alertProgressPrefix = schema.RootPrefix + "alert-shards/progress/"
)

// AlertClaim lets one gateway write the alert states of a shard's tenants, until the next claim of that shard.
type AlertClaim struct {
	Shard    int
	Revision int64
}

func (c AlertClaim) getKey() string { return fmt.Sprintf("%s%03d", alertClaimPrefix, c.Shard) }

func formatAlertProgressKey(shard int) string {
	return fmt.Sprintf("%s%03d", alertProgressPrefix, shard)
}

// AlertProgress tells the next owner of a shard where to resume: every evaluation that was due before Time is done.
type AlertProgress struct {
	Time time.Time `json:"time"`
	// LateTenants has an earlier time for each tenant that is an exception.
	LateTenants map[string]time.Time `json:"late_tenants,omitempty"`
}

// ClaimAlertShards fences the previous owners of shards. It returns the revision of the claims, and the progress of each shard, which is
// zero if there is none.
func (c DocumentStore) ClaimAlertShards(ctx context.Context, nodeName string, shards []int) (revision int64, progress []AlertProgress, err error) {
	var operations []clientv3.Op
	for _, shard := range shards {
		operations = append(operations, clientv3.OpGet(formatAlertProgressKey(shard)), clientv3.OpPut(AlertClaim{Shard: shard}.getKey(), schema.EncodeValue(nodeName)))
	}
	response, err := c.etcd.RunTransaction(ctx, nil, operations, nil)
	if err != nil {
		return 0, nil, err
	}
	progress = make([]AlertProgress, len(shards))
	for index := range shards {
		if progress[index], err = decodeOptionalValue[AlertProgress](etcdclient.GetFirstResult(response, 2*index)); err != nil {
			return 0, nil, err
		}
	}
	return response.Header.Revision, progress, nil
}

// SaveAlertProgress stores the progress of each shard whose claim is current, and returns the other claims.
func (c DocumentStore) SaveAlertProgress(ctx context.Context, progress map[AlertClaim]AlertProgress) (fenced []AlertClaim, err error) {
	claims := slices.Collect(maps.Keys(progress))
	operations := make([]clientv3.Op, len(claims))
	for index, claim := range claims {
		operations[index] = clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(claim.getKey()), "=", claim.Revision)},
			[]clientv3.Op{clientv3.OpPut(formatAlertProgressKey(claim.Shard), schema.EncodeValue(progress[claim]))}, nil)
	}
	response, err := c.etcd.RunTransaction(ctx, nil, operations, nil)
	if err != nil {
		return nil, err
	}
	for index, claim := range claims {
		if !response.Responses[index].GetResponseTxn().Succeeded {
			fenced = append(fenced, claim)
		}
	}
	return fenced, nil
}

// CheckAlertClaim is a linearizable read that returns metaapi.ErrFenced unless claim is current.
func (c DocumentStore) CheckAlertClaim(ctx context.Context, claim AlertClaim) error {
	response, err := c.etcd.ReadBatched(ctx, claim.getKey())
	if err == nil && etcdclient.GetFirstResult(response, 0).GetModRevision() != claim.Revision {
		return metaapi.ErrFenced
	}
	return err
}

// WriteAlertStates replaces some of owner's documents of AlertStateKind, by ID, in one transaction. A nil definition deletes one.
// It returns metaapi.ErrFenced unless claim is current.
func (c DocumentStore) WriteAlertStates(ctx context.Context, claim AlertClaim, owner tenant.Ref, definitions map[string]json.RawMessage) error {
	options := &writeOptions{fenceKey: claim.getKey(), fenceRevision: claim.Revision}
	for _, definition := range definitions {
		options.byteCount += len(definition)
	}
	return c.updateDocuments(ctx, AlertStateKind, owner, slices.Collect(maps.Keys(definitions)), options,
		func(id string, _ *mvccpb.KeyValue) (json.RawMessage, error) { return definitions[id], nil })
}
