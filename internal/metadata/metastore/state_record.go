package metastore

import (
	"cmp"
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// StateRecord is a small named value of controller state. Its owner defines and versions the contents.
type StateRecord struct {
	Name  string
	Value []byte
	// Revision is the revision of the last write, or 0 if the record does not exist.
	Revision int64
}

func decodeRecord(stored *mvccpb.KeyValue) (StateRecord, error) {
	value, err := schema.DecodeBytes(stored)
	return StateRecord{Name: string(stored.Key[len(schema.RecordPrefix):]), Value: value, Revision: stored.ModRevision}, err
}

// GetRecord reads a record. One that does not exist has revision 0.
func (c RecordStore) GetRecord(ctx context.Context, name string) (StateRecord, error) {
	response, err := c.etcd.ReadKeys(ctx, schema.RecordPrefix+name)
	if err != nil || len(response.Kvs) == 0 {
		return StateRecord{Name: name}, err
	}
	return decodeRecord(response.Kvs[0])
}

// ListRecords reads the records whose names start with namePrefix, ordered by name.
func (c RecordStore) ListRecords(ctx context.Context, namePrefix string) ([]StateRecord, error) {
	records, _, err := etcdclient.ListValues(ctx, c.etcd, schema.RecordPrefix+namePrefix, decodeRecord)
	return records, err
}

// SwapRecord stores record.Value if the stored record still has record.Revision, and returns the record with its new
// revision. It also succeeds if the value is already stored, so a call can be repeated. Otherwise it returns ErrConflict.
func (l *Leadership) SwapRecord(ctx context.Context, record StateRecord) (StateRecord, error) {
	key, value := schema.RecordPrefix+record.Name, schema.EncodeBytes(record.Value)
	var existingRevision int64
	revision, err := l.updateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if string(current[key].GetValue()) == value {
			existingRevision = current[key].ModRevision
			return nil, nil
		}
		return current.PlanPut(key, value), etcdclient.CheckRevision(key, current[key], record.Revision)
	})
	if err != nil {
		return StateRecord{}, err
	}
	record.Revision = cmp.Or(existingRevision, revision)
	return record, nil
}

// DeleteRecord deletes a record if it still has record.Revision, and succeeds if it does not exist.
func (l *Leadership) DeleteRecord(ctx context.Context, record StateRecord) error {
	key := schema.RecordPrefix + record.Name
	_, err := l.updateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, nil
		}
		return []clientv3.Op{clientv3.OpDelete(key)}, etcdclient.CheckRevision(key, current[key], record.Revision)
	})
	return err
}
