package objstore

import (
	"io"
	"os"
	"sync"
)

// revocableReader ends access to a request body. net/http may still be reading the body after a
// cancelled request has returned, by which time the caller may have reused its buffer.
type revocableReader struct {
	mutex  sync.Mutex // guards source, and is held during each read
	source io.ReaderAt
}

func (r *revocableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.source == nil {
		return 0, os.ErrClosed
	}
	return r.source.ReadAt(buffer, offset)
}

func (r *revocableReader) revoke() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.source = nil
}
