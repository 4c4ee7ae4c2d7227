package clusterview

// GetRestoreGeneration returns the number of the range of revisions that contains revision. It is 0 before the first restore, and each
// finished restore has a greater one than all before it. Only attempts that were never finished can share one.
func GetRestoreGeneration(revision int64) int64 { return revision / RestoreRevisionBump }

// GetRestoreGenerationStart returns a revision that precedes all of the generation of revision, and follows those of earlier generations.
func GetRestoreGenerationStart(revision int64) int64 {
	return GetRestoreGeneration(revision) * RestoreRevisionBump
}

// IsRestoredBetween reports whether the metastore was restored between two revisions. Events that were visible at the earlier
// one may then be absent, or have been committed again.
func IsRestoredBetween(earlier, later int64) bool {
	return GetRestoreGeneration(earlier) < GetRestoreGeneration(later)
}

// GetComparableRevision converts a revision of v for a comparison with another view's. The next attempt can reuse the revisions of an
// unfinished restore, and no tenant or key changes during one.
func (v *View) GetComparableRevision(revision int64) int64 {
	if v.Restore.Revision != 0 {
		return GetRestoreGenerationStart(revision)
	}
	return revision
}

// GetMaxIncarnation returns a bound that covers every tenant created up to v, and none that is created later, even after a restore.
func (v *View) GetMaxIncarnation() uint64 { return uint64(v.GetComparableRevision(v.Revision)) }

// GetFinalRevision returns a revision below which the cluster's store can never be again.
func (v *View) GetFinalRevision() int64 {
	if v.Restore.Revision != 0 {
		return 0
	}
	return v.Revision
}
