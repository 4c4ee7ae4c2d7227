package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

const ownKeysPath = "/v1/keys"

// CreateOwnKey is [Client.CreateKeyWithOptions] for the tenant of the client's API key, which needs the scope admin.
func (c *Client) CreateOwnKey(ctx context.Context, request api.CreateKeyRequest) (api.Key, error) {
	return c.postKey(ctx, ownKeysPath, request)
}

// postKey generates the secret, so that a retry stores the same key.
func (c *Client) postKey(ctx context.Context, path string, request api.CreateKeyRequest) (api.Key, error) {
	secret := tenant.GenerateSecret()
	request.Hash = tenant.HashSecret(secret)
	key, err := callForResponse[api.Key](ctx, c, http.MethodPost, path, request)
	if err == nil {
		key.Secret = secret
	}
	return key, err
}

// ListOwnKeys is [Client.ListKeys] for the tenant of the client's API key.
func (c *Client) ListOwnKeys(ctx context.Context) ([]api.Key, error) {
	list, err := callForResponse[api.KeyList](ctx, c, http.MethodGet, ownKeysPath, nil)
	return list.Keys, err
}

// RevokeOwnKey is [Client.RevokeKey] for the tenant of the client's API key.
func (c *Client) RevokeOwnKey(ctx context.Context, keyID string) (api.Revocation, error) {
	keys, err := c.ListOwnKeys(ctx)
	if err != nil {
		return api.Revocation{}, err
	}
	wasFound := slices.ContainsFunc(keys, func(key api.Key) bool { return key.ID == keyID })
	return callForResponse[api.Revocation](ctx, c, http.MethodDelete, getDeletionPath(ownKeysPath+"/"+url.PathEscape(keyID), wasFound), nil)
}
