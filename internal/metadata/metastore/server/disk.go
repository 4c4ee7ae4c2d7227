package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bbolterrors "go.etcd.io/bbolt/errors"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

const (
	// corruptionMarkerName is a file in etcd's directory that records a failed hash comparison.
	corruptionMarkerName = "damaged"
	lockTimeout          = 5 * time.Second
)

// accessErrors say nothing about a disk's contents. A member that took one for corruption would report an empty log, and a
// majority of such members would wait for a restore.
var accessErrors = []error{
	bbolterrors.ErrTimeout, fs.ErrPermission,
	syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
}

// disk is a member's etcd directory while etcd is not running.
type disk struct {
	directory string
	logger    *zap.Logger
}

// diskState is the result of inspecting a disk. It is zero for an empty one, and has only corruption set for a damaged one.
type diskState struct {
	corruption          error
	clusterID, memberID uint64
	lastTerm, lastIndex uint64
	members             []*membership.Member
	// appliedIndex can exceed lastIndex after a crash, because etcd applies committed entries while it writes them to the log.
	appliedIndex uint64
	// commitIndex is the entry after which members holds.
	commitIndex uint64
	freeTerm    uint64
}

// isEmpty reports whether no member has used the disk.
func (d disk) isEmpty() bool {
	_, err := os.Stat(datadir.ToMemberDir(d.directory))
	return errors.Is(err, fs.ErrNotExist)
}

// inspectFiles reads the whole log and database, and truncates a torn final log record as etcd would. It returns an error
// only if the disk is inaccessible or in use.
func (d disk) inspectFiles() (diskState, error) {
	if d.isEmpty() {
		return diskState{}, nil
	}
	state, err := d.readState()
	if slices.ContainsFunc(accessErrors, func(target error) bool { return errors.Is(err, target) }) {
		return diskState{}, fmt.Errorf("%s is inaccessible or used by another process: %w", d.directory, err)
	}
	if err != nil {
		return diskState{corruption: err}, nil //nolint:nilerr // Corruption is a result, not a failure.
	}
	return state, nil
}

func (d disk) readState() (state diskState, err error) {
	// etcd and bbolt panic on malformed data, and a bad page number faults in the memory map.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("malformed data: %v", cause)
		}
	}()
	if reason, err := os.ReadFile(filepath.Join(d.directory, corruptionMarkerName)); err == nil {
		return state, errors.New(string(reason))
	}
	database, err := readDatabase(datadir.ToBackendFileName(d.directory))
	appliedIndex := database.appliedIndex
	if !wal.Exist(datadir.ToWALDir(d.directory)) && appliedIndex == 0 && !errors.Is(err, bbolterrors.ErrTimeout) {
		return diskState{}, nil // The first start was interrupted.
	}
	if err != nil {
		return state, fmt.Errorf("read database: %w", err)
	}
	log, err := d.openLog()
	if err != nil {
		return state, fmt.Errorf("read log: %w", err)
	}
	state.clusterID, state.memberID = log.metadata.GetClusterID(), log.metadata.GetNodeID()
	state.lastTerm, state.lastIndex, state.appliedIndex = log.lastTerm, log.lastIndex, appliedIndex
	state.commitIndex, state.freeTerm = max(appliedIndex, log.hardState.GetCommit()), getFreeTerm(log.hardState)
	if err := log.file.Close(); err != nil {
		return state, err
	}
	if log.snapshotIndex > appliedIndex {
		if _, err := snap.New(d.logger, datadir.ToSnapDir(d.directory)).DBFilePath(log.snapshotIndex); err != nil {
			return state, fmt.Errorf("the database ends at index %d, before the log starts at %d: %w", appliedIndex, log.snapshotIndex, err)
		}
	}
	if state.lastIndex == 0 {
		return diskState{}, nil
	}
	state.members, err = applyMembershipChanges(database.members, slices.DeleteFunc(log.entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= appliedIndex || entry.GetIndex() > log.hardState.GetCommit()
	}))
	return state, err
}

// openedLog is etcd's write-ahead log, read to its end and open for appending.
type openedLog struct {
	file                               *wal.WAL
	metadata                           *pb.Metadata
	hardState                          *raftpb.HardState
	entries                            []*raftpb.Entry
	snapshotIndex, lastTerm, lastIndex uint64
}

