package backup

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// A removed queue node and one that is down give a restore the same answer: none. Without the change log, only a removal marker
// in the bucket shows that the node's partitions were deleted. It says that the node was a member of no partition at its revision.

var markRemovalProcedure = rpc.Procedure[string, struct{}]("catalog/MarkQueueNodeRemoval")

func formatRemovalMarkerPrefix(storageID string) string {
	return objectPrefix + "removed-" + storageID + "/"
}

// MarkQueueNodeRemoval precedes the removal of a queue node while backups are disabled.
func (c Client) MarkQueueNodeRemoval(ctx context.Context, name string) error {
	if c.Views.GetView().GetClusterVersion() < release.ClusterVersion3 {
		return nil
	}
	return clusterview.CallController(ctx, c.Views.GetView, func(ctx context.Context, url string) error {
		_, err := markRemovalProcedure.Call(ctx, c.RPC, url, &name)
		return err
	})
}

func (s *Service) putRemovalMarker(ctx context.Context, name *string) (*struct{}, error) {
	view, err := s.Views.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(view.Partitions, func(p clusterview.Partition) bool { return slices.Contains(p.Members[:], *name) }) {
		return nil, fmt.Errorf("%w: node %q is a member of a partition", metaapi.ErrConflict, *name)
	}
	if err := s.Sync(ctx); err != nil { // A store that was rolled back or replaced must not describe the cluster.
		return nil, err
	}
	storageID, err := s.Metastore.GetRecord(ctx, metaapi.StorageIDRecordName)
	if err == nil {
		_, err = s.Store.Put(ctx, fmt.Sprintf("%s%016x-%s", formatRemovalMarkerPrefix(string(storageID.Value)), view.Revision, *name), []byte(*name))
	}
	return &struct{}{}, err
}

// inspectRemovedNodes returns the partitions of view that no removal marker shows to be deleted, and adds the others to found.
func (f Finisher) inspectRemovedNodes(ctx context.Context, found *inspection, view *clusterview.View, storageID string) ([]clusterview.Partition, error) {
	prefix := formatRemovalMarkerPrefix(storageID)
	markers, err := listObjectNames(ctx, f.Store, prefix)
	removedNames := listNodesRemovedAfter(markers, prefix, view.Restore.Revision)
	return slices.DeleteFunc(slices.Clone(view.Partitions), func(p clusterview.Partition) bool {
		index := slices.IndexFunc(p.Members[:], func(name string) bool { return slices.Contains(removedNames, name) })
		// A partition that an earlier attempt has adopted can be newer than the marker.
		if index < 0 || view.Restore.IsPartitionSkipped(p.ID) {
			return false
		}
		found.removedPartitions = append(found.removedPartitions, p)
		found.addLostCommits("%s: partition %d was deleted, and %s removed, after the restored revision", lostCommitsProblem, p.ID, p.Members[index])
		return true
	}), err
}

// listNodesRemovedAfter returns the names in the markers that follow revision in its own history.
func listNodesRemovedAfter(markers []string, prefix string, revision int64) (names []string) {
	for _, marker := range markers {
		digits, name, _ := strings.Cut(strings.TrimPrefix(marker, prefix), "-")
		if markedRevision, err := strconv.ParseInt(digits, 16, 64); err == nil && markedRevision > revision && !clusterview.IsRestoredBetween(revision, markedRevision) {
			names = append(names, name)
		}
	}
	return names
}
