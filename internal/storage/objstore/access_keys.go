package objstore

import (
	"encoding/hex"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// AccessKeys are static S3 credentials.
type AccessKeys struct{ AccessKey, SecretKey, SessionToken string }

// DeriveAccessKeys returns the keys of the cluster secret under the access key that every release uses.
func DeriveAccessKeys(credentials *rpc.Credentials) AccessKeys {
	return AccessKeys{AccessKey: "zorvane", SecretKey: hex.EncodeToString(credentials.DeriveKey("object store secret key"))}
}

// DeriveRotationKeys returns the keys of each secret of credentials, under an access key that names the secret. An object-store node
// accepts all of them. During a rotation a client sends the first, since the node's own secret may be either.
func DeriveRotationKeys(credentials *rpc.Credentials) (keys []AccessKeys) {
	for _, secret := range credentials.ListSecrets() {
		accessKey := fmt.Sprintf("zorvane-%.8x", secret.DeriveKey("object store access key"))
		keys = append(keys, AccessKeys{AccessKey: accessKey, SecretKey: DeriveAccessKeys(secret).SecretKey})
	}
	return keys
}

func selectClientKeys(credentials *rpc.Credentials) AccessKeys {
	if keys := DeriveRotationKeys(credentials); len(keys) > 1 {
		return keys[0]
	}
	return DeriveAccessKeys(credentials)
}
