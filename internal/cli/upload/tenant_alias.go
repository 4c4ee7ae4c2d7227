package upload

import (
	"cmp"
	"os"
	"path/filepath"
)

// aliasDirectory has a file for each tenant UID that was seen (docs/formats/checkpoint.md).
const aliasDirectory = "tenants"

// resolveTenantName returns the name of the tenant's checkpoints. A UID depends on the cluster secret, so a rotation changes it. While
// gateways report the UIDs of both secrets, this records that they share one name.
//
// Without an alias, a checkpoint of the other UID makes the run fail before it sends anything. So errors are ignored.
func (u *Uploader) resolveTenantName() string {
	directory := filepath.Join(u.config.CheckpointDirectory, aliasDirectory)
	digests := []string{computeDigest(u.identity.UID, nil)}
	if u.identity.AcceptedUID != "" {
		digests = append(digests, computeDigest(u.identity.AcceptedUID, nil))
	}
	var name string
	var unrecorded []string
	for _, digest := range digests {
		if alias, _ := os.ReadFile(filepath.Join(directory, digest)); len(alias) == len(digest) {
			name = cmp.Or(name, string(alias))
		} else {
			unrecorded = append(unrecorded, digest)
		}
	}
	name = cmp.Or(name, digests[0])
	for _, digest := range unrecorded {
		_ = os.MkdirAll(directory, 0o700)
		_ = os.WriteFile(filepath.Join(directory, digest), []byte(name), 0o600)
	}
	return name
}

// hasSeenTenant reports whether an earlier run with this checkpoint directory has reached a cluster.
func (u *Uploader) hasSeenTenant() bool {
	_, err := os.Stat(filepath.Join(u.config.CheckpointDirectory, aliasDirectory))
	return err == nil
}
