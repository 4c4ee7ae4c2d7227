package metastore

import (
	"context"
	"encoding/json"
	"math"
	"path"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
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

// ReservedAlertLabels are the labels of alerts that never have event data.
var ReservedAlertLabels = []string{"alertname", "zorvane_tenant", "zorvane_health"}

// findOldestSilenceData is findOldestAlertData for a document of [SilenceKind].
func findOldestSilenceData(definition json.RawMessage) int64 {
	var silence struct {
		Matchers map[string]string `json:"matchers"`
		Snapshot int64             `json:"snapshot"`
	}
	_ = json.Unmarshal(definition, &silence) // It fails for a deleted silence.
	for name := range silence.Matchers {
		if !slices.Contains(ReservedAlertLabels, name) {
			return silence.Snapshot
		}
	}
	return math.MaxInt64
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
// writes. It returns the oldest snapshot from which a state has labels or values, or math.MaxInt64. From cluster version 4 on,
// silences count as states.
//
// REQUIRES: key was the tenant's before the call. Once it returns nil, no state has the previous AES key for as long as key has its entry.
func (c DocumentStore) ReencryptAlertStates(ctx context.Context, owner tenant.Ref, key packmeta.DocumentKey) (oldestSnapshot int64, err error) {
	codec := &documentCipher{keys: &documentKeys{}, owner: owner, key: key, isCurrent: true}
	if oldestSnapshot, err = c.reencryptDocuments(ctx, AlertStateKind, codec, findOldestAlertData); err != nil {
		return 0, err
	}
	response, err := c.etcd.ReadBatched(ctx, schema.ClusterVersionKey)
	if err != nil {
		return 0, err
	}
	if version, err := schema.DecodeClusterVersion(etcdclient.GetFirstResult(response, 0)); err != nil || version < release.ClusterVersion4 {
		return oldestSnapshot, err
	}
	silenceSnapshot, err := c.reencryptDocuments(ctx, SilenceKind, codec, findOldestSilenceData)
	return min(oldestSnapshot, silenceSnapshot), err
}

// reencryptDocuments is ReencryptAlertStates for one kind.
func (c DocumentStore) reencryptDocuments(ctx context.Context, kind DocumentKind, codec *documentCipher, findOldestData func(json.RawMessage) int64) (oldestSnapshot int64, err error) {
	oldestSnapshot = math.MaxInt64
	var batches [][]string
	byteCount := 0
	_, err = c.etcd.ScanPrefix(ctx, kind.formatPrefix(codec.owner), func(page []*mvccpb.KeyValue) error {
		for _, stored := range page {
			document, err := codec.decodeWithKey(stored)
			if err != nil {
				return err
			}
			if oldestSnapshot = min(oldestSnapshot, findOldestData(document.Definition)); !codec.hasPreviousKey(stored) {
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
		err = c.updateWithCipher(ctx, kind, codec, batches[index], &writeOptions{byteCount: maxReencryptedBytes}, func(_ string, stored *mvccpb.KeyValue) (json.RawMessage, error) {
			return stored.GetValue(), nil
		})
	}
	return oldestSnapshot, err
}
