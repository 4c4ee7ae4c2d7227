package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

// documentKeyHedgeDelay is how long one catalog may take for a key before the next is asked too.
const documentKeyHedgeDelay = 200 * time.Millisecond

// The procedures behind [Client.ReadDocumentKey], which every catalog serves, and [Client.CreateDocumentKey], which the controller does.
var (
	ReadDocumentKeyProcedure   = rpc.Procedure[tenant.Ref, DocumentKeyResponse]("catalog/ReadDocumentKey")
	CreateDocumentKeyProcedure = rpc.Procedure[tenant.Ref, struct{}]("catalog/CreateDocumentKey")
)

// DocumentKeyResponse is a tenant's key at one snapshot.
type DocumentKeyResponse struct {
	Key packmeta.DocumentKey
	// IsStale means that the snapshot may be older than the request.
	IsStale bool
}

// ReadDocumentKey returns the key of owner from the first catalog that has it, or that knows that there is none. It needs no metastore quorum.
func (c *Client) ReadDocumentKey(ctx context.Context, owner tenant.Ref) (key packmeta.DocumentKey, isStale bool, err error) {
	type attempt struct {
		response *DocumentKeyResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	catalogs := c.rankCatalogs()
	attempts := make(chan attempt, len(catalogs))
	err = errNoCatalog
	for startedCount, endedCount := 0, 0; endedCount < len(catalogs); {
		if startedCount < len(catalogs) {
			go func(url string) {
				response, err := ReadDocumentKeyProcedure.Call(ctx, c.rpc, url, &owner)
				attempts <- attempt{response, err}
			}(catalogs[startedCount].URL)
			startedCount++
		}
		select {
		case <-time.After(documentKeyHedgeDelay):
		case ended := <-attempts:
			if endedCount++; ended.err == nil {
				return ended.response.Key, ended.response.IsStale, nil
			}
			err = ended.err
		}
	}
	return key, false, newDocumentKeyError("read", err)
}

// CreateDocumentKey returns once owner has a key.
func (c *Client) CreateDocumentKey(ctx context.Context, owner tenant.Ref) error {
	return newDocumentKeyError("created", clusterview.CallController(ctx, c.getView, func(ctx context.Context, url string) error {
		_, err := CreateDocumentKeyProcedure.Call(ctx, c.rpc, url, &owner)
		return err
	}))
}

// CodeDocumentKeyUnavailable is the code of the errors of the calls for keys.
const CodeDocumentKeyUnavailable = "document_key_unavailable"

func newDocumentKeyError(action string, err error) error {
	if err == nil {
		return nil
	}
	return apierror.New(apierror.Unavailable, CodeDocumentKeyUnavailable, "the key that encrypts the tenant's documents could not be %s: %v", action, err)
}
