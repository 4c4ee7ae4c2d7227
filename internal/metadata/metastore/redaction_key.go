package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// redactionKeyKey holds a [clusterview.RedactionKey].
const redactionKeyKey = schema.ConfigPrefix + "redaction-key"

// WrapRedactionKey creates the redaction key unless it exists, and lets each of wrappingKeys unwrap it. It does nothing below cluster
// version 4. A raise of the version ends the term. completeKey sets the times of a new key, which has only its VersionRevision.
func (l *Leadership) WrapRedactionKey(ctx context.Context, completeKey func(context.Context, *clusterview.RedactionKey) error, wrappingKeys ...[]byte) error {
	_, err := l.updateKeys(ctx, []string{redactionKeyKey, schema.ClusterVersionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		version, err := schema.DecodeClusterVersion(current[schema.ClusterVersionKey])
		if err != nil || version < release.ClusterVersion4 {
			return nil, err
		}
		key := clusterview.RedactionKey{VersionRevision: current[schema.ClusterVersionKey].ModRevision}
		if stored := current[redactionKeyKey]; stored != nil {
			key, err = schema.DecodeValue[clusterview.RedactionKey](stored)
		} else {
			err = completeKey(ctx, &key)
		}
		if err != nil {
			return nil, err
		}
		return current.PlanPut(redactionKeyKey, schema.EncodeValue(key.AddWrappingKeys(wrappingKeys...))), nil
	})
	return err
}
