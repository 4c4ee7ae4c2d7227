package objstore

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const emptyPayloadSHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// rangeGetter sends GetObject with only the SDK's signer. The SDK's client builds its middleware for each call, which
// makes about 380 allocations (journal/read-window.md).
type rangeGetter struct {
	config    S3Config
	transport http.RoundTripper
	signer    *v4.Signer
}

func newRangeGetter(config S3Config, transport http.RoundTripper) rangeGetter {
	return rangeGetter{config, transport, v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })}
}

func (g *rangeGetter) sendRequest(ctx context.Context, name, byteRange string) (*http.Response, error) {
	address := strings.TrimSuffix(g.config.URL, "/") + httpbinding.EscapePath("/"+g.config.Bucket+"/"+name, false)
	if g.config.IsReadOnce {
		address += "?response-cache-control=" + ReadOnceCacheControl
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	credentials, err := g.config.retrieveCredentials(ctx)
	if err != nil {
		return nil, fmt.Errorf("get credentials: %w", err)
	}
	request.Header.Set("Range", byteRange)
	request.Header.Set("X-Amz-Content-Sha256", emptyPayloadSHA256)
	if err := g.signer.SignHTTP(ctx, credentials, request, emptyPayloadSHA256, "s3", g.config.Region, time.Now()); err != nil {
		return nil, err
	}
	return g.transport.RoundTrip(request)
}

// getObject sets only the body and the fields that checkRange reads.
func (b *s3Backend) getObject(ctx context.Context, name, byteRange string) (*s3.GetObjectOutput, error) {
	response, err := b.getter.sendRequest(ctx, name, byteRange) //nolint:bodyclose // The caller closes the body of a success.
	if err != nil {
		return nil, fmt.Errorf("send GetObject: %w", err)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		output := &s3.GetObjectOutput{Body: response.Body, ContentType: new(response.Header.Get("Content-Type"))}
		if contentRange := response.Header.Get("Content-Range"); contentRange != "" {
			output.ContentRange = &contentRange
		}
		if response.ContentLength >= 0 {
			output.ContentLength = &response.ContentLength
		}
		return output, nil
	}
	defer response.Body.Close()
	input := &s3.GetObjectInput{Bucket: b.bucket, Key: &name, Range: &byteRange, ResponseCacheControl: b.cacheControl}
	if response.StatusCode == http.StatusForbidden { // The SDK's client signs with the endpoint's clock, if ours is wrong.
		return b.client.GetObject(ctx, input)
	}
	// The SDK parses the error, and sends nothing.
	return b.client.GetObject(ctx, input, func(options *s3.Options) {
		options.HTTPClient = smithyhttp.ClientDoFunc(func(*http.Request) (*http.Response, error) { return response, nil })
	})
}
