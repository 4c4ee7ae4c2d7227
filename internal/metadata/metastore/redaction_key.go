package metastore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// redactionKeyKey holds a [clusterview.RedactionKey].
const redactionKeyKey = schema.ConfigPrefix + "redaction-key"

// WrapRedactionKey creates the redaction key unless it exists, and lets each of wrappingKeys unwrap it. It does nothing below cluster
// version 4. A raise of the version ends the term.
func (l *Leadership) WrapRedactionKey(ctx context.Context, now time.Time, wrappingKeys ...[]byte) error {
	_, err := l.updateKeys(ctx, []string{redactionKeyKey, schema.ClusterVersionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		version, err := schema.DecodeClusterVersion(current[schema.ClusterVersionKey])
		if err != nil || version < release.ClusterVersion4 {
			return nil, err
		}
		key := clusterview.RedactionKey{VersionRevision: current[schema.ClusterVersionKey].ModRevision, CreatedAt: now.UTC()}
		if stored := current[redactionKeyKey]; stored != nil {
			if key, err = schema.DecodeValue[clusterview.RedactionKey](stored); err != nil {
				return nil, err
			}
		}
		return current.PlanPut(redactionKeyKey, schema.EncodeValue(key.AddWrappingKeys(wrappingKeys...))), nil
	})
	return err
}
