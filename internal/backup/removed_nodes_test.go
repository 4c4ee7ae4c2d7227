package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// A name can be used again after its removal, and another history has other partitions.
func TestOnlyLaterRemovalsOfTheRestoredHistoryCount(t *testing.T) {
	const prefix, restoredRevision = "backups/removed-id/", 100
	var markers []string
	for name, revision := range map[string]int64{"queue-0": 99, "queue-1": 100, "queue-2": 101, "queue-3": 101 + clusterview.RestoreRevisionBump} {
		markers = append(markers, fmt.Sprintf("%s%016x-%s", prefix, revision, name))
	}
	require.Equal(t, []string{"queue-2"}, listNodesRemovedAfter(markers, prefix, restoredRevision))
}
