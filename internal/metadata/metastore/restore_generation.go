package metastore

// IsRestoredBetween reports whether the metastore was restored between two revisions. Events that were visible at the earlier
// one may then be absent, or have been committed again.
func IsRestoredBetween(earlier, later int64) bool {
	return earlier/RestoreRevisionBump < later/RestoreRevisionBump
}
