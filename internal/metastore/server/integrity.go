package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// hashTimeout allows for hashing a database of several gigabytes.
const hashTimeout = 30 * time.Second

// errDiverged means that this member's keys differ from the others'. etcd's database has no checksums, so only a
// comparison finds a flipped bit in a value.
var errDiverged = errors.New("the keys differ from those of the other members")

type hashRequest struct {
	Revision int64
	// IsCachedOnly asks for the hash that a compaction to Revision produced, which costs nothing.
	IsCachedOnly bool
}

// hashResponse is comparable with another only if CompactRevision is equal.
type hashResponse struct {
	Hash            uint32
	CompactRevision int64
}

// getHash hashes this member's keys up to a revision.
func (m *member) getHash(request *hashRequest) (*hashResponse, error) {
	running := m.running.Load()
	if running == nil || !running.storeMutex.TryRLock() {
		return nil, errNotRunning
	}
	defer running.storeMutex.RUnlock()
	storage := running.etcd.Server.KV().HashStorage()
	if request.IsCachedOnly && !slices.ContainsFunc(storage.Hashes(), func(h mvcc.KeyValueHash) bool { return h.Revision == request.Revision }) {
		return nil, fmt.Errorf("no compaction to revision %d is recorded", request.Revision)
	}
	hash, _, err := storage.HashByRev(request.Revision)
	if err != nil {
		return nil, err
	}
	return &hashResponse{Hash: hash.Hash, CompactRevision: hash.CompactRevision}, nil
}

// compareHash compares this member's hash with those of the other members.
func (m *member) compareHash(ctx context.Context, request *hashRequest) verdict {
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	own, err := m.getHash(request)
	if err != nil {
		return verdictUnknown
	}
	var others []uint32
	for other := range callOthers(ctx, m, hashProcedure, request) {
		if other.CompactRevision == own.CompactRevision {
			others = append(others, other.Hash)
		}
		if result := judgeHash(own.Hash, others); result != verdictUnknown {
			return result
		}
	}
	return verdictUnknown
}

// verifyKeys waits until another member confirms this member's keys, or returns errDiverged.
func (m *member) verifyKeys(ctx context.Context, running *runningMember) error {
	server := running.etcd.Server
	lastLogTime := time.Now()
	for interval := minPollInterval; len(server.Cluster().Members()) > 1; interval = min(2*interval, waitLogInterval) {
		// A round ends early, so that a frozen member does not hold up the next one.
		roundContext, cancel := context.WithTimeout(ctx, reportTimeout+6*interval)
		result := m.compareHash(roundContext, &hashRequest{Revision: server.KV().Rev()})
		cancel()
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

// monitorKeys compares the hash of each history compaction until ctx ends, and returns errDiverged on a mismatch.
func (m *member) monitorKeys(ctx context.Context, running *runningMember) error {
	var verifiedRevision int64
	return repeatUntilError(ctx, m.config.HistoryRetention/4, func() error {
		hashes := running.etcd.Server.KV().HashStorage().Hashes()
		if len(hashes) == 0 || hashes[len(hashes)-1].Revision == verifiedRevision {
			return nil
		}
		revision := hashes[len(hashes)-1].Revision
		switch m.compareHash(ctx, &hashRequest{Revision: revision, IsCachedOnly: true}) {
		case verdictIntact:
			verifiedRevision = revision
		case verdictDamaged:
			return errDiverged
		case verdictUnknown:
		}
		return nil
	})
}
