package objstore

import (
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"
)

// S3Config describes one S3 endpoint. Only Provider and Proxy can read the environment or an instance metadata service.
type S3Config struct {
	URL    string
	Bucket string
	Region string
	Keys   AccessKeys
	// Provider, if set, replaces Keys.
	Provider aws.CredentialsProvider
	// Proxy is that of [http.Transport].
	Proxy func(*http.Request) (*url.URL, error)
	// TLS configures https connections; nil uses the system's root certificates.
	TLS *tls.Config
	// IsReadOnce marks each GET with [ReadOnceCacheControl].
	IsReadOnce bool
	// Encryption and KMSKeyID, if set, are the server-side encryption headers of each upload.
	Encryption, KMSKeyID string
	// requestCounts may be nil.
	requestCounts *prometheus.CounterVec
}

// ReadOnceCacheControl is the response-cache-control parameter of a GET for which the object-store role bypasses its page cache.
const ReadOnceCacheControl = "no-store"

type s3Backend struct {
	*headerRecorder
	client        *s3.Client
	getter        rangeGetter
	bucket        *string
	cacheControl  *string
	encryption    types.ServerSideEncryption
	kmsKeyID      *string
	usesBucketKey *bool
}

// NewS3Backend returns a backend that uses path-style requests with an unsigned payload.
func NewS3Backend(config S3Config) Backend { return newS3Backend(config) }

func (c S3Config) retrieveCredentials(ctx context.Context) (aws.Credentials, error) {
	if c.Provider != nil {
		return c.Provider.Retrieve(ctx)
	}
	return aws.Credentials{AccessKeyID: c.Keys.AccessKey, SecretAccessKey: c.Keys.SecretKey, SessionToken: c.Keys.SessionToken}, nil
}

// omitAcceptEncoding keeps the SDK from adding and signing Accept-Encoding. Google Cloud Storage and some proxies rewrite that
// header, which invalidates the signature.
func omitAcceptEncoding(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

func newS3Backend(config S3Config) *s3Backend {
	transport := &http.Transport{
		Proxy:               config.Proxy,
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		TLSClientConfig:     config.TLS,
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConnsPerHost: 512,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	recorder := &headerRecorder{transport: transport}
	if config.requestCounts != nil {
		recorder.transport = countingTransport{transport, config.requestCounts}
	}
	client := s3.New(s3.Options{
		BaseEndpoint: aws.String(config.URL),
		Region:       config.Region,
		UsePathStyle: true,
		Credentials:  aws.CredentialsProviderFunc(config.retrieveCredentials),
		APIOptions:   []func(*middleware.Stack) error{omitAcceptEncoding},
		HTTPClient: &http.Client{
			Transport:     recorder,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		Retryer:                      aws.NopRetryer{},
		RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: -1,
	})
	backend := &s3Backend{headerRecorder: recorder, client: client, getter: newRangeGetter(config, recorder), bucket: aws.String(config.Bucket)}
	if config.IsReadOnce {
		backend.cacheControl = aws.String(ReadOnceCacheControl)
	}
	if backend.encryption = types.ServerSideEncryption(config.Encryption); backend.encryption == types.ServerSideEncryptionAwsKms {
		backend.usesBucketKey = aws.Bool(true) // Without it, every read is a billed call to KMS.
	}
	if config.KMSKeyID != "" {
		backend.kmsKeyID = &config.KMSKeyID
	}
	return backend
}

// digest holds the value of one checksum header.
type digest struct{ crc32c, md5 *string }

// digestAlgorithm returns the digest of size bytes of body, whose CRC32C is checksum.
type digestAlgorithm func(body io.ReaderAt, size int64, checksum uint32) (digest, error)

func formatCRC32C(_ io.ReaderAt, _ int64, checksum uint32) (digest, error) {
	return digest{crc32c: new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum)))}, nil
}

func computeMD5(body io.ReaderAt, size int64, _ uint32) (digest, error) {
	hash := md5.New()
	_, err := io.CopyN(hash, io.NewSectionReader(body, 0, size), size)
	return digest{md5: new(base64.StdEncoding.EncodeToString(hash.Sum(nil)))}, err
}

func (b *s3Backend) Put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) error {
	expected, _ := formatCRC32C(body, size, checksum) // It cannot fail.
	return b.putWithDigest(ctx, name, body, size, expected)
}

func (b *s3Backend) putWithDigest(ctx context.Context, name string, body io.ReaderAt, size int64, expected digest) error {
	reader := &revocableReader{source: body}
	defer reader.revoke()
	output, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket:         b.bucket,
		Key:            &name,
		Body:           io.NewSectionReader(reader, 0, size),
		ContentLength:  &size,
		ChecksumCRC32C: expected.crc32c,
		ContentMD5:     expected.md5,
		Metadata:       getUploadMetadata(ctx),

		ServerSideEncryption: b.encryption,
		SSEKMSKeyId:          b.kmsKeyID,
		BucketKeyEnabled:     b.usesBucketKey,
	}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	if err == nil && output.ETag == nil {
		return fmt.Errorf("%w: the reply to PutObject has no ETag", errNotS3)
	}
	return classifyError(err)
}

func (b *s3Backend) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
	output, err := b.getObject(ctx, name, byteRange)
	if err != nil {
		return nil, classifyError(err)
	}
	if err := checkRange(output, offset, length); err != nil {
		return nil, errors.Join(fmt.Errorf("request for %s: %w", byteRange, err), output.Body.Close())
	}
	return output.Body, nil
}

