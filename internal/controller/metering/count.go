package metering

import (
	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
)

func getKey(stream packmeta.Stream) usage.Key {
	return usage.Key{Tenant: stream.Tenant, Table: stream.Table.String()}
}

// listMeteredEntries returns the entries that have ingested bytes. Compaction may have promoted them to a higher tier.
func listMeteredEntries(entries *packmeta.EntrySet) (metered []packmeta.Entry) {
	for _, tier := range entries.ByTier[:packmeta.TierFinal+1] {
		for _, entry := range tier {
			if entry.IngestedBytes != nil {
				metered = append(metered, entry)
			}
		}
	}
	return metered
}

// addCommits adds the entries after countedRevision to the hours of their commits, with their removed segments, and returns their number.
// A commit that the log of now has not dated belongs to currentHour.
func addCommits(totals usage.Totals, entries []packmeta.Entry, countedRevision int64, now clustertime.Reading, currentHour usage.Hour) (count int) {
	for _, entry := range entries {
		if !entry.HasUncountedUsage(countedRevision) {
			continue
		}
		count++
		hour := currentHour
		if entry.Revision <= now.Log.GetLastSnapshot() {
			hour = usage.GetHour(now.Log.FindCommit(entry.Revision, now.Now).WallTime)
		}
		for item := range entry.Segments {
			segment := &entry.Segments[item]
			totals.GetCounts(getKey(segment.Stream()), hour).Add(usage.Counts{Events: segment.RowCount, IngestedBytes: entry.IngestedBytes[item]})
		}
	}
	return count
}

// setStoredBytes replaces the stored bytes of hour by the sizes of the files that queries read at the snapshot of entries.
func setStoredBytes(totals usage.Totals, entries *packmeta.EntrySet, hour usage.Hour) {
	for _, rows := range totals {
		for index := range rows {
			rows[index].StoredBytes = 0 // A head has samples only in its own hour.
		}
	}
	sizes := make(map[packmeta.Stream]int64, len(totals))
	for _, tier := range entries.ByTier {
		for _, entry := range tier {
			for item, segment := range entry.LiveSegments {
				if entry.Manifest != nil {
					sizes[segment.Stream()] += entry.Manifest.Sections[item].ByteCount
				} else {
					sizes[segment.Stream()] += segment.Size
				}
			}
		}
	}
	for stream, size := range sizes {
		totals.GetCounts(getKey(stream), hour).StoredBytes = size
	}
}
