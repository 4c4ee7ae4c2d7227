package worker

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// GetStore returns the object store that w reads.
func (w *Worker) GetStore() *objstore.Store { return w.store }

// ReadObject reads from an object that is not a file, within the tenant's share of reads. It is a tokenindex.ReadFunc.
func (q *Query) ReadObject(ctx context.Context, object objstore.Object, location string, offset, size int64) ([]byte, error) {
	reader := fileReader{query: q, file: &catalogclient.File{Object: object.Name, Locations: object.Locations}, location: location}
	data, err := reader.read(ctx, segment.Range{Offset: offset, Size: size})
	if apierror.HasCode(err, CodeFileNotFound) {
		err = fmt.Errorf("%w: %s", objstore.ErrNotFound, object.Name)
	}
	return data, err
}
