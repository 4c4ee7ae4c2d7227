package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestReplacedObjectIsDeletedOnlyAtItsLocations(t *testing.T) {
	batch := garbageBatch{objects: []packmeta.ReplacedObject{{Object: "located", Locations: []string{"a", "b"}}, {Object: "unlocated"}}}
	require.Equal(t, []string{"located", "unlocated"}, batch.listObjectsAt("b"))
	require.Equal(t, []string{"unlocated"}, batch.listObjectsAt("c"))
}
