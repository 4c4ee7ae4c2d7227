package ingestapi

// keyReport counts the event IDs and content keys that one gateway has appended.
type keyReport struct {
	// InstanceID is random, so that it differs after a restart without a keyReportFile.
	InstanceID uint64
	// TotalKeyCount decreases only by the keys that a killed gateway had not saved.
	TotalKeyCount int64
	// Backlogs has an upper bound on the keys of untrimmed records, by partition.
	Backlogs map[uint32]keyBacklog
}

// keyBacklog has constant size. Only Open grows, so that trims reach the end of Closed under continuous appends.
type keyBacklog struct{ Closed, Open keyBucket }

// keyBucket counts keys of records before EndOffset.
type keyBucket struct {
	EndOffset uint64
	KeyCount  int64
}

func (r *keyReport) addRecord(partition uint32, offset uint64, keyCount int64) {
	backlog := r.Backlogs[partition]
	backlog.Open = keyBucket{EndOffset: max(backlog.Open.EndOffset, offset+1), KeyCount: backlog.Open.KeyCount + keyCount}
	r.Backlogs[partition] = backlog
	r.TotalKeyCount += keyCount
}

// removeTrimmedKeys drops the buckets that end at or before trimOffsets, and returns the number of keys that remain.
func (r *keyReport) removeTrimmedKeys(trimOffsets map[uint32]uint64) (keyCount int64) {
	for partition, backlog := range r.Backlogs {
		if backlog.Open.EndOffset <= trimOffsets[partition] {
			backlog.Open = keyBucket{}
		}
		if backlog.Closed.EndOffset <= trimOffsets[partition] {
			backlog = keyBacklog{Closed: backlog.Open}
		}
		if r.Backlogs[partition] = backlog; backlog == (keyBacklog{}) {
			delete(r.Backlogs, partition)
		}
		keyCount += backlog.Closed.KeyCount + backlog.Open.KeyCount
	}
	return keyCount
}
