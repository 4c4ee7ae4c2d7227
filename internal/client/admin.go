package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// PutTenant creates a tenant or replaces its limits. limits maps JSON names, such as "weight", to values. Omitted limits
// take their defaults. Only an explicit retention shortens the life of stored events.
func (c *Client) PutTenant(ctx context.Context, id string, limits map[string]any) (tenant.Tenant, error) {
	encoded, err := json.Marshal(limits)
	if err != nil {
		return tenant.Tenant{}, fmt.Errorf("encode limits of tenant %q: %w", id, err)
	}
	return callForResponse[tenant.Tenant](ctx, c, http.MethodPut, getTenantPath(id), api.PutTenantRequest{Limits: encoded})
}

// GetTenant returns one tenant.
func (c *Client) GetTenant(ctx context.Context, id string) (tenant.Tenant, error) {
	return callForResponse[tenant.Tenant](ctx, c, http.MethodGet, getTenantPath(id), nil)
}

// GetTenantUsage returns the limits, usage and shard of one tenant.
func (c *Client) GetTenantUsage(ctx context.Context, id string) (api.TenantStatus, error) {
	return callForResponse[api.TenantStatus](ctx, c, http.MethodGet, getTenantPath(id)+"/usage", nil)
}

// ListTenants returns all tenants, ordered by ID.
func (c *Client) ListTenants(ctx context.Context) ([]tenant.Tenant, error) {
	list, err := callForResponse[api.TenantList](ctx, c, http.MethodGet, "/admin/v1/tenants", nil)
	return list.Tenants, err
}

// DeleteTenant deletes a tenant with its keys, dashboards and events.
func (c *Client) DeleteTenant(ctx context.Context, id string) (api.Revocation, error) {
	return callForResponse[api.Revocation](ctx, c, http.MethodDelete, getTenantPath(id), nil)
}

// CreateKey creates an API key. If a reply is lost, the retry leaves one more key, whose secret no client received.
func (c *Client) CreateKey(ctx context.Context, tenantID string, scopes ...tenant.Scope) (api.Key, error) {
	return c.CreateKeyWithOptions(ctx, tenantID, api.CreateKeyRequest{Scopes: scopes})
}

// CreateKeyWithOptions is CreateKey for a key with a name or an expiry.
func (c *Client) CreateKeyWithOptions(ctx context.Context, tenantID string, request api.CreateKeyRequest) (api.Key, error) {
	return callForResponse[api.Key](ctx, c, http.MethodPost, getTenantPath(tenantID)+"/keys", request)
}

// ListKeys returns a tenant's keys without their secrets, ordered by ID.
func (c *Client) ListKeys(ctx context.Context, tenantID string) ([]api.Key, error) {
	list, err := callForResponse[api.KeyList](ctx, c, http.MethodGet, getTenantPath(tenantID)+"/keys", nil)
	return list.Keys, err
}

// RevokeKey deletes the key with ID keyID.
func (c *Client) RevokeKey(ctx context.Context, tenantID, keyID string) (api.Revocation, error) {
	return callForResponse[api.Revocation](ctx, c, http.MethodDelete, getTenantPath(tenantID)+"/keys/"+url.PathEscape(keyID), nil)
}

// ListFiles returns the Parquet files of one table at the newest snapshot.
func (c *Client) ListFiles(ctx context.Context, tenantID string, table tenant.Table) (api.FileList, error) {
	return callForResponse[api.FileList](ctx, c, http.MethodGet, getTenantPath(tenantID)+"/files?table="+table.String(), nil)
}

// Compact returns once everything acknowledged so far has passed through its last compaction tier.
func (c *Client) Compact(ctx context.Context) error {
	return c.CallJSON(ctx, http.MethodPost, "/admin/v1/compact", nil, nil)
}

// GetClusterStatus returns the state of all nodes, partitions and tenants.
func (c *Client) GetClusterStatus(ctx context.Context) (api.ClusterStatus, error) {
	return callForResponse[api.ClusterStatus](ctx, c, http.MethodGet, "/admin/v1/status", nil)
}

// SetNodeDraining starts or cancels the draining of a node.
func (c *Client) SetNodeDraining(ctx context.Context, name string, isDraining bool) error {
	method := http.MethodDelete
	if isDraining {
		method = http.MethodPut
	}
	return c.CallJSON(ctx, method, getNodePath(name)+"/drain", nil, nil)
}

// RemoveNode deletes the record of a node that is stopped and holds no partition.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.CallJSON(ctx, http.MethodDelete, getNodePath(name), nil, nil)
}

// RaiseClusterVersion raises the cluster version to version, which cannot be undone.
func (c *Client) RaiseClusterVersion(ctx context.Context, version int) error {
	return c.CallJSON(ctx, http.MethodPut, "/admin/v1/cluster-version", api.ClusterVersionRequest{Version: version}, nil)
}

func getTenantPath(id string) string {
	return "/admin/v1/tenants/" + url.PathEscape(id)
}

func getNodePath(name string) string {
	return "/admin/v1/nodes/" + url.PathEscape(name)
}
