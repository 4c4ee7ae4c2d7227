package adminapi

import (
	"net/http"
	"slices"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/queue"
)

func (a *API) setNodeDraining(w http.ResponseWriter, r *http.Request) error {
	return a.finishChange(w, r, a.Nodes.SetNodeDraining(r.Context(), r.PathValue("name"), r.Method == http.MethodPut))
}

func (a *API) removeNode(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	view, err := a.Views.Refresh(r.Context())
	if err != nil {
		return err
	}
	isMember := func(partition clusterview.Partition) bool { return slices.Contains(partition.Members[:], name) }
	if index := slices.IndexFunc(view.Partitions, isMember); index >= 0 {
		return apierror.New(apierror.Invalid, "node_has_partitions",
			"node %q is a member of partition %d: drain it and wait until it has no partition", name, view.Partitions[index].ID)
	}
	if n, exists := view.GetNode(name); exists && n.Role == queue.Role {
		if err := a.waitForChangeLog(r.Context(), "the node was not removed, because a restore could still need its disk"); err != nil {
			return err
		}
	}
	return a.finishChange(w, r, ignoreMissing(r, a.Nodes.RemoveNode(r.Context(), name)))
}

// finishChange replies to a call whose write returned err. It first waits until this gateway's view has the change.
// The change is stored even if that wait fails.
func (a *API) finishChange(w http.ResponseWriter, r *http.Request, err error) error {
	if err != nil {
		return err
	}
	_ = a.RefreshView(r.Context())
	return httpapi.WriteEmptyObject(w)
}
