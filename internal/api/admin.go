package api

import (
	"encoding/json"

	"github.com/zorvane/zorvane/internal/tenant"
)

// PutTenantRequest is the body of PUT /admin/v1/tenants/{id}. The reply is a tenant.Tenant.
type PutTenantRequest struct {
	// Limits is an object with any of the fields of tenant.Limits. Omitted limits take their defaults.
	Limits json.RawMessage `json:"limits,omitempty"`
	// CreateOnly refuses the request if the tenant exists with other limits.
	CreateOnly bool `json:"create_only,omitempty"`
}

// UpdateTenantRequest is the body of PATCH /admin/v1/tenants/{id}. The reply is a tenant.Tenant.
type UpdateTenantRequest struct {
	// Limits has the limits to change, by JSON name. A null one takes its default.
	Limits map[string]json.RawMessage `json:"limits"`
}

// MissingOKParameter is a query parameter of a DELETE. If "true", a tenant, key or node that does not exist counts as deleted.
const MissingOKParameter = "missing_ok"

// IncarnationParameter is a query parameter of a tenant's DELETE and of the creation of a key. A tenant with another incarnation is kept, and counts as missing.
const IncarnationParameter = "incarnation"

// TenantList is the reply to GET /admin/v1/tenants.
type TenantList struct {
	Tenants []tenant.Tenant `json:"tenants"`
	// MaxIncarnation is at least the incarnation of every tenant so far, deleted or not, and below that of every later one.
	MaxIncarnation uint64 `json:"max_incarnation,omitempty"`
}

// CreateKeyRequest is the body of POST /admin/v1/tenants/{id}/keys.
type CreateKeyRequest struct {
	Scopes []tenant.Scope `json:"scopes"`
	// Hash, unless zero, is that of a secret that the client has generated. A repeated request then creates no second key.
	Hash tenant.KeyHash `json:"hash,omitzero"`
	tenant.KeyOptions
}

// Key describes an API key.
type Key struct {
	ID     string         `json:"id"`
	Scopes []tenant.Scope `json:"scopes"`
	tenant.KeyOptions
	// Secret is the bearer token. Only the reply that creates the key contains it.
	Secret string `json:"key,omitempty"`
}

// KeyList is the reply to GET /admin/v1/tenants/{id}/keys.
type KeyList struct {
	Keys []Key `json:"keys"`
}

// Revocation is the reply to the revocation of a key or the deletion of a tenant.
type Revocation struct {
	// Unconfirmed names the gateways and query workers that did not save the revocation in time. Every other one refuses the keys.
	Unconfirmed []string `json:"unconfirmed"`
	// BackedUp is true, except from a gateway of 0.2.0 whose cluster has no change log.
	BackedUp bool `json:"backed_up"`
}

// WithheldRequests is the reply to POST /admin/v1/tenants/{id}/keys/{key}/release and .../discard.
type WithheldRequests struct {
	// Requests is the number of withheld requests that this call has released or discarded.
	Requests int `json:"requests"`
}

// FileList is the reply to GET /admin/v1/tenants/{id}/files.
type FileList struct {
	Snapshot int64  `json:"snapshot"`
	Files    []File `json:"files"`
}

// File is a byte range of an object that holds one complete Parquet file.
type File struct {
	Object string `json:"object"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
	Rows   int64  `json:"rows"`
	// Locations names the object stores that hold a copy of Object.
	Locations []string `json:"locations,omitempty"`
}
