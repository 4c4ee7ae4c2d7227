package objstore

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/rpc"
)

// AccessKeys are static S3 credentials.
type AccessKeys struct{ AccessKey, SecretKey string }

// DeriveAccessKeys returns the keys that the cluster's object-store nodes accept.
func DeriveAccessKeys(credentials *rpc.Credentials) AccessKeys {
	return AccessKeys{AccessKey: "zorvane", SecretKey: hex.EncodeToString(credentials.DeriveKey("object store secret key"))}
}

// BucketFlags are the flags that the object-store role shares with its clients.
type BucketFlags struct {
	Bucket string `name:"object-bucket" default:"zorvane" help:"S3 bucket."`
	Region string `name:"object-region" default:"us-east-1" help:"S3 region."`
}

// Flags are the command-line flags of a role that uses the object store. Embed them in a kong command.
type Flags struct {
	Endpoints []string `name:"object-endpoints" required:"" placeholder:"[NAME=]URL" help:"S3 endpoints. Metadata records each copy by NAME (default: the URL's host and port), so keep names stable."`
	BucketFlags
	Copies    int    `name:"object-copies" default:"2" help:"Copies of each object, at most one per endpoint."`
	AccessKey string `name:"object-access-key" help:"Access key of an external S3 service (default: derived from the cluster secret, for the object-store role)."`
	SecretKey string `name:"object-secret-key" help:"Secret key of an external S3 service."`
	// IsReadOnce tells object-store nodes that this role reads no byte twice.
	IsReadOnce bool `kong:"-"`
}

// Open returns the store that the flags describe. Without explicit keys the endpoints are
// object-store nodes: the keys and the TLS certificates come from credentials.
func (f Flags) Open(credentials *rpc.Credentials) (*Store, error) {
	config := S3Config{Bucket: f.Bucket, Region: f.Region, Keys: AccessKeys{AccessKey: f.AccessKey, SecretKey: f.SecretKey}}
	switch {
	case len(f.Endpoints) == 0:
		return nil, errors.New("--object-endpoints is empty")
	case f.Copies < 1:
		return nil, fmt.Errorf("--object-copies is %d, expected at least 1", f.Copies)
	case (f.AccessKey == "") != (f.SecretKey == ""):
		return nil, errors.New("--object-access-key and --object-secret-key must be set together")
	case f.AccessKey == "":
		config.Keys, config.TLS, config.IsReadOnce = DeriveAccessKeys(credentials), credentials.ClientTLSConfig(), f.IsReadOnce
	}
	var endpoints []Endpoint
	for _, value := range f.Endpoints {
		location, address, hasName := strings.Cut(value, "=")
		if !hasName {
			address = value
		}
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || location == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("--object-endpoints value %q is not [NAME=]http(s)://HOST[:PORT]", value)
		}
		if !hasName {
			location = parsed.Host
		}
		if slices.ContainsFunc(endpoints, func(e Endpoint) bool { return e.Location == location }) {
			return nil, fmt.Errorf("--object-endpoints names %q twice", location)
		}
		config.URL = address
		endpoints = append(endpoints, Endpoint{Location: location, Backend: NewS3Backend(config)})
	}
	return NewStore(endpoints, f.Copies), nil
}
