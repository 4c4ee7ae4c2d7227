package objstore

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// AccessKeys are static S3 credentials.
type AccessKeys struct{ AccessKey, SecretKey string }

// DeriveAccessKeys returns the credentials that the object-store role accepts in a cluster with the given secret.
func DeriveAccessKeys(clusterSecret string) AccessKeys {
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("zorvane object store secret key"))
	return AccessKeys{AccessKey: "zorvane", SecretKey: hex.EncodeToString(mac.Sum(nil))}
}

// BucketFlags are the flags that the object-store role shares with its clients.
type BucketFlags struct {
	Bucket string `name:"object-bucket" env:"ZORVANE_OBJECT_BUCKET" default:"zorvane" help:"S3 bucket."`
	Region string `name:"object-region" env:"ZORVANE_OBJECT_REGION" default:"us-east-1" help:"S3 region."`
}

// Flags are the command-line flags of a role that uses the object store. Embed them in a kong command.
type Flags struct {
	Endpoints []string `name:"object-endpoints" env:"ZORVANE_OBJECT_ENDPOINTS" required:"" placeholder:"[NAME=]URL" help:"S3 endpoints. Metadata records each copy by NAME (default: the URL's host and port), so keep names stable."`
	BucketFlags
	Copies    int    `name:"object-copies" env:"ZORVANE_OBJECT_COPIES" default:"2" help:"Copies of each object, at most one per endpoint."`
	AccessKey string `name:"object-access-key" env:"ZORVANE_OBJECT_ACCESS_KEY" help:"Access key of an external S3 service (default: derived from the cluster secret, for the object-store role)."`
	SecretKey string `name:"object-secret-key" env:"ZORVANE_OBJECT_SECRET_KEY" help:"Secret key of an external S3 service."`
}

// Open returns the store that the flags describe. Without explicit keys the endpoints are
// object-store nodes: the keys come from clusterSecret, and https uses clusterTLS.
func (f Flags) Open(clusterSecret string, clusterTLS *tls.Config) (*Store, error) {
	config := S3Config{Bucket: f.Bucket, Region: f.Region, Keys: AccessKeys{AccessKey: f.AccessKey, SecretKey: f.SecretKey}}
	switch {
	case len(f.Endpoints) == 0:
		return nil, errors.New("--object-endpoints is empty")
	case f.Copies < 1:
		return nil, fmt.Errorf("--object-copies is %d, expected at least 1", f.Copies)
	case (f.AccessKey == "") != (f.SecretKey == ""):
		return nil, errors.New("--object-access-key and --object-secret-key must be set together")
	case f.AccessKey == "":
		config.Keys, config.TLS = DeriveAccessKeys(clusterSecret), clusterTLS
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
