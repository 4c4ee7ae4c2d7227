package metastore

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Limits on a tenant's saved dashboards.
const (
	// MaxDashboardBytes is the maximum size of one definition.
	MaxDashboardBytes = 64 << 10
	// MaxDashboardCount is the maximum number per tenant.
	MaxDashboardCount = 200
)

var dashboardKind = tenantValueKind{name: "dashboard", prefix: schema.DashboardPrefix, maxCount: MaxDashboardCount}

var dashboardIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// Dashboard is a saved dashboard. The metastore does not interpret its definition.
type Dashboard struct {
	ID         string          `json:"id"`
	Definition json.RawMessage `json:"definition"`
}

// GetEntityTag returns the HTTP entity tag of the definition.
func (d Dashboard) GetEntityTag() string { return fmt.Sprintf(`"%.16x"`, sha256.Sum256(d.Definition)) }

func decodeDashboard(stored *mvccpb.KeyValue) (Dashboard, error) {
	definition, err := schema.DecodeBytes(stored)
	return Dashboard{ID: path.Base(string(stored.Key)), Definition: definition}, err
}

func (d Dashboard) validate() error {
	switch {
	case !dashboardIDPattern.MatchString(d.ID):
		return fmt.Errorf("dashboard ID %.100q does not match %s", d.ID, dashboardIDPattern)
	case len(d.Definition) > MaxDashboardBytes:
		return fmt.Errorf("dashboard has %d bytes: the limit is %d", len(d.Definition), MaxDashboardBytes)
	case !json.Valid(d.Definition):
		return fmt.Errorf("dashboard %q is not valid JSON", d.ID)
	}
	return nil
}

// PutDashboard creates or replaces one of owner's dashboards.
func (c DashboardStore) PutDashboard(ctx context.Context, owner tenant.Ref, dashboard Dashboard) error {
	return c.PutDashboardIfMatch(ctx, owner, dashboard, "")
}

// PutDashboardIfMatch is PutDashboard under the value of an If-Match header, unless that is empty. Storing the current
// definition again succeeds with any ifMatch, so that a call can be repeated.
func (c DashboardStore) PutDashboardIfMatch(ctx context.Context, owner tenant.Ref, dashboard Dashboard, ifMatch string) error {
	if err := dashboard.validate(); err != nil {
		return metaapi.NewInvalidError("invalid_dashboard", err)
	}
	return c.putTenantValue(ctx, dashboardKind, owner, dashboard.ID, schema.EncodeBytes(dashboard.Definition), func(stored *mvccpb.KeyValue) error {
		if ifMatch == "" {
			return nil
		}
		if stored != nil {
			// The header can be a list, and a proxy that compresses replies marks the tag as weak.
			if current, err := decodeDashboard(stored); err != nil || ifMatch == "*" || strings.Contains(ifMatch, current.GetEntityTag()) {
				return err
			}
		}
		return apierror.New(apierror.Changed, "dashboard_changed", "dashboard %q was changed or deleted since the version %.100s in If-Match: read it again", dashboard.ID, ifMatch)
	})
}

// GetDashboard reads one of owner's dashboards.
func (c DashboardStore) GetDashboard(ctx context.Context, owner tenant.Ref, id string) (Dashboard, error) {
	response, err := c.etcd.ReadKeys(ctx, dashboardKind.formatPrefix(owner)+id)
	if err != nil {
		return Dashboard{}, err
	}
	return decodeFirstDashboard(response, id)
}

// GetDashboardStale is GetDashboard from the local state of the member that answers first. It needs no quorum.
func (c DashboardStore) GetDashboardStale(ctx context.Context, owner tenant.Ref, id string) (Dashboard, error) {
	response, err := c.etcd.ReadKeysFromAnyMember(ctx, dashboardKind.formatPrefix(owner)+id)
	if err != nil {
		return Dashboard{}, err
	}
	return decodeFirstDashboard(response, id)
}

func decodeFirstDashboard(response *clientv3.GetResponse, id string) (Dashboard, error) {
	if len(response.Kvs) == 0 {
		return Dashboard{}, metaapi.NewNotFoundError("dashboard", id)
	}
	return decodeDashboard(response.Kvs[0])
}

// ListDashboards reads owner's dashboards, ordered by ID.
func (c DashboardStore) ListDashboards(ctx context.Context, owner tenant.Ref) ([]Dashboard, error) {
	dashboards, _, err := etcdclient.ListValues(ctx, c.etcd, dashboardKind.formatPrefix(owner), decodeDashboard)
	return dashboards, err
}

// ListDashboardsStale is ListDashboards from the local state of the member that answers first. It needs no quorum.
func (c DashboardStore) ListDashboardsStale(ctx context.Context, owner tenant.Ref) ([]Dashboard, error) {
	response, err := c.etcd.ReadKeysFromAnyMember(ctx, dashboardKind.formatPrefix(owner), clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	return schema.DecodeAll(response.Kvs, decodeDashboard)
}

// DeleteDashboard deletes one of owner's dashboards.
func (c DashboardStore) DeleteDashboard(ctx context.Context, owner tenant.Ref, id string) error {
	return c.deleteTenantValue(ctx, dashboardKind, owner, id)
}
