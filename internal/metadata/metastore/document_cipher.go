package metastore

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"path"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	// encryptedFormatVersion is the first byte of an encrypted document. docs/formats/metadata.md has the layout.
	encryptedFormatVersion = 2
	// keyCacheBytes holds the keys of about 100,000 tenants.
	keyCacheBytes = 32 << 20
	// maxKeyLoads bounds the times that one update loads a key. A catalog's first answer can be stale.
	maxKeyLoads = 2
)

var errKeyNeeded = apierror.New(apierror.Unavailable, "document_key_unavailable", "the current key of the tenant's documents is not known")

// DocumentKeySource provides the keys that encrypt tenants' documents.
type DocumentKeySource interface {
	// ReadDocumentKey returns the zero key only if owner certainly has none. With isStale, a newer key may have replaced the result.
	ReadDocumentKey(ctx context.Context, owner tenant.Ref) (key packmeta.DocumentKey, isStale bool, err error)
	CreateDocumentKey(ctx context.Context, owner tenant.Ref) error
}

// documentKeys caches the keys of a source, in memory only.
type documentKeys struct {
	source DocumentKeySource
	cached *cache.Cache[struct{}, packmeta.DocumentKey]
}

// UseDocumentKeys encrypts the documents that the client writes from cluster version 3 on. A client that serves tenants calls it before its first use.
func (c DocumentStore) UseDocumentKeys(source DocumentKeySource) {
	c.documentKeys = &documentKeys{source: source, cached: cache.New[struct{}, packmeta.DocumentKey](keyCacheBytes)}
}

// documentCipher encodes and decodes the documents of one tenant during one call.
type documentCipher struct {
	// keys is nil without UseDocumentKeys.
	keys  *documentKeys
	etcd  *etcdclient.Client
	owner tenant.Ref
	key   packmeta.DocumentKey
	// isCurrent means that key was the tenant's after the values to decode had been written.
	isCurrent bool
}

func (c *connection) newDocumentCipher(owner tenant.Ref) *documentCipher {
	d := &documentCipher{keys: c.documentKeys, etcd: c.etcd, owner: owner}
	if d.keys != nil {
		d.key, _ = d.keys.cached.Get(owner, struct{}{})
	}
	return d
}

// loadKey replaces the key with that of the source.
func (d *documentCipher) loadKey(ctx context.Context) error {
	if d.keys == nil {
		return errKeyNeeded
	}
	key, isStale, err := d.keys.source.ReadDocumentKey(ctx, d.owner)
	if err == nil {
		d.key, d.isCurrent = key, !isStale
		d.keys.cached.Put(d.owner, tenant.DefaultWeight, struct{}{}, key, int64(len(key.Object)+len(key.Secret)))
	}
	return err
}

// loadOrCreateKey is loadKey, but creates a key if the tenant has none.
func (d *documentCipher) loadOrCreateKey(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	if err := d.loadKey(ctx); err != nil || d.key.Object != "" {
		return err
	}
	if err := d.keys.source.CreateDocumentKey(ctx, d.owner); err != nil {
		return err
	}
	return d.loadKey(ctx)
}

// getEntryKey returns the metastore key of the key's entry. A restore can remove that entry while the key is cached.
func (d *documentCipher) getEntryKey() string { return schema.EntryPrefix + d.key.Object }

func (d *documentCipher) getAESKeys(storageKey string) (current, previous []byte) {
	return d.key.GetAESKeys(hasRotatedKey(storageKey))
}

// hasRotatedKey reports whether the document can have event data. A silence has the rotated key only from cluster version 4 on.
func hasRotatedKey(storageKey string) bool {
	return strings.HasPrefix(storageKey, AlertStateKind.prefix) || isSilenceKey(storageKey)
}

func isSilenceKey(storageKey string) bool { return strings.HasPrefix(storageKey, SilenceKind.prefix) }

