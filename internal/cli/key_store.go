package cli

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// keyOwnerFlags are the flags of a command that an operator runs for a named tenant, and a tenant for itself.
type keyOwnerFlags struct {
	AdminFlags
	Key string `help:"API key with the scope admin, which is used if no tenant is named. Prefer the environment variable."`
}

// keyStore has the calls that manage one tenant's keys.
type keyStore struct {
	// owner describes the tenant in a notice.
	owner     string
	createKey func(context.Context, api.CreateKeyRequest) (api.Key, error)
	listKeys  func(context.Context) ([]api.Key, error)
	revokeKey func(ctx context.Context, keyID string) (api.Revocation, error)
}

// useKeyStore calls use for the tenant with tenantID or, if that is empty, for the tenant of the API key.
func (f keyOwnerFlags) useKeyStore(tenantID string, use func(keyStore) error) error {
	if tenantID != "" {
		return f.useClient(func(admin *client.Client) error {
			return use(keyStore{
				owner: "tenant " + tenantID,
				createKey: func(ctx context.Context, request api.CreateKeyRequest) (api.Key, error) {
					return admin.CreateKeyWithOptions(ctx, tenantID, request)
				},
				listKeys: func(ctx context.Context) ([]api.Key, error) { return admin.ListKeys(ctx, tenantID) },
				revokeKey: func(ctx context.Context, keyID string) (api.Revocation, error) {
					return admin.RevokeKey(ctx, tenantID, keyID)
				},
			})
		})
	} else if f.Key == "" {
		return errors.New("no tenant is named: name one and set ZORVANE_ADMIN_TOKEN, or set ZORVANE_KEY to a key with the scope admin")
	}
	own, err := f.newClient(f.Key, nil)
	if err != nil {
		return err
	}
	return use(keyStore{owner: "the API key's tenant", createKey: own.CreateOwnKey, listKeys: own.ListOwnKeys, revokeKey: own.RevokeOwnKey})
}
