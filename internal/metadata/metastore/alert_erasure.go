package metastore

import (
	"context"
	"encoding/json"
	"math"
	"path"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A transaction that encrypts states again stays far below the metastore's limits.
const maxReencryptedCount, maxReencryptedBytes = 64, 512 << 10

var errDeletedAlertData = apierror.New(apierror.Unavailable, "snapshot_too_old", "the alert was evaluated before a deletion of events")

// findOldestAlertData returns the oldest snapshot from which a document of [AlertStateKind] has labels or values, or math.MaxInt64 if it
// has none. docs/formats/alerts.md specifies the members.
func findOldestAlertData(definition json.RawMessage) int64 {
	var state struct {
		Instances []struct {
			Fingerprint string `json:"fingerprint"`
			Snapshot    int64  `json:"snapshot"`
		} `json:"instances"`
	}
	_ = json.Unmarshal(definition, &state) // It fails for a deleted state.
	oldest := int64(math.MaxInt64)
	for _, instance := range state.Instances {
		if instance.Fingerprint != "" {
			oldest = min(oldest, instance.Snapshot)
		}
	}
	return oldest
}

// checkAlertData refuses a state that gains data from before the last deletion of owner. So a state that has none stays without.
func checkAlertData(current etcdclient.ReadSet, owner tenant.Ref, previous, next json.RawMessage) error {
	stored, err := decodeTenant(current[schema.TenantPrefix+owner.ID])
	if err != nil || stored.DeletionSnapshot == 0 {
		return err
	}
	if oldest := findOldestAlertData(next); oldest < stored.DeletionSnapshot && oldest < findOldestAlertData(previous) {
		return errDeletedAlertData
	}
	return nil
}

// ReencryptAlertStates writes again each of owner's alert states that has the previous AES key of key. That uses the tenant's share of
// writes. It returns the oldest snapshot from which a state has labels or values, or math.MaxInt64.
//
// REQUIRES: key was the tenant's before the call. Once it returns nil, no state has the previous AES key for as long as key has its entry.
func (c DocumentStore) ReencryptAlertStates(ctx context.Context, owner tenant.Ref, key packmeta.DocumentKey) (oldestSnapshot int64, err error) {
	codec := &documentCipher{keys: &documentKeys{}, owner: owner, key: key, isCurrent: true}
	oldestSnapshot = math.MaxInt64
	var batches [][]string
	byteCount := 0
	_, err = c.etcd.ScanPrefix(ctx, AlertStateKind.formatPrefix(owner), func(page []*mvccpb.KeyValue) error {
		for _, stored := range page {
			document, err := codec.decodeWithKey(stored)
			if err != nil {
				return err
			}
			if oldestSnapshot = min(oldestSnapshot, findOldestAlertData(document.Definition)); !codec.hasPreviousKey(stored) {
				continue
			}
			if byteCount += len(stored.Value); len(batches) == 0 || len(batches[len(batches)-1]) == maxReencryptedCount || byteCount > maxReencryptedBytes {
				batches, byteCount = append(batches, nil), len(stored.Value)
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], path.Base(string(stored.Key)))
		}
		return nil
	})
	for index := 0; err == nil && index < len(batches); index++ {
		// An update replaces a value with the previous key even if its definition stays.
		err = c.updateWithCipher(ctx, AlertStateKind, codec, batches[index], &writeOptions{byteCount: maxReencryptedBytes}, func(_ string, stored *mvccpb.KeyValue) (json.RawMessage, error) {
			return stored.GetValue(), nil
		})
	}
	return oldestSnapshot, err
}
