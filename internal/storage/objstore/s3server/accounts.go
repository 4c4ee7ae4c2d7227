package s3server

import (
	"github.com/versity/versitygw/auth"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// accounts adds keys with full access to the root account.
type accounts struct {
	auth.IAMService
	otherKeys []objstore.AccessKeys
}

func (a accounts) GetUserAccount(accessKey string) (auth.Account, error) {
	for _, keys := range a.otherKeys {
		if keys.AccessKey == accessKey {
			return auth.Account{Access: keys.AccessKey, Secret: keys.SecretKey, Role: auth.RoleAdmin}, nil
		}
	}
	return a.IAMService.GetUserAccount(accessKey)
}
