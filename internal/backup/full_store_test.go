package backup

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestFullStoreGivesUpOnlyTheBackupsThatKeepItFull(t *testing.T) {
	records := []metastore.GarbageRecord{
		{Revision: 15, Objects: []packmeta.ReplacedObject{{Object: "small", AddedRevision: 5, Size: 10}}},
		{Revision: 35, Objects: []packmeta.ReplacedObject{{Object: "backlog", AddedRevision: 18, Size: 1000}}},
	}
	newBackup := func(name string, revision int64, isScheduled bool) recovery.Backup {
		return recovery.Backup{Name: name, IsComplete: true, IsScheduled: isScheduled, StartRevision: revision, EndRevision: revision + 1}
	}
	old, first, second, fresh := newBackup("old", 10, true), newBackup("first", 20, true), newBackup("second", 30, true), newBackup("fresh", 40, true)
	selectNames := func(backups ...recovery.Backup) []string {
		return slices.Sorted(maps.Keys(selectSpaceHolders(records, backups)))
	}
	require.Equal(t, []string{"first", "second"}, selectNames(old, first, second, fresh))
	require.Empty(t, selectNames(old, fresh), "the backlog is about to be deleted")
	require.Equal(t, []string{"old"}, selectNames(old, first, newBackup("manual", 25, false)), "pruning first would free nothing")

	records[0].Objects = append(records[0].Objects, packmeta.ReplacedObject{Object: "deleted", AddedRevision: 13, Size: 1000})
	records = records[:1]
	require.Equal(t, []string{"old"}, selectNames(old, fresh), "a record that a backup keeps also lists objects that are long deleted")
}
