package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// PutTenant creates a tenant or replaces its limits. limits maps JSON names, such as "weight", to values. Omitted limits
// take their defaults. Only an explicit retention shortens the life of stored events.
func (c *Client) PutTenant(ctx context.Context, id string, limits map[string]any) (tenant.Tenant, error) {
	return callForResponse[tenant.Tenant](ctx, c, http.MethodPut, getTenantPath(id), map[string]any{"limits": limits})
}

// CreateTenant is PutTenant, but fails with tenant_exists instead of changing a tenant.
func (c *Client) CreateTenant(ctx context.Context, id string, limits map[string]any) (tenant.Tenant, error) {
	return callForResponse[tenant.Tenant](ctx, c, http.MethodPut, getTenantPath(id), map[string]any{"limits": limits, "create_only": true})
}

// UpdateTenant changes the limits that changes names, and keeps the others. A nil value resets a limit.
func (c *Client) UpdateTenant(ctx context.Context, id string, changes map[string]any) (tenant.Tenant, error) {
	return callForResponse[tenant.Tenant](ctx, c, http.MethodPatch, getTenantPath(id), map[string]any{"limits": changes})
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

// DeleteTenant deletes a tenant with its keys, dashboards and events. No retry deletes a tenant that was created during the call.
func (c *Client) DeleteTenant(ctx context.Context, id string) (api.Revocation, error) {
	current, err := c.GetTenant(ctx, id)
	wasFound := err == nil
	// Only the DELETE shows whether an earlier deletion is backed up. Until then a restore can bring the tenant back.
	if GetStatus(err) == http.StatusNotFound {
		var list api.TenantList
		list, err = callForResponse[api.TenantList](ctx, c, http.MethodGet, "/admin/v1/tenants", nil)
		current.Incarnation = list.MaxIncarnation
		if err == nil && slices.ContainsFunc(list.Tenants, func(listed tenant.Tenant) bool { return listed.ID == id }) {
			err = fmt.Errorf("tenant %q was not deleted: it did not exist at the start of the deletion, and has been created or restored since", id)
		}
	}
	if err != nil {
		return api.Revocation{}, err
	}
	return c.deleteUpToIncarnation(ctx, tenant.Ref{ID: id, Incarnation: current.Incarnation}, wasFound)
}

// WaitForTenantDeletion deletes nothing, and fails with 404 once earlier deletions are backed up or undone by a restore.
func (c *Client) WaitForTenantDeletion(ctx context.Context, id string) error {
	_, err := c.deleteUpToIncarnation(ctx, tenant.Ref{ID: id}, false)
	return err
}

// deleteUpToIncarnation deletes the tenant unless its incarnation exceeds ref.Incarnation.
func (c *Client) deleteUpToIncarnation(ctx context.Context, ref tenant.Ref, wasFound bool) (api.Revocation, error) {
	path := fmt.Sprintf("%s&%s=%d", getDeletionPath(getTenantPath(ref.ID), wasFound), api.IncarnationParameter, ref.Incarnation)
	return callForResponse[api.Revocation](ctx, c, http.MethodDelete, path, nil)
}

// CreateKey creates an API key. It generates the secret itself, so that a retry stores the same key, or fails if that key was
// revoked or its tenant deleted meanwhile.
func (c *Client) CreateKey(ctx context.Context, tenantID string, scopes ...tenant.Scope) (api.Key, error) {
	return c.CreateKeyWithOptions(ctx, tenantID, api.CreateKeyRequest{Scopes: scopes})
}

// CreateKeyWithOptions is CreateKey for a key with a name or an expiry.
func (c *Client) CreateKeyWithOptions(ctx context.Context, tenantID string, request api.CreateKeyRequest) (api.Key, error) {
	owner, err := c.GetTenant(ctx, tenantID)
	if err != nil {
		return api.Key{}, err
	}
	return c.postKey(ctx, fmt.Sprintf("%s/keys?%s=%d", getTenantPath(tenantID), api.IncarnationParameter, owner.Incarnation), request)
}

// ListKeys returns a tenant's keys without their secrets, ordered by ID.
func (c *Client) ListKeys(ctx context.Context, tenantID string) ([]api.Key, error) {
	list, err := callForResponse[api.KeyList](ctx, c, http.MethodGet, getTenantPath(tenantID)+"/keys", nil)
	return list.Keys, err
}

// RevokeKey deletes the key with ID keyID.
func (c *Client) RevokeKey(ctx context.Context, tenantID, keyID string) (api.Revocation, error) {
	keys, err := c.ListKeys(ctx, tenantID)
	if err != nil && GetStatus(err) != http.StatusNotFound { // Only the DELETE shows whether the tenant's deletion is backed up.
		return api.Revocation{}, err
	}
	wasFound := slices.ContainsFunc(keys, func(key api.Key) bool { return key.ID == keyID })
	return callForResponse[api.Revocation](ctx, c, http.MethodDelete, getDeletionPath(getKeyPath(tenantID, keyID), wasFound), nil)
}

// ReleaseWithheldRequests stores the requests that a cut-off gateway acknowledged after the revocation of the key with ID keyID.
func (c *Client) ReleaseWithheldRequests(ctx context.Context, tenantID, keyID string) (api.WithheldRequests, error) {
	return callForResponse[api.WithheldRequests](ctx, c, http.MethodPost, getKeyPath(tenantID, keyID)+"/release", nil)
}

// DiscardWithheldRequests deletes the requests that [Client.ReleaseWithheldRequests] would store.
func (c *Client) DiscardWithheldRequests(ctx context.Context, tenantID, keyID string) (api.WithheldRequests, error) {
	return callForResponse[api.WithheldRequests](ctx, c, http.MethodPost, getKeyPath(tenantID, keyID)+"/discard", nil)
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
	status, err := c.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	wasFound := slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == name })
	return c.CallJSON(ctx, http.MethodDelete, getDeletionPath(getNodePath(name), wasFound), nil, nil)
}

// RaiseClusterVersion raises the cluster version to version, which cannot be undone.
func (c *Client) RaiseClusterVersion(ctx context.Context, version int) error {
	return c.CallJSON(ctx, http.MethodPut, "/admin/v1/cluster-version", api.ClusterVersionRequest{Version: version}, nil)
}

// getDeletionPath returns the path that deletes a resource. If the resource was found just before, a retry after a lost
// reply succeeds although it is gone. Otherwise the server reports the unknown ID.
func getDeletionPath(resourcePath string, wasFound bool) string {
	return fmt.Sprintf("%s?%s=%t", resourcePath, api.MissingOKParameter, wasFound)
}

func getTenantPath(id string) string {
	return "/admin/v1/tenants/" + url.PathEscape(id)
}

func getKeyPath(tenantID, keyID string) string {
	return getTenantPath(tenantID) + "/keys/" + url.PathEscape(keyID)
}

func getNodePath(name string) string {
	return "/admin/v1/nodes/" + url.PathEscape(name)
}
