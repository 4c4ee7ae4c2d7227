package metastore

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// rulesID is that of a tenant's only document of [RulesKind].
const rulesID = "ingest"

// ComputeRulesDigest returns the [tenant.Tenant.RulesDigest] of definition, which is nil if there are no rules.
func ComputeRulesDigest(definition json.RawMessage) string {
	if definition == nil {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(definition))
}

// planRulesDigest returns the write of the tenant's record that accompanies each change of its rules. So every view shows whether a
// tenant has rules, and which, without holding them.
func planRulesDigest(current etcdclient.ReadSet, owner tenant.Ref, definition json.RawMessage) ([]clientv3.Op, error) {
	key, digest := schema.TenantPrefix+owner.ID, ComputeRulesDigest(definition)
	stored, err := decodeTenant(current[key])
	if err != nil || digest == stored.RulesDigest {
		return nil, err
	}
	next, err := planTenantRewrite(current[key])
	next.RulesDigest = digest
	return []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(next))}, err
}

// UpdateRules is [DocumentStore.UpdateDocument] for owner's drop and redact rules.
func (c DocumentStore) UpdateRules(ctx context.Context, owner tenant.Ref, update func(stored json.RawMessage) (json.RawMessage, error)) error {
	return c.UpdateDocument(ctx, RulesKind, owner, rulesID, update)
}

// GetCurrentRules is a linearizable read. It returns nil if owner has no rules.
func (c DocumentStore) GetCurrentRules(ctx context.Context, owner tenant.Ref) (json.RawMessage, error) {
	document, err := c.GetDocument(ctx, RulesKind, owner, rulesID)
	if err != nil && apierror.From(err).Class == apierror.NotFound {
		return nil, nil
	}
	return document.Definition, err
}

// GetRules returns the rules with owner's digest, which needs no quorum, or else the current ones.
func (c DocumentStore) GetRules(ctx context.Context, owner *tenant.Tenant) (json.RawMessage, error) {
	if document, err := c.GetDocumentStale(ctx, RulesKind, owner.Ref(), rulesID); err == nil && ComputeRulesDigest(document.Definition) == owner.RulesDigest {
		return document.Definition, nil
	}
	definition, err := c.GetCurrentRules(ctx, owner.Ref())
	if err != nil || definition != nil {
		return definition, err
	}
	// The rules were removed, unless the store lacks the whole tenant, as it can during a restore.
	current, err := TenantStore(c).GetTenant(ctx, owner.ID)
	if err == nil && (current.Ref() != owner.Ref() || current.RulesDigest != "") {
		err = fmt.Errorf("tenant %s or its rules have changed during the read", owner.Ref())
	}
	return nil, err
}
