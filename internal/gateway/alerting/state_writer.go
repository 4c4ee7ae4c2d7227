package alerting

import (
	"encoding/json"
	"sync"
)

// A batch stays far below the metastore's limits on one transaction.
const (
	maxBatchCount = 256
	maxBatchBytes = 512 << 10
)

// stateWriter joins the concurrent writes of one tenant's states, because tenants take turns for each transaction on their documents.
// It is safe for concurrent use, with one call at a time for each ID.
type stateWriter struct {
	writeBatch func(map[string]json.RawMessage) error

	mutex sync.Mutex // Guards the fields below, and the definitions of open.
	// open is the batch that writes can still join, or nil. last is the newest one.
	open, last *stateBatch
}

type stateBatch struct {
	definitions map[string]json.RawMessage
	byteCount   int
	done        chan struct{}
	err         error
}

// writeState stores definition, or deletes the state if that is nil.
func (w *stateWriter) writeState(id string, definition json.RawMessage) error {
	w.mutex.Lock()
	batch, previous := w.open, w.last
	isFirst := batch == nil || len(batch.definitions) == maxBatchCount || batch.byteCount+len(definition) > maxBatchBytes
	if isFirst {
		batch = &stateBatch{definitions: map[string]json.RawMessage{}, done: make(chan struct{})}
		w.open, w.last = batch, batch
	}
	batch.definitions[id], batch.byteCount = definition, batch.byteCount+len(definition)
	w.mutex.Unlock()
	if !isFirst {
		<-batch.done
		return batch.err
	}
	if previous != nil {
		<-previous.done
	}
	w.mutex.Lock()
	if w.open == batch {
		w.open = nil
	}
	w.mutex.Unlock()
	batch.err, batch.definitions = w.writeBatch(batch.definitions), nil
	close(batch.done)
	return batch.err
}
