package signin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/platform/clock"
)

const (
	// A key set is read again after its max-age, within these bounds. The lower one is the pace of metadataClient.
	minKeySetLifetime, maxKeySetLifetime = time.Second, 5 * time.Minute
	// While the provider fails, an expired set is used up to maxKeySetAge, and is read again every keySetRetryInterval.
	maxKeySetAge, keySetRetryInterval = time.Hour, 10 * time.Second
	maxKeySetBytes                    = 1 << 20
)

var errKeysUnavailable = errors.New("its signing keys cannot be read")

// signatureAlgorithms are those with a public key. The verifier has already checked a token's against the provider's list.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.ES256, jose.ES384, jose.ES512, jose.PS256, jose.PS384, jose.PS512, jose.EdDSA,
}

// keySet is an oidc.KeySet that expires. That of the library keeps a withdrawn key until it meets a token of an unknown one.
type keySet struct {
	client *http.Client
	url    string
	reads  singleflight.Group
	cached atomic.Pointer[publishedKeys]
}

// publishedKeys is one reply of the provider. It is due to be read again at the age of lifetime.
type publishedKeys struct {
	keys     []jose.JSONWebKey
	readTime time.Time
	lifetime time.Duration
}

func (p *publishedKeys) getAge() time.Duration { return clock.GetMaxElapsedTime(p.readTime) }

func (p *publishedKeys) verifySignature(token *jose.JSONWebSignature) ([]byte, error) {
	for _, key := range p.keys {
		if id := token.Signatures[0].Header.KeyID; id == "" || id == key.KeyID {
			if payload, err := token.Verify(&key); err == nil {
				return payload, nil
			}
		}
	}
	return nil, errors.New("no key of the provider has signed it")
}

// VerifySignature returns the payload of encoded. The error is errKeysUnavailable if the provider may have a key for it.
func (s *keySet) VerifySignature(_ context.Context, encoded string) (payload []byte, _ error) {
	token, err := jose.ParseSignedCompact(encoded, signatureAlgorithms)
	if err != nil {
		return nil, err
	}
	cached, isSigned := s.cached.Load(), false
	if cached != nil {
		payload, err = cached.verifySignature(token)
		if isSigned = err == nil; isSigned && cached.getAge() < cached.lifetime {
			return payload, nil
		}
	}
	current, err, _ := s.reads.Do("", func() (any, error) { return s.refreshKeys() })
	switch {
	case err == nil:
		return current.(*publishedKeys).verifySignature(token)
	case isSigned && cached.getAge() < maxKeySetAge:
		return payload, nil
	}
	return nil, fmt.Errorf("%w: %w", errKeysUnavailable, err)
}

func (s *keySet) refreshKeys() (*publishedKeys, error) {
	current, err := s.fetchKeys()
	if err == nil {
		s.cached.Store(current)
	} else if cached := s.cached.Load(); cached != nil {
		extended := *cached
		extended.lifetime = min(max(cached.lifetime, cached.getAge()+keySetRetryInterval), maxKeySetAge)
		s.cached.Store(&extended)
	}
	return current, err
}

func (s *keySet) fetchKeys() (*publishedKeys, error) {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, s.url, nil) // Several callers share it, and the client has a timeout.
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	published := &publishedKeys{readTime: time.Now()}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	var body struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&body); err != nil {
		return nil, err
	}
	for _, encoded := range body.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil { // RFC 7517, section 5, ignores a key that is not understood.
			published.keys = append(published.keys, key)
		}
	}
	published.lifetime = getKeySetLifetime(response.Header)
	return published, nil
}

func getKeySetLifetime(header http.Header) time.Duration {
	lifetime := maxKeySetLifetime
	ageSeconds, _ := strconv.ParseUint(header.Get("Age"), 10, 31) // It is 0 if absent.
	for directive := range strings.SplitSeq(strings.ToLower(strings.Join(header.Values("Cache-Control"), ",")), ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(directive), "="); name {
		case "no-cache", "no-store":
			lifetime = 0
		case "max-age":
			seconds, _ := strconv.ParseUint(strings.Trim(value, `"`), 10, 31) // It is 0 if invalid, and the maximum if too large.
			lifetime = min(lifetime, (time.Duration(seconds)-time.Duration(ageSeconds))*time.Second)
		}
	}
	return max(lifetime, minKeySetLifetime)
}
