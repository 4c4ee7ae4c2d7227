package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// createSharedTenants creates this driver's part of tenants, and exchanges keys with the other drivers as events of one
// more tenant. With a key per driver, 16 drivers would make 16 times the metadata changes, which every node receives.
func (d *Driver) createSharedTenants(ctx context.Context, group string, tenants []*Tenant, limits map[string]any) error {
	registry := &Tenant{ID: d.tenantPrefix + group + "-keys"}
	own := []*Tenant{registry}
	for index := d.config.DriverIndex; index < len(tenants); index += d.config.DriverCount {
		own = append(own, tenants[index])
	}
	if err := d.putTenants(ctx, own, limits); err != nil {
		return err
	}
	var body []byte
	for index, t := range tenants {
		if t.Key != "" {
			body = fmt.Appendf(body, `{"tenant_index":%d,"api_key":%q}`, index, t.Key)
		}
	}
	registryClient := d.admin.WithToken(registry.Key)
	if len(body) > 0 {
		if _, err := registryClient.Ingest(ctx, client.IngestRequest{Table: tenant.Events, Body: body}); err != nil {
			return fmt.Errorf("publish keys in tenant %s: %w", registry.ID, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	for retry.Sleep(ctx, time.Second) {
		response, err := registryClient.Query(ctx, api.QueryRequest{SQL: fmt.Sprint("SELECT api_key FROM events ORDER BY tenant_index LIMIT ", len(tenants))})
		if err != nil || len(response.Rows) < len(tenants) {
			continue
		}
		for index, row := range response.Rows {
			if err := json.Unmarshal(row[0], &tenants[index].Key); err != nil {
				return fmt.Errorf("decode the key of tenant %s: %w", tenants[index].ID, err)
			}
		}
		return nil
	}
	return fmt.Errorf("wait for the keys of the other drivers in tenant %s: %w", registry.ID, ctx.Err())
}
