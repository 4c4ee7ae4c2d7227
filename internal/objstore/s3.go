package objstore

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// S3Config describes one S3 endpoint. Nothing is read from the environment or an instance metadata service.
type S3Config struct {
	URL    string
	Bucket string
	Region string
	Keys   AccessKeys
	// TLS configures https connections; nil uses the system's root certificates.
	TLS *tls.Config
}

type s3Backend struct {
	client *s3.Client
	bucket *string
}

// NewS3Backend returns a backend that uses path-style requests with an unsigned payload.
func NewS3Backend(config S3Config) Backend {
	credentials := aws.Credentials{AccessKeyID: config.Keys.AccessKey, SecretAccessKey: config.Keys.SecretKey}
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		TLSClientConfig:     config.TLS,
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConnsPerHost: 512,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	client := s3.New(s3.Options{
		BaseEndpoint: aws.String(config.URL),
		Region:       config.Region,
		UsePathStyle: true,
		Credentials:  aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		HTTPClient: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		Retryer:                      aws.NopRetryer{},
		RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: -1,
	})
	return &s3Backend{client: client, bucket: aws.String(config.Bucket)}
}

func (b *s3Backend) Put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) error {
	reader := &revocableReader{source: body}
	defer reader.revoke()
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket:         b.bucket,
		Key:            &name,
		Body:           io.NewSectionReader(reader, 0, size),
		ContentLength:  &size,
		ChecksumCRC32C: aws.String(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum))),
	}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	return classifyError(err)
}

func (b *s3Backend) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: &name, Range: &byteRange})
	if err != nil {
		return nil, classifyError(err)
	}
	// S3 shortens a range that ends past the object, and a server may ignore the header.
	if actual := aws.ToInt64(output.ContentLength); actual != length || offset > 0 && output.ContentRange == nil {
		return nil, errors.Join(fmt.Errorf("%w: %s returned %d bytes", ErrInvalidRange, byteRange, actual), output.Body.Close())
	}
	return output.Body, nil
}

func (b *s3Backend) Stat(ctx context.Context, name string) (int64, error) {
	output, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: &name})
	if err != nil {
		return 0, classifyError(err)
	}
	return aws.ToInt64(output.ContentLength), nil
}

func (b *s3Backend) List(ctx context.Context, prefix, startAfter string) ([]Info, bool, error) {
	input := &s3.ListObjectsV2Input{Bucket: b.bucket, Prefix: &prefix}
	if startAfter != "" {
		input.StartAfter = &startAfter
	}
	for {
		output, err := b.client.ListObjectsV2(ctx, input)
		if err != nil {
			return nil, false, classifyError(err)
		}
		hasMore := aws.ToBool(output.IsTruncated)
		// S3 may return a truncated page without keys, which gives no name to start after.
		if len(output.Contents) == 0 && hasMore {
			input.ContinuationToken = output.NextContinuationToken
			continue
		}
		page := make([]Info, len(output.Contents))
		for i, object := range output.Contents {
			page[i] = Info{Name: aws.ToString(object.Key), Size: aws.ToInt64(object.Size)}
		}
		return page, hasMore, nil
	}
}

func (b *s3Backend) Delete(ctx context.Context, name string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.bucket, Key: &name})
	if err = classifyError(err); errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// classifyError marks the errors that a retry cannot fix.
func classifyError(err error) error {
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if !isAPIError || !hasResponse {
		return err
	}
	switch apiError.ErrorCode() {
	case "NoSuchKey", "NotFound":
		return ErrNotFound
	case "InvalidRange":
		return ErrInvalidRange
	case "RequestTimeout", "RequestTimeTooSkewed", "IncompleteBody", "BadDigest", "OperationAborted", "ConditionalRequestConflict":
		return err
	}
	if status := response.HTTPStatusCode(); status < 500 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests {
		return fmt.Errorf("%w: %w", errRejected, err)
	}
	return err
}