func (d disk) openLog() (*openedLog, error) {
	log, err := d.tryOpenLog()
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(d.logger, datadir.ToWALDir(d.directory)) {
		return d.tryOpenLog()
	}
	return log, err
}

func (d disk) tryOpenLog() (*openedLog, error) {
	directory := datadir.ToWALDir(d.directory)
	snapshots, err := wal.ValidSnapshotEntries(d.logger, directory)
	if err != nil {
		return nil, err
	}
	start := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		start = snapshots[len(snapshots)-1]
	}
	file, err := wal.Open(d.logger, directory, start)
	if err != nil {
		return nil, err
	}
	log := &openedLog{file: file, metadata: &pb.Metadata{}, snapshotIndex: start.GetIndex(), lastTerm: start.GetTerm(), lastIndex: start.GetIndex()}
	metadata, hardState, entries, err := file.ReadAll()
	if len(entries) > 0 {
		log.lastTerm, log.lastIndex = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	}
	if err == nil && hardState.GetCommit() > log.lastIndex {
		err = fmt.Errorf("the commit index %d is past the last entry %d", hardState.GetCommit(), log.lastIndex)
	}
	if err == nil {
		log.hardState, log.entries, err = hardState, entries, proto.Unmarshal(metadata, log.metadata)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return log, nil
}

// raiseTerm makes the member ignore leaders older than term. Such a leader may have recorded acknowledgements that this disk
// has lost, and would make the member commit entries that it does not have.
func (d disk) raiseTerm(term uint64) error {
	log, err := d.openLog()
	if err != nil {
		return err
	}
	if log.hardState.GetTerm() < term {
		err = log.file.Save(&raftpb.HardState{Term: new(term), Commit: new(log.hardState.GetCommit())}, nil)
	}
	return errors.Join(err, log.file.Close())
}

// logHeader is the part of a log that must be right before etcd accepts a message, even if the log has no entries.
type logHeader struct {
	clusterID, memberID, term uint64
}

// replaceWithEmptyLog discards the disk and creates a log without entries. Without a log, etcd would start at term 0, and would take
// its ID from any peer, although a lagging one still has the ID from before an eviction.
func (d disk) replaceWithEmptyLog(header logHeader) error {
	if err := d.discard(); err != nil {
		return err
	}
	file, err := d.createLog(header)
	if err != nil {
		return err
	}
	return errors.Join(file.Save(&raftpb.HardState{Term: &header.term}, nil), file.Close())
}

// markDamaged makes every later inspection report reason.
func (d disk) markDamaged(reason error) error {
	return os.WriteFile(filepath.Join(d.directory, corruptionMarkerName), []byte(reason.Error()), 0o600)
}

// discard empties the disk. The previous contents stay beside it, for an operator, until the next discard.
func (d disk) discard() error {
	if _, err := os.Stat(d.directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(d.directory + ".discarded"); err != nil {
		return err
	}
	return os.Rename(d.directory, d.directory+".discarded")
}

// mapVoterIDs returns the IDs of the members that are not learners, by name.
func mapVoterIDs(members []*membership.Member) map[string]uint64 {
	ids := map[string]uint64{}
	for _, m := range members {
		if !m.IsLearner {
			ids[m.Name] = uint64(m.ID)
		}
	}
	return ids
}

func hasLearners(members []*membership.Member) bool {
	return slices.ContainsFunc(members, func(m *membership.Member) bool { return m.IsLearner })
}

// applyMembershipChanges returns members after the changes in entries. The database lags behind the log, and etcd applies them at its start.
func applyMembershipChanges(members []*membership.Member, entries []*raftpb.Entry) ([]*membership.Member, error) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return nil, err
		}
		isChanged := func(m *membership.Member) bool { return uint64(m.ID) == change.GetNodeId() }
		if change.GetType() == raftpb.ConfChangeRemoveNode {
			members = slices.DeleteFunc(members, isChanged)
			continue
		}
		var changed membership.ConfigChangeContext
		if err := json.Unmarshal(change.GetContext(), &changed); err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(members, isChanged); index >= 0 && changed.IsPromote {
			members[index].IsLearner = false
		} else if index < 0 && !changed.IsPromote && change.GetType() != raftpb.ConfChangeUpdateNode {
			members = append(members, &changed.Member)
		}
	}
	return members, nil
}
