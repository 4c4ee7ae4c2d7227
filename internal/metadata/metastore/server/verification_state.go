package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// copyMarkerName is a file in etcd's directory. It exists from the receipt of a snapshot until its verification.
const copyMarkerName = "unverified-copy"

// verificationState says how much a member's answer counts in a comparison.
type verificationState struct {
	// IsVerified is true once the member serves. Until then, IsCopy is true if its database came in a snapshot, which copies corruption too.
	IsVerified, IsCopy bool
}

func (m *member) getVerificationState(running *runningMember) verificationState {
	if running.isServing.Load() {
		return verificationState{IsVerified: true}
	}
	_, err := os.Stat(filepath.Join(m.disk.directory, copyMarkerName))
	return verificationState{IsCopy: err == nil || running.etcd.Server.Backend() != running.initialDatabase}
}

func (d disk) markCopied() error {
	return os.WriteFile(filepath.Join(d.directory, copyMarkerName), nil, 0o600)
}

// markVerified removes the files that count against the disk.
func (d disk) markVerified() error {
	for _, name := range []string{copyMarkerName, crashCountName} {
		if err := os.Remove(filepath.Join(d.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// comparison collects the other members' answers, so that a member and its unverified copy count as one.
type comparison struct {
	self       verificationState
	ownHash    uint32
	voterCount int
	// independentHashes are the arguments of judgeHash, and dependentHashes the rest.
	independentHashes, dependentHashes []uint32
}

func newComparison(running *runningMember, self verificationState, ownHash uint32) *comparison {
	return &comparison{self: self, ownHash: ownHash, voterCount: len(mapVoterIDs(running.etcd.Server.Cluster().Members()))}
}

// addAnswer returns the verdict of the answers so far.
func (c *comparison) addAnswer(other verificationState, hash uint32) verdict {
	if other.IsCopy || c.self.IsCopy && !other.IsVerified && hash == c.ownHash {
		c.dependentHashes = append(c.dependentHashes, hash)
	} else {
		c.independentHashes = append(c.independentHashes, hash)
	}
	// A pair has no third hash. A serving member has had its keys confirmed, and has checked each against a checksum since.
	if c.voterCount == pairSize && other.IsVerified && !c.self.IsVerified && hash != c.ownHash {
		return verdictDamaged
	}
	// If every voter has the same data, no better copy exists.
	if all := slices.Concat(c.independentHashes, c.dependentHashes, []uint32{c.ownHash}); len(all) >= c.voterCount && len(slices.Compact(all)) == 1 {
		return verdictIntact
	}
	return judgeHash(c.ownHash, c.independentHashes)
}
