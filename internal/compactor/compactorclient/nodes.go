package compactorclient

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// ListAvailableNodes returns the compactors of view that accept work.
func ListAvailableNodes(view *metastore.View) []metastore.Node {
	return slices.DeleteFunc(view.ListNodes(Role), func(n metastore.Node) bool { return !n.IsAvailable() })
}
