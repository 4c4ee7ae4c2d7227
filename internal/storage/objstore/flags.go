package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// BucketFlags are the flags that the object-store role shares with its clients.
type BucketFlags struct {
	Bucket string `name:"object-bucket" default:"zorvane" help:"S3 bucket."`
	Region string `name:"object-region" default:"us-east-1" help:"S3 region."`
}

// Flags are the command-line flags of a role that uses the object store. Embed them in a kong command.
type Flags struct {
	Endpoints []string `name:"object-endpoints" required:"" placeholder:"[NAME=]URL" help:"S3 endpoints. Metadata records each copy by NAME (default: the URL's host and port), so keep names stable."`
	ClientFlags
}

// OptionalFlags are the [Flags] of a role that also works without the object store.
type OptionalFlags struct {
	Endpoints []string `name:"object-endpoints" placeholder:"[NAME=]URL" help:"S3 endpoints for the bulk path, as on the writers. Without them, every record is appended inline."`
	ClientFlags
}

// ClientFlags are the flags that all endpoints share.
type ClientFlags struct {
	BucketFlags
	Copies             int    `name:"object-copies" default:"2" help:"Copies of each object, at most one per endpoint."`
	AccessKey          string `name:"object-access-key" help:"Access key of an external S3 service (default: derived from the cluster secret, for the object-store role)."`
	SecretKey          string `name:"object-secret-key" help:"Secret key of an external S3 service."`
	SessionToken       string `name:"object-session-token" help:"Session token, if those keys are temporary."`
	UsesAWSCredentials bool   `name:"object-aws-credentials" help:"Get and renew the credentials of an external S3 service through the AWS SDK's providers: AWS_* variables, profiles, web identity, and container or instance roles."`
	Encryption         string `name:"object-encryption" enum:",AES256,aws:kms" default:"" help:"Server-side encryption that each upload to an external S3 service asks for: AES256 or aws:kms (default: the bucket's)."`
	KMSKeyID           string `name:"object-kms-key-id" help:"ID or ARN of the key for aws:kms (default: the service's key)."`
	// IsReadOnly declares, for the test at a node's start, that this role writes no object.
	IsReadOnly bool `kong:"-"`
	// IsReadOnce is a hint to object-store nodes that this role reads no byte twice.
	IsReadOnce bool `kong:"-"`
	// ConfirmProbe, if set, is the last step of that test. It returns nil if the cluster's readers find the object name at location,
	// and an error that wraps [ErrForeignEndpoint] if they do not.
	ConfirmProbe func(ctx context.Context, location, name string) error `kong:"-"`
}

// IsExternal reports whether the endpoints belong to an external service, and not to the object-store role.
func (f ClientFlags) IsExternal() bool { return f.AccessKey != "" || f.UsesAWSCredentials }

// buildConfig returns the settings that all endpoints share, and names the source of their credentials. Without a flag for
// credentials the endpoints are object-store nodes: the keys and the TLS certificates come from credentials.
func (f Flags) buildConfig(credentials *rpc.Credentials) (config S3Config, source string, err error) {
	config = S3Config{Bucket: f.Bucket, Region: f.Region, Proxy: http.ProxyFromEnvironment, Encryption: f.Encryption, KMSKeyID: f.KMSKeyID}
	switch {
	case f.KMSKeyID != "" && f.Encryption != "aws:kms":
		return config, "", errors.New("--object-kms-key-id requires --object-encryption aws:kms")
	case f.Encryption != "" && !f.IsExternal():
		return config, "", errors.New("--object-encryption requires the credentials of an external S3 service: the object-store role does not encrypt")
	case (f.AccessKey == "") != (f.SecretKey == ""):
		return config, "", errors.New("--object-access-key and --object-secret-key must be set together")
	case f.AccessKey == "" && f.SessionToken != "":
		return config, "", errors.New("--object-session-token requires --object-access-key and --object-secret-key")
	case f.AccessKey != "" && f.UsesAWSCredentials:
		return config, "", errors.New("--object-access-key and --object-aws-credentials exclude each other")
	case f.AccessKey != "":
		config.Keys = AccessKeys{AccessKey: f.AccessKey, SecretKey: f.SecretKey, SessionToken: f.SessionToken}
		return config, "--object-access-key and --object-secret-key", nil
	case f.UsesAWSCredentials:
		if config.Provider, err = loadAWSCredentials(f.Region); err != nil {
			return config, "", fmt.Errorf("load --object-aws-credentials: %w", err)
		}
		return config, "--object-aws-credentials", nil
	}
	config.Keys, config.TLS, config.IsReadOnce, config.Proxy = selectClientKeys(credentials), credentials.ClientTLSConfig(), f.IsReadOnce, nil
	return config, "--secret, as --object-access-key is not set", nil
}

// Open returns the store that the flags describe. It sends no request to an endpoint.
func (f Flags) Open(credentials *rpc.Credentials) (*Store, error) {
	if len(f.Endpoints) == 0 {
		return nil, errors.New("--object-endpoints is empty")
	}
	if f.Copies < 1 {
		return nil, fmt.Errorf("--object-copies is %d, expected at least 1", f.Copies)
	}
	config, credentialsSource, err := f.buildConfig(credentials)
	if err != nil {
		return nil, err
	}
	traffic := newTraffic()
	config.requestCounts = traffic.requestCounts
	var endpoints []Endpoint
	backends := make([]*checkedBackend, len(f.Endpoints))
	locationsByAddress := map[string]string{}
	for index, value := range f.Endpoints {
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
		canonicalAddress := strings.ToLower(parsed.Host) + strings.TrimRight(parsed.Path, "/")
		if other, exists := locationsByAddress[canonicalAddress]; exists {
			return nil, fmt.Errorf("--object-endpoints gives %q and %q the same URL, so both copies of an object could be in one store", other, location)
		}
		config.URL, locationsByAddress[canonicalAddress] = address, location
		settings := fmt.Sprintf("--object-endpoints %s (--object-bucket %s, --object-region %s, credentials from %s)", parsed.Redacted(), f.Bucket, f.Region, credentialsSource)
		backend := newCheckedBackend(location, config, settings)
		backend.confirmProbe, backend.siblings, backends[index] = f.ConfirmProbe, backends, backend
		endpoints = append(endpoints, Endpoint{Location: location, Backend: backend})
	}
	return newStore(endpoints, f.Copies, traffic), nil
}
