package server

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// databaseState is the part of etcd's database that the rejoin check needs.
type databaseState struct {
	appliedIndex, appliedTerm                         uint64
	members                                           []*membership.Member
	scheduledCompactRevision, finishedCompactRevision int64
}

// readDatabase validates every page and record of etcd's database, which has no checksums. It can panic on malformed data.
func readDatabase(path string) (state databaseState, err error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout})
	if err != nil {
		return state, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	err = database.View(func(transaction *bbolt.Tx) error {
		if err := validatePages(transaction); err != nil {
			return err
		}
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			index := slices.IndexFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), name) })
			if index < 0 {
				return fmt.Errorf("unknown bucket %.20q", name)
			}
			var previous []byte
			return bucket.ForEach(func(key, value []byte) error {
				if bytes.Compare(key, previous) <= 0 {
					return fmt.Errorf("bucket %q has key %.40x after %.40x", name, key, previous)
				}
				previous = key
				if err := state.decodeRecord(schema.AllBuckets[index].ID(), key, value); err != nil {
					return fmt.Errorf("bucket %q, key %.40q: %w", name, key, err)
				}
				return nil
			})
		})
	})
	if err == nil && state.finishedCompactRevision > state.scheduledCompactRevision {
		err = fmt.Errorf("the finished compaction revision %d is past the scheduled one, %d", state.finishedCompactRevision, state.scheduledCompactRevision)
	}
	return state, err
}

// decodeRecord decodes a record as etcd does at its start, and compares the IDs that both the key and the value store.
func (s *databaseState) decodeRecord(bucket backend.BucketID, key, value []byte) (err error) {
	switch bucket {
	case schema.Key.ID():
		if revision := mvcc.BytesToRev(key); revision.Main <= 0 || revision.Sub < 0 {
			return fmt.Errorf("invalid revision %v", revision)
		}
		return proto.Unmarshal(value, &mvccpb.KeyValue{})
	case schema.Lease.ID():
		var lease leasepb.Lease
		if err = proto.Unmarshal(value, &lease); err == nil && !bytes.Equal(key, binary.BigEndian.AppendUint64(nil, uint64(lease.ID))) {
			err = fmt.Errorf("the value has lease ID %x", lease.ID)
		}
	case schema.Members.ID():
		member, decoder := &membership.Member{}, json.NewDecoder(bytes.NewReader(value))
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(member); err == nil && (string(key) != member.ID.String() || !json.Valid(value)) {
			err = fmt.Errorf("the value is %.200q", value)
		}
		if s.members = append(s.members, member); err == nil {
			_, err = types.NewURLs(member.PeerURLs)
		}
	case schema.MembersRemoved.ID():
		_, err = types.IDFromString(string(key))
	case schema.Alarm.ID():
		err = proto.Unmarshal(key, &pb.AlarmMember{})
	case schema.Meta.ID(), schema.Cluster.ID(), schema.Auth.ID():
		err = s.decodeNamedValue(string(key), value)
	}
	return err
}

func (s *databaseState) decodeNamedValue(name string, value []byte) error {
	switch name {
	case string(schema.MetaConsistentIndexKeyName):
		s.appliedIndex = binary.BigEndian.Uint64(value)
	case string(schema.MetaTermKeyName), string(schema.AuthRevisionKeyName):
		if len(value) != 8 {
			return fmt.Errorf("the value has %d bytes: expected 8", len(value))
		}
		if name == string(schema.MetaTermKeyName) {
			s.appliedTerm = binary.BigEndian.Uint64(value)
		}
	case string(schema.ScheduledCompactKeyName):
		s.scheduledCompactRevision = mvcc.BytesToRev(value).Main
	case string(schema.FinishedCompactKeyName):
		s.finishedCompactRevision = mvcc.BytesToRev(value).Main
	case string(schema.MetaConfStateName):
		return json.Unmarshal(value, &raftpb.ConfState{})
	case string(schema.MetaStorageVersionName), string(schema.ClusterClusterVersionKeyName):
		current := semver.New(version.Version)
		if stored, err := semver.NewVersion(string(value)); err != nil || stored.Major != current.Major || stored.Minor > current.Minor {
			return fmt.Errorf("etcd %s does not support version %.20q", current, value)
		}
	case string(schema.AuthEnabledKeyName), string(schema.ClusterDowngradeKeyName):
	default:
		return errors.New("unknown key")
	}
	return nil
}
