package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func TestRequestsKeepValidCredentialsWhileRenewalsFail(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"error": func(context.Context) error { return errors.New("internal error") },
		"no reply": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				var callCount, issueCount atomic.Int64
				provider := &renewingProvider{source: aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
					if callCount.Add(1) > 1 && time.Since(start) < 58*time.Minute {
						return aws.Credentials{}, fail(ctx)
					}
					return aws.Credentials{AccessKeyID: fmt.Sprint("key-", issueCount.Add(1)), SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
				})}
				for elapsed := time.Duration(0); elapsed < 70*time.Minute; elapsed += time.Second {
					credentials, err := provider.Retrieve(t.Context())
					require.NoError(t, err)
					require.False(t, credentials.Expired())
					require.Equal(t, elapsed, time.Since(start), "no request waits")
					time.Sleep(time.Second)
				}
				require.EqualValues(t, 2, issueCount.Load())
				require.InDelta(t, 18, callCount.Load(), 1, "one call at the start, and one every 30 s from minute 50 to 58")
			})
		})
	}
}

func TestExpiredCredentialsAreNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sourceErr error
		provider := &renewingProvider{source: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, sourceErr
		})}
		_, err := provider.Retrieve(t.Context())
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		sourceErr = errors.New("access denied")
		_, err = provider.Retrieve(t.Context())
		require.ErrorIs(t, err, sourceErr)
		sourceErr = nil
		credentials, err := provider.Retrieve(t.Context())
		require.NoError(t, err)
		require.False(t, credentials.Expired())
	})
}
