package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

func TestFinalHourIsNotListedWhileItsCommitsAreUncounted(t *testing.T) {
	const hour = 500_000
	index, revision, completeSnapshot := NewIndex(), int64(0), int64(0)
	addPack := func(pack *packmeta.Pack) {
		revision++
		index.Apply(&packmeta.EntryUpdate{Snapshot: revision, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: revision}}})
	}
	addHead := func(hour usage.Hour) {
		encoder := usage.Totals{}.Encode()
		head := encoder.BuildPack(packmeta.Usage{Sequence: uint64(revision + 1), CountedRevision: revision, Hour: hour})
		head.Object = packmeta.NewObjectName(int64(1))
		addPack(head)
	}
	addCommit := func() {
		pack := catalogtest.NewPack(1, 0)
		pack.AddIngestedBytes(0, 10)
		addPack(pack)
	}
	isRefused := func(firstHour, lastHour usage.Hour, timeAfterHour time.Duration) bool {
		err := index.checkUsageIsCounted(&usage.Selection{FirstHour: firstHour, LastHour: lastHour}, usage.GetHourStart(hour+1).Add(timeAfterHour), completeSnapshot)
		return apierror.HasCode(err, catalogclient.CodeUsageNotCounted)
	}

	addHead(hour)
	require.False(t, isRefused(hour, hour, time.Minute), "every commit is counted")
	addCommit()
	require.True(t, isRefused(hour, hour, time.Minute))
	require.False(t, isRefused(hour, hour, 59*time.Second), "the hour is not final yet")
	require.False(t, isRefused(0, hour-1, time.Minute))
	require.False(t, isRefused(hour+1, hour+1, time.Minute))
	addHead(hour + 1)
	addCommit()
	require.False(t, isRefused(hour, hour, time.Minute), "the commit follows an update of the next hour")
	completeSnapshot = revision
	require.True(t, isRefused(hour+1, hour+1, time.Minute), "a restore may have undone the update that counted the commit")
	addHead(hour + 1)
	addCommit()
	require.False(t, isRefused(hour+1, hour+1, time.Minute))
}
