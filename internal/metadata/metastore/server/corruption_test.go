package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/zorvane/zorvane/internal/platform/node"
)

func editBucket(t *testing.T, path string, bucket backend.Bucket, edit func(*bbolt.Bucket) error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		opened, err := transaction.CreateBucketIfNotExists(bucket.Name())
		require.NoError(t, err)
		return edit(opened)
	}))
	require.NoError(t, database.Close())
}

// editRecord returns a function that replaces the first record whose value contains text.
func editRecord(text string, edit func(key, value []byte)) func(*bbolt.Bucket) error {
	return func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
			if bytes.Contains(value, []byte(text)) {
				key, value = slices.Clone(key), slices.Clone(value)
				if err := cursor.Delete(); err != nil {
					return err
				}
				edit(key, value)
				return bucket.Put(key, value)
			}
		}
		return fmt.Errorf("no value contains %q", text)
	}
}

func TestCorruptionOutsideTheKeysIsDiscarded(t *testing.T) {
	const leaseRecord = "\x08\x02\x10\x90\x1c" // ID 2, TTL 3600.
	for name, corruption := range map[string]struct {
		bucket backend.Bucket
		edit   func(*bbolt.Bucket) error
	}{
		"lease ID":    {schema.Lease, editRecord(leaseRecord, func(_, value []byte) { value[1] ^= 1 })},
		"other lease": {schema.Lease, editRecord(leaseRecord, func(key, value []byte) { key[7], value[1] = 3, 3 })},
		"member key":  {schema.Members, editRecord("member-2", func(key, _ []byte) { copy(key, "12345678") })},
		"member name": {schema.Members, editRecord("member-2", func(_, value []byte) { value[bytes.Index(value, []byte("member-2"))] ^= 1 })},
		"applied index": {schema.Meta, func(bucket *bbolt.Bucket) error {
			return bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, 1<<24))
		}},
		"compaction revision": {schema.Meta, func(bucket *bbolt.Bucket) error {
			return bucket.Put(schema.ScheduledCompactKeyName, mvcc.RevToBytes(mvcc.Revision{Main: 1 << 24}, mvcc.NewRevBytes()))
		}},
	} {
		for rejoinPath, restarted := range map[string][]int{"barrier": {0}, "comparison": {1, 2, 0}} {
			t.Run(name+"/"+rejoinPath, func(t *testing.T) {
				c := startTestCluster(t)
				server := c.members[0].member.running.Load().etcd.Server
				c.waitUntil("member-0 has the lease", func() bool {
					_, _ = server.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 2, TTL: 3600}) // A failed attempt can be applied.
					leases, _ := server.LeaseLeases(t.Context(), &pb.LeaseLeasesRequest{})
					return slices.ContainsFunc(leases.GetLeases(), func(lease *pb.LeaseStatus) bool { return lease.ID == 2 })
				})
				c.requireAllWrites()
				for _, index := range restarted {
					c.stop(index)
				}
				editBucket(t, datadir.ToBackendFileName(c.getDirectory(0)), corruption.bucket, corruption.edit)
				require.NoError(t, os.RemoveAll(c.getDirectory(0)+".discarded"))
				c.start(restarted...)
				c.requireAllWrites()
				require.DirExists(t, c.getDirectory(0)+".discarded")
			})
		}
	}
}

func TestCorruptBranchKeyIsCorruption(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	editBucket(t, path, schema.Key, func(bucket *bbolt.Bucket) error {
		for revision := range int64(500) {
			require.NoError(t, bucket.Put(mvcc.RevToBytes(mvcc.Revision{Main: revision + 1}, mvcc.NewRevBytes()), bytes.Repeat([]byte("\x10\x01"), 100)))
		}
		return nil
	})
	_, err := readDatabase(path)
	require.NoError(t, err)

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for page := range slices.Chunk(contents, os.Getpagesize()) {
		if binary.NativeEndian.Uint16(page[8:]) == branchPageFlag {
			element := page[pageHeaderBytes+pageElementBytes:]
			element[binary.NativeEndian.Uint32(element)+16] ^= 1 // A scan of the leaves never reads this key.
		}
	}
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	_, err = readDatabase(path)
	require.ErrorContains(t, err, "has key")
}

