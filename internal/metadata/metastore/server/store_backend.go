package server

import (
	"reflect"
	"sync"
	"unsafe"

	"go.etcd.io/etcd/pkg/v3/schedule"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// storeBackend is the field through which etcd's key-value store reads and writes its database.
//
// etcd opens that database itself, and its only setter, KV.Restore, deadlocks with a concurrent write. So this type points to
// unexported fields. If an etcd release changes one, every start of a member panics, in the tests too.
type storeBackend struct {
	value *backend.Backend
	// mutex excludes transactions, and revisionMutex the watches that catch up. Compactions hold neither.
	mutex, revisionMutex *sync.RWMutex
	compactions          *schedule.Scheduler
}

func findStoreBackend(store mvcc.KV) storeBackend {
	fields := reflect.ValueOf(store).Elem().FieldByName("store").Elem()
	return storeBackend{
		value: getFieldPointer[backend.Backend](fields, "b"), compactions: getFieldPointer[schedule.Scheduler](fields, "fifoSched"),
		mutex: getFieldPointer[sync.RWMutex](fields, "mu"), revisionMutex: getFieldPointer[sync.RWMutex](fields, "revMu"),
	}
}

func getFieldPointer[Field any](fields reflect.Value, name string) *Field {
	field := fields.FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*Field)
}

func (s storeBackend) load() backend.Backend {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return *s.value
}

// tryWrap replaces the backend by the result of wrap, during which nothing writes a key. It returns false during a compaction.
func (s storeBackend) tryWrap(wrap func(backend.Backend) backend.Backend) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if (*s.compactions).Pending() > 0 {
		return false
	}
	wrapped := wrap(*s.value)
	s.revisionMutex.Lock()
	defer s.revisionMutex.Unlock()
	*s.value = wrapped
	return true
}
