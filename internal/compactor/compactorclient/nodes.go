package compactorclient

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// ListAvailableNodes returns the compactors of view that accept work.
func ListAvailableNodes(view *clusterview.View) []clusterview.Node {
	return slices.DeleteFunc(view.ListNodes(Role), func(n clusterview.Node) bool { return !n.IsAvailable() })
}
