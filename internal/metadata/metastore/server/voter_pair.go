package server

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/durable"
)

// Two voters are a pair. Every commit of a pair is on both, so either can restore the other, and the rejoin check needs no third
// report. But etcd applies a removal only after its commit, and until both have applied it, one of them can still commit with the
// evicted member. So a member relies on a pair only once it is confirmed: both have applied the membership, and have then stored a write.
//
// Invariants:
//  1. A confirmation is in a file of the member that made it, and is deleted before that member reports another membership.
//  2. A pair grows by a voter, which starts only after both have reported it and have committed a term. A learner could be promoted,
//     and then acknowledge entries, before the second of them has applied that.
//  3. A member whose log lacks the confirmation's write copies the other's database before it starts. The evicted member may
//     still run, and an older disk would vote for it.
//
// journal/member-exclusion.md has the rules that fail.
const pairSize = 2

// pairFileName is a file in etcd's directory. It is specified in docs/formats/metadata.md.
const (
	pairFileName    = "confirmed-pair"
	pairFileVersion = 1
)

// entryID identifies an entry of etcd's log. The zero value is none.
type entryID struct{ Term, Index uint64 }

func (r report) getLastEntry() entryID { return entryID{Term: r.LastTerm, Index: r.LastIndex} }

func (id entryID) isOlderThan(other entryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

// findLatestMembership returns the report whose membership is the newest, and the confirmation of that membership.
func findLatestMembership(all []report) (latest report, confirmation entryID) {
	for _, r := range all {
		if r.CommitIndex > latest.CommitIndex {
			latest, confirmation = r, entryID{}
		}
		if r.CommitIndex == latest.CommitIndex && confirmation.isOlderThan(r.PairConfirmation) {
			confirmation = r.PairConfirmation
		}
	}
	return latest, confirmation
}

// checkUnconfirmedPair returns why the voters, of which candidate has the newest log, must wait for the other members, or "".
func checkUnconfirmedPair(all []report, voterIDs map[string]uint64, candidate report) (reason string) {
	for _, r := range all {
		switch _, isVoter := voterIDs[r.Name]; {
		case isVoter:
		case r.IsRunning:
			return r.Name + " is no longer a voter, and has not stopped yet"
		case candidate.getLastEntry().isOlderThan(r.getLastEntry()):
			return r.Name + " is no longer a voter, but its log is the newest: empty its data directory if no other disk has lost data, or restore from its database"
		}
	}
	return ""
}

// mustStopForPair reports whether a running member without a leader keeps an unconfirmed pair waiting. One that is not among its
// voters could still win a vote. One that is reports only a lower bound of its log, unless it has just passed the rejoin check.
func mustStopForPair(self report, others []report) bool {
	latest, confirmation := findLatestMembership(append([]report{self}, others...))
	if len(latest.Voters) != pairSize || confirmation != (entryID{}) {
		return false
	}
	isOutside := func(r report) bool { return latest.Voters[r.Name] != r.MemberID }
	if isOutside(self) {
		return slices.ContainsFunc(others, func(r report) bool { return !isOutside(r) && !r.IsRunning })
	}
	return self.IsCaughtUp && slices.ContainsFunc(others, func(r report) bool { return isOutside(r) && self.getLastEntry().isOlderThan(r.getLastEntry()) })
}

// canConfirmPair reports whether a write that this member applied between the two readings of both members is on both disks.
func canConfirmPair(selfBefore, otherBefore, selfAfter, otherAfter report) bool {
	return len(selfBefore.Voters) == pairSize && otherBefore.IsListening && otherBefore.RunID == otherAfter.RunID &&
		!slices.ContainsFunc([]report{selfBefore, otherBefore, selfAfter, otherAfter}, func(r report) bool {
			return r.HasLearners || !maps.Equal(r.Voters, selfBefore.Voters)
		})
}

// pairFile is a member's confirmation. It is safe for concurrent use.
type pairFile struct {
	// mutex is held from the reading of a membership until the file agrees with it.
	mutex sync.Mutex
	value entryID
}

func (d disk) getPairPath() string { return filepath.Join(d.directory, pairFileName) }

func encodePairConfirmation(id entryID) []byte {
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{pairFileVersion}, id.Term), id.Index)
	return binary.LittleEndian.AppendUint32(data, crc32c.Checksum(data))
}

// readPairConfirmation returns the zero value for a missing or corrupt file.
func (d disk) readPairConfirmation() entryID {
	data, _ := os.ReadFile(d.getPairPath())
	if len(data) != len(encodePairConfirmation(entryID{})) {
		return entryID{}
	}
	id := entryID{Term: binary.LittleEndian.Uint64(data[1:]), Index: binary.LittleEndian.Uint64(data[9:])}
	if !slices.Equal(data, encodePairConfirmation(id)) {
		return entryID{}
	}
	return id
}

// storePairLocked replaces the confirmation. The zero value deletes it.
func (m *member) storePairLocked(id entryID) error {
	if id == (entryID{}) {
		if err := os.Remove(m.disk.getPairPath()); errors.Is(err, fs.ErrNotExist) && m.pair.value == id {
			return nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else {
		file, err := os.OpenFile(m.disk.getPairPath(), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(encodePairConfirmation(id))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(m.disk.directory); err != nil {
		return err
	}
	m.pair.value = id
	return nil
}

// addPairLocked sets the confirmation of r, which is this member's report, or deletes one that its membership has outdated.
func (m *member) addPairLocked(r *report) error {
	if len(r.Voters) == pairSize && !r.HasLearners {
		r.PairConfirmation = m.pair.value
	} else if m.pair.value != (entryID{}) {
		return m.storePairLocked(entryID{})
	}
	return nil
}

// maintainPair confirms each pair of which this member is a voter, until ctx ends.
func (m *member) maintainPair(ctx context.Context, running *runningMember) error {
	return repeatUntilError(ctx, maxPollInterval/2, func() error {
		if len(running.etcd.Server.Cluster().Members()) == pairSize {
			if err := m.confirmPair(ctx, running); err != nil {
				m.logger.Debug("the pair of voters is not confirmed yet", "error", err)
			}
		}
		return nil
	})
}

func (m *member) confirmPair(ctx context.Context, running *runningMember) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	selfBefore, err := m.getReport()
	if err != nil || selfBefore.PairConfirmation != (entryID{}) {
		return err
	}
	var otherURL string
	for name := range selfBefore.Voters {
		if name != m.name {
			otherURL = m.config.Members[name]
		}
	}
	otherBefore, err := reportProcedure.Call(ctx, m.rpc, otherURL, &struct{}{})
	if err != nil || otherBefore.RunID == 0 { // Release 0.2.0 would add a learner.
		return err
	}
	if _, err := running.etcd.Server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET}); err != nil {
		return err
	}
	otherAfter, err := reportProcedure.Call(ctx, m.rpc, otherURL, &struct{}{})
	if err != nil {
		return err
	}
	m.pair.mutex.Lock()
	defer m.pair.mutex.Unlock()
	selfAfter, err := m.buildReport()
	if err != nil || !canConfirmPair(*selfBefore, *otherBefore, *selfAfter, *otherAfter) || selfAfter.LastIndex <= selfBefore.LastIndex {
		return err
	}
	m.logger.Info("two voters remain; either can now restart beside the other alone", "index", selfAfter.LastIndex)
	return m.storePairLocked(selfAfter.getLastEntry())
}