func newAEAD(aesKey []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(aesKey)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func isEncrypted(stored *mvccpb.KeyValue) bool {
	return len(stored.GetValue()) > 0 && stored.Value[0] == encryptedFormatVersion
}

// decryptValue returns nil unless aesKey has encrypted stored.
func decryptValue(aesKey []byte, stored *mvccpb.KeyValue) (definition []byte) {
	if aead, err := newAEAD(aesKey); err == nil {
		definition, _ = aead.Open(nil, nil, stored.Value[1:], stored.Key)
	}
	return definition
}

// hasPreviousKey reports whether stored is an alert state or a silence from before the last rotation. stored may be nil.
func (d *documentCipher) hasPreviousKey(stored *mvccpb.KeyValue) bool {
	_, previous := d.getAESKeys(string(stored.GetKey()))
	return isEncrypted(stored) && decryptValue(previous, stored) != nil
}

// encode returns the value of the metastore key storageKey, or errKeyNeeded. Release 0.2.0 cannot read an encrypted one.
func (d *documentCipher) encode(storageKey string, definition []byte, clusterVersion int) ([]byte, error) {
	if d.keys == nil || clusterVersion < release.ClusterVersion3 {
		return []byte(schema.EncodeBytes(definition)), nil
	} else if !d.isCurrent {
		return nil, errKeyNeeded
	}
	current, _ := d.getAESKeys(storageKey)
	if isSilenceKey(storageKey) && clusterVersion < release.ClusterVersion4 {
		current, _ = d.key.GetAESKeys(false)
	}
	aead, err := newAEAD(current)
	if err != nil {
		return nil, err
	}
	return aead.Seal([]byte{encryptedFormatVersion}, nil, definition, []byte(storageKey)), nil
}

// decodeWithKey returns errKeyNeeded if the key that it has does not decrypt stored, and may be outdated. The definition is nil if stored is
// nil, or if its key no longer exists, which has erased it.
func (d *documentCipher) decodeWithKey(stored *mvccpb.KeyValue) (document Document, err error) {
	if stored == nil {
		return Document{}, nil
	}
	if document.ID = path.Base(string(stored.Key)); !isEncrypted(stored) {
		document.Definition, err = schema.DecodeBytes(stored)
		return document, err
	}
	current, previous := d.getAESKeys(string(stored.Key))
	if document.Definition = decryptValue(current, stored); document.Definition == nil {
		document.Definition = decryptValue(previous, stored)
	}
	if permanent, _ := d.key.GetAESKeys(false); document.Definition == nil && isSilenceKey(string(stored.Key)) {
		document.Definition = decryptValue(permanent, stored)
	}
	if document.Definition == nil && !d.isCurrent {
		return document, errKeyNeeded
	}
	return document, nil
}

// decode is decodeWithKey, but loads the key if it needs to. stored must have been read before the first call. If a rotation has since
// removed the AES key of stored, it decodes the value that has replaced stored.
func (d *documentCipher) decode(ctx context.Context, stored *mvccpb.KeyValue) (Document, error) {
	for {
		document, err := d.decodeWithKey(stored)
		if errors.Is(err, errKeyNeeded) {
			if err = d.loadKey(ctx); err == nil {
				document, err = d.decodeWithKey(stored)
			}
		}
		if err != nil || document.Definition != nil || !isEncrypted(stored) || !hasRotatedKey(string(stored.Key)) {
			return document, err
		}
		response, err := d.etcd.ReadKeys(ctx, string(stored.Key))
		if err != nil || len(response.Kvs) == 0 || response.Kvs[0].ModRevision == stored.ModRevision {
			return document, err
		}
		stored, d.isCurrent = response.Kvs[0], false
	}
}

// decodeAll decodes documents of the tenant, and omits the erased ones.
func (d *documentCipher) decodeAll(ctx context.Context, results []*mvccpb.KeyValue) ([]Document, error) {
	documents := make([]Document, 0, len(results))
	for _, stored := range results {
		document, err := d.decode(ctx, stored)
		if err != nil {
			return nil, err
		} else if document.Definition != nil {
			documents = append(documents, document)
		}
	}
	return documents, nil
}