func TestSummaryAllowsOnlyConcurrentChanges(t *testing.T) {
	before := &stateSummary{Revision: 10, CompactRevision: 2, LeaseIDs: map[int64]bool{1: true, 2: true}}
	after := &stateSummary{Revision: 12, CompactRevision: 4, LeaseIDs: map[int64]bool{1: true, 3: true}}
	valid := stateSummary{Revision: 11, CompactRevision: 4, LeaseIDs: map[int64]bool{1: true, 4: true}}
	require.NoError(t, valid.checkBetween(before, after))
	for expected, edit := range map[string]func(*stateSummary){
		"its revision is 9":   func(s *stateSummary) { s.Revision = 9 },
		"its revision is 13":  func(s *stateSummary) { s.Revision = 13 },
		"compaction revision": func(s *stateSummary) { s.CompactRevision = 5 },
		"its members":         func(s *stateSummary) { s.Members = []memberDescription{{ID: 1}} },
		"lacks lease 1":       func(s *stateSummary) { s.LeaseIDs = nil },
	} {
		other := valid
		edit(&other)
		require.ErrorContains(t, other.checkBetween(before, after), expected)
	}
}

// newStoppedMember stops a member, and returns its successor, whose loop does not run.
func (c *testCluster) newStoppedMember(index int) *member {
	config := c.members[index].member.config
	config.Bootstrap = false
	c.stop(index)
	n, err := node.Start(Role, c.members[index].flags)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { n.Close() })
	m, err := newMember(n, config)
	require.NoError(c.t, err)
	return m
}

func TestOthersStartWithoutAMemberThatKeepsCrashing(t *testing.T) {
	c := startTestCluster(t)
	c.stop(2)
	c.write(2)
	c.stop(1)
	m := c.newStoppedMember(0)
	for range maxCrashCount - 1 {
		_, err := m.disk.incrementCrashCount()
		require.NoError(t, err)
	}
	m.hasCrashed = true
	c.start(1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	plan, err := m.passRejoinCheck(ctx)
	require.NoError(t, err)
	require.True(t, plan.hasEmptyLog)
	c.requireAllWrites()
}

func TestMemberIgnoresHeartbeatOfDeposedLeaderAfterComparison(t *testing.T) {
	c := startTestCluster(t)
	rollBack := c.saveDisk(1)
	c.write(5)
	c.requireAllWrites()
	sender := c.members[0].member.running.Load().etcd.Server
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(sender.MemberID())), Term: new(sender.Term()), Commit: new(sender.CommittedIndex())}
	c.stop(0, 2)
	m := c.newStoppedMember(1)
	rollBack()
	c.emptyDisk(2)
	c.start(0, 2)

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	plan, err := m.passRejoinCheck(ctx)
	require.NoError(t, err)
	c.stop(0, 2)
	running, err := m.startEtcd(plan)
	require.NoError(t, err)
	defer running.stop()
	server := running.etcd.Server
	heartbeat.To = new(uint64(server.MemberID()))
	require.NoError(t, server.Process(ctx, heartbeat))
	require.NoError(t, server.Process(ctx, &raftpb.Message{Type: heartbeat.Type, From: heartbeat.From, To: heartbeat.To, Term: new(uint64(1000))}))
	c.waitUntil("the heartbeat of a newer term is accepted", func() bool { return server.Leader() == sender.MemberID() })
}

func TestFullDiskExitsWithoutAPanic(t *testing.T) {
	logger := newEtcdLogger(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	const childVariable = "ZORVANE_TEST_FULL_DISK"
	if os.Getenv(childVariable) != "" {
		logger.Fatal("failed to commit tx", zap.Error(fmt.Errorf("file resize error: %s", syscall.ENOSPC.Error())))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1", "%s", output)
	require.Contains(t, string(output), "data directory is full or inaccessible")
	require.Panics(t, func() { logger.Fatal("failed to unmarshal", zap.Error(os.ErrInvalid)) })
}