// checkRange returns nil if the body of output starts with the length bytes at offset. It returns ErrInvalidRange only for a
// reply that shows the object to be too short, because callers take that for a damaged copy.
func checkRange(output *s3.GetObjectOutput, offset, length int64) error {
	first, last := int64(0), int64(math.MaxInt64)
	if output.ContentRange != nil {
		if _, err := fmt.Sscanf(*output.ContentRange, "bytes %d-%d", &first, &last); err != nil {
			return fmt.Errorf("parse Content-Range %q: %w", *output.ContentRange, err)
		}
	} else if output.ContentLength != nil { // HTTP lets a server ignore the range and send the whole object.
		last = *output.ContentLength - 1
	}
	switch {
	case isWebPage(aws.ToString(output.ContentType)):
		return fmt.Errorf("%w: the reply is a web page", errNotS3)
	case last < offset+length-1 && output.ContentRange == nil:
		return fmt.Errorf("%w: the reply has %d bytes and no Content-Range", errNotS3, last+1)
	case first != offset:
		return fmt.Errorf("%w: the reply starts at byte %d", errNotS3, first)
	case last < offset+length-1: // S3 shortens a range that ends past the object.
		return fmt.Errorf("%w: the reply ends at byte %d", ErrInvalidRange, last)
	}
	return nil
}

// isWebPage reports whether contentType is that of a proxy's page. No object has that type.
func isWebPage(contentType string) bool {
	return strings.HasPrefix(contentType, "text/html")
}

func (b *s3Backend) Stat(ctx context.Context, name string) (int64, error) {
	output, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: &name})
	switch err = classifyError(err); {
	case errors.Is(err, ErrNotFound):
		return 0, b.confirmNotFound(ctx, name)
	case err != nil:
		return 0, err
	case output.LastModified == nil && output.ETag == nil, isWebPage(aws.ToString(output.ContentType)):
		return 0, fmt.Errorf("%w: the reply to HeadObject describes no object", errNotS3)
	}
	return aws.ToInt64(output.ContentLength), nil
}

// confirmNotFound always returns an error, which is ErrNotFound only if S3 reports that. A 404 to HEAD has no error code, and may be a proxy's.
func (b *s3Backend) confirmNotFound(ctx context.Context, name string) error {
	body, err := b.Get(ctx, name, 0, 1)
	if err != nil {
		return err
	}
	return errors.Join(errors.New("the object exists, but HeadObject did not find it"), body.Close())
}

func (b *s3Backend) List(ctx context.Context, prefix, token string) ([]Info, string, error) {
	input := &s3.ListObjectsV2Input{Bucket: b.bucket, Prefix: &prefix}
	if token != "" {
		input.ContinuationToken = &token
	}
	output, err := b.client.ListObjectsV2(ctx, input)
	if err != nil {
		return nil, "", classifyError(err)
	}
	// The SDK reads any body without the expected elements as an empty listing.
	if output.IsTruncated == nil && output.Name == nil {
		return nil, "", fmt.Errorf("%w: the reply to ListObjectsV2 is not a listing", errNotS3)
	}
	var nextToken string
	if aws.ToBool(output.IsTruncated) {
		if nextToken = aws.ToString(output.NextContinuationToken); nextToken == "" || nextToken == token {
			return nil, "", fmt.Errorf("%w: a truncated listing has no new NextContinuationToken", errNotS3)
		}
	}
	page := make([]Info, len(output.Contents))
	for i, object := range output.Contents {
		page[i] = Info{Name: aws.ToString(object.Key), Size: aws.ToInt64(object.Size)}
	}
	return page, nextToken, nil
}

// errNotS3 marks a successful reply that S3 would not send, such as the default page of a proxy or of a wrong port.
var errNotS3 = fmt.Errorf("%w: the endpoint does not behave as S3", errRejected)

// errDigestMismatch marks an upload whose body did not match its checksum header. A retry can fix it.
var errDigestMismatch = errors.New("the upload was corrupted in transit")

// transientErrorCodes are the other codes with a 4xx status that a retry can fix, beside the SDK's throttling codes.
var transientErrorCodes = []string{"RequestTimeout", "RequestTimeTooSkewed", "IncompleteBody", "OperationAborted", "ConditionalRequestConflict"}

// classifyError marks the errors that a retry cannot fix.
func classifyError(err error) error {
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	responseError, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if !isAPIError || !hasResponse {
		return err
	}
	code, response := apiError.ErrorCode(), responseError.Response
	_, isThrottle := retry.DefaultThrottleErrorCodes[code]
	switch status := response.StatusCode; {
	// Only the reply to HEAD has no body for a code. Any other 404 may be a proxy's, and says nothing about the object.
	case code == "NoSuchKey", status == http.StatusNotFound && response.Request.Method == http.MethodHead:
		return ErrNotFound
	case status == http.StatusRequestedRangeNotSatisfiable && (code == "InvalidRange" || response.ContentLength == 0):
		return ErrInvalidRange
	case code == "BadDigest", code == "XAmzContentChecksumMismatch": // The second is MinIO's name for the first.
		return fmt.Errorf("%w: %w", errDigestMismatch, err)
	case isThrottle, status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return fmt.Errorf("%w: %w", errThrottled, err)
	case status == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	case status >= 500 && status != http.StatusNotImplemented, status == http.StatusRequestTimeout, slices.Contains(transientErrorCodes, code):
		return err
	}
	if region := response.Header.Get("X-Amz-Bucket-Region"); region != "" {
		return fmt.Errorf("%w: %w (the bucket is in region %s)", errRejected, err, region)
	}
	return fmt.Errorf("%w: %w", errRejected, err)
}
