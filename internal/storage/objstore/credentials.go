package objstore

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"golang.org/x/sync/singleflight"
)

const (
	// renewalWindow is how long before their expiry temporary credentials are renewed.
	renewalWindow = 10 * time.Minute
	// renewalInterval is the least time between two renewals of valid credentials. A provider may fail, or return the same ones.
	renewalInterval = 30 * time.Second
	// renewalRequestTimeout bounds each request to a provider, and renewalTimeout a renewal with its retries.
	renewalRequestTimeout = 5 * time.Second
	renewalTimeout        = 20 * time.Second
)

// loadAWSCredentials returns the SDK's chain of providers, once it has yielded credentials.
func loadAWSCredentials(region string) (aws.CredentialsProvider, error) {
	// The SDK's cache shares one call that ignores cancellation, so only the client's timeout ends a request that hangs.
	config, err := awsconfig.LoadDefaultConfig(context.Background(), awsconfig.WithRegion(region),
		awsconfig.WithHTTPClient(awshttp.NewBuildableClient().WithTimeout(renewalRequestTimeout)))
	if err != nil {
		return nil, err
	}
	provider := &renewingProvider{source: aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
		if cache, isCache := config.Credentials.(*aws.CredentialsCache); isCache {
			cache.Invalidate()
		}
		return config.Credentials.Retrieve(ctx)
	})}
	_, err = provider.Retrieve(context.Background())
	return provider, err
}

// renewingProvider renews the credentials of source in the background.
//
// Invariant: while the last credentials are valid, Retrieve returns them at once, whatever source does.
type renewingProvider struct {
	source  aws.CredentialsProvider
	renewal singleflight.Group

	mutex       sync.Mutex // guards the fields below
	current     aws.Credentials
	nextRenewal time.Time
}

// Retrieve implements [aws.CredentialsProvider].
func (p *renewingProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	p.mutex.Lock()
	current := p.current
	isDue := current.CanExpire && time.Until(current.Expires) < renewalWindow && !time.Now().Before(p.nextRenewal)
	if isDue {
		p.nextRenewal = time.Now().Add(renewalInterval)
	}
	p.mutex.Unlock()
	if current.HasKeys() && !current.Expired() {
		if isDue {
			p.renewal.DoChan("", p.renewCredentials)
		}
		return current, nil
	}
	select {
	case result := <-p.renewal.DoChan("", p.renewCredentials):
		return result.Val.(aws.Credentials), result.Err
	case <-ctx.Done():
		return aws.Credentials{}, fmt.Errorf("wait for the renewal of expired credentials: %w", ctx.Err())
	}
}

func (p *renewingProvider) renewCredentials() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout)
	defer cancel()
	renewed, err := p.source.Retrieve(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.current = renewed
	} else if p.current.HasKeys() {
		slog.Warn("the object store's credentials cannot be renewed", "expiry", p.current.Expires, "error", err)
	}
	return renewed, err
}
