package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredClusterIsCreatedOnlyOnceItsMembersHaveOneSource(t *testing.T) {
	configured := []string{"member-0", "member-1", "member-2"}
	decideAction := func(selfSource, otherSource string) decision {
		// The origins are equal, because both attempts have sent equal files.
		self := report{Name: configured[0], Origin: "file", RestoreSource: selfSource}
		return decideRejoinAction(self, []report{
			{Name: configured[1], Origin: "file", RestoreSource: selfSource}, {Name: configured[2], Origin: "file", RestoreSource: otherSource},
		}, configured)
	}
	require.Equal(t, actionWait, decideAction("earlier", "later").action)
	require.Equal(t, actionWait, decideAction("later", "earlier").action)
	require.Equal(t, actionCreate, decideAction("later", "later").action)
	require.Equal(t, actionCreate, decideAction("later", "").action, "a member that was started with --restore has no source")
}
