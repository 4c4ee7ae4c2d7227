package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxHashSlowdown is how many times as long as this member another may take to hash its keys.
const maxHashSlowdown = 3

// errDiverged means that this member's state differs from the others'. etcd's database has no checksums, so only a
// comparison finds a bit that flipped while the member was down.
var errDiverged = errors.New("the database differs from those of the other members")

type hashRequest struct {
	Revision int64
	// IsCachedOnly selects the hash that a compaction to Revision produced, which costs nothing.
	IsCachedOnly bool
}

// hashResponse is comparable with another only if CompactRevision is equal.
type hashResponse struct {
	Hash            uint32
	CompactRevision int64
	Verification    verificationState `cbor:"Witness"`
}

// getHash hashes this member's keys up to a revision.
func (m *member) getHash(ctx context.Context, request *hashRequest) (*hashResponse, error) {
	running := m.running.Load()
	if running == nil || !running.storeMutex.TryRLock() {
		return nil, errNotRunning
	}
	defer running.storeMutex.RUnlock()
	server := running.etcd.Server
	if !request.IsCachedOnly {
		response, err := hashKeys(ctx, server.KV(), running.database.load, request.Revision)
		if err = cmp.Or(running.getCorruption(), err); err == nil {
			response.Verification = m.getVerificationState(running)
		}
		return response, err
	}
	for _, hash := range server.KV().HashStorage().Hashes() {
		if hash.Revision == request.Revision && running.getCorruption() == nil {
			return &hashResponse{Hash: hash.Hash, CompactRevision: hash.CompactRevision, Verification: m.getVerificationState(running)}, nil
		}
	}
	return nil, fmt.Errorf("no compaction to revision %d is recorded", request.Revision)
}

// compareHash compares this member's hash with those of the other members. timeout does not include the time to compute them.
func (m *member) compareHash(ctx context.Context, request *hashRequest, timeout time.Duration) verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, responses := time.Now(), callOthers(ctx, m, hashProcedure, request)
	own, err := m.getHash(ctx, request)
	if err != nil {
		return verdictUnknown
	}
	timeout += (maxHashSlowdown - 1) * time.Since(start)
	defer time.AfterFunc(timeout, cancel).Stop()
	answers := newComparison(m.running.Load(), own.Verification, own.Hash)
	for other := range responses {
		if other.CompactRevision != own.CompactRevision {
			continue
		}
		if result := answers.addAnswer(other.Verification, other.Hash); result != verdictUnknown {
			return result
		}
	}
	return verdictUnknown
}

// verifyKeys waits until another member confirms this member's summary and keys, or returns errDiverged.
func (m *member) verifyKeys(ctx context.Context, running *runningMember) error {
	server := running.etcd.Server
	lastLogTime := time.Now()
	for interval := minPollInterval; len(server.Cluster().Members()) > 1; interval = min(2*interval, waitLogInterval) {
		// A round ends early, so that a frozen member does not hold up the next one.
		timeout := reportTimeout + 6*interval
		result := m.compareSummary(ctx, timeout)
		if result == verdictIntact {
			result = m.compareHash(ctx, &hashRequest{Revision: server.KV().Rev()}, timeout)
		}
		if err := running.getCorruption(); err != nil {
			return err
		}
		switch result {
		case verdictIntact:
			return nil
		case verdictDamaged:
			return errDiverged
		case verdictUnknown:
		}
		if time.Since(lastLogTime) >= waitLogInterval {
			m.logger.Warn("waiting for another member to confirm this member's keys")
			lastLogTime = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
	return nil
}

// monitorKeys compares the summary, and the hash of each history compaction, until ctx ends, and returns errDiverged on a mismatch.
func (m *member) monitorKeys(ctx context.Context, running *runningMember) error {
	var verifiedRevision int64
	return repeatUntilError(ctx, m.config.HistoryRetention/4, func() error {
		if m.compareSummary(ctx, waitLogInterval) == verdictDamaged {
			return errDiverged
		}
		hashes := running.etcd.Server.KV().HashStorage().Hashes()
		if len(hashes) == 0 || hashes[len(hashes)-1].Revision == verifiedRevision {
			return nil
		}
		revision := hashes[len(hashes)-1].Revision
		switch m.compareHash(ctx, &hashRequest{Revision: revision, IsCachedOnly: true}, waitLogInterval) {
		case verdictIntact:
			verifiedRevision = revision
		case verdictDamaged:
			return errDiverged
		case verdictUnknown:
		}
		return nil
	})
}

// checkVoterNames returns errDiverged if self has a voter under another name than both that voter and another member's disk. Without
// a leader, all members would wait for the name that does not exist.
func checkVoterNames(self report, others []report) error {
	for name, id := range self.Voters {
		for _, voter := range append([]report{self}, others...) {
			if voter.MemberID == id && voter.Name != name && slices.ContainsFunc(others, func(r report) bool { return r.Voters[voter.Name] == id }) {
				return fmt.Errorf("%w: member %x has the name %q: expected %q", errDiverged, id, name, voter.Name)
			}
		}
	}
	return nil
}
