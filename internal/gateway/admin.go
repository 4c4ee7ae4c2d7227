package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (s *Server) putTenant(w http.ResponseWriter, r *http.Request) error {
	var request api.PutTenantRequest
	if err := readJSON(r, &request); err != nil {
		return err
	}
	limits, err := tenant.ParseLimitsUpdate(request.Limits)
	if err != nil {
		return apierror.New(apierror.Invalid, "invalid_limits", "%v", err)
	}
	stored, err := s.Metastore.PutTenant(r.Context(), r.PathValue("id"), limits)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, stored)
}

func (s *Server) getTenant(w http.ResponseWriter, r *http.Request) error {
	stored, err := s.Metastore.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, stored)
}

func (s *Server) listTenants(w http.ResponseWriter, r *http.Request) error {
	view, err := s.Views.Refresh(r.Context())
	if err != nil {
		return err
	}
	list := api.TenantList{Tenants: make([]tenant.Tenant, 0, view.GetTenantCount())}
	for stored := range view.Tenants() {
		list.Tenants = append(list.Tenants, *stored)
	}
	return writeJSON(w, http.StatusOK, list)
}

func (s *Server) deleteTenant(w http.ResponseWriter, r *http.Request) error {
	return s.finishRevocation(w, r, s.Metastore.DeleteTenant(r.Context(), r.PathValue("id")))
}

// finishChange replies to a call whose write returned err. It first waits until this gateway's view has the change.
// The change is stored even if that wait fails.
func (s *Server) finishChange(w http.ResponseWriter, r *http.Request, err error) error {
	if err != nil {
		return err
	}
	_ = s.viewRefresh.call(r.Context())
	return writeEmptyObject(w)
}

// revocationTimeout bounds the wait for the other nodes and for the change log.
const revocationTimeout = 2 * time.Second

// finishRevocation is finishChange for a write that deleted keys. It waits until every node that checks keys refuses them,
// and names those that may not. It also waits until a restore would not bring the keys back.
func (s *Server) finishRevocation(w http.ResponseWriter, r *http.Request, err error) error {
	if err != nil {
		return err
	}
	refreshErr := s.viewRefresh.call(r.Context())
	ctx, cancel := context.WithTimeout(r.Context(), revocationTimeout)
	defer cancel()
	var revocation api.Revocation
	var group sync.WaitGroup
	group.Go(func() { revocation.BackedUp = s.SyncChangeLog(ctx) == nil })
	if refreshErr == nil {
		revocation.Unconfirmed = s.Peers.ConfirmTenants(ctx, Role, routing.Role)
	} else {
		for _, n := range s.Views.GetView().Nodes {
			if n.Role == Role || n.Role == routing.Role {
				revocation.Unconfirmed = append(revocation.Unconfirmed, n.Name)
			}
		}
	}
	group.Wait()
	revocation.Unconfirmed = append([]string{}, revocation.Unconfirmed...)
	return writeJSON(w, http.StatusOK, revocation)
}

func (s *Server) createKey(w http.ResponseWriter, r *http.Request) error {
	var request api.CreateKeyRequest
	if err := readJSON(r, &request); err != nil {
		return err
	}
	key, secret, err := s.Metastore.CreateKey(r.Context(), r.PathValue("id"), request.Scopes)
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusCreated, api.Key{ID: key.ID, Scopes: key.Scopes, Secret: secret})
}

func (s *Server) listKeys(w http.ResponseWriter, r *http.Request) error {
	keys, err := s.Metastore.ListKeys(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	list := api.KeyList{Keys: make([]api.Key, len(keys))}
	for index, key := range keys {
		list.Keys[index] = api.Key{ID: key.ID, Scopes: key.Scopes}
	}
	return writeJSON(w, http.StatusOK, list)
}

func (s *Server) revokeKey(w http.ResponseWriter, r *http.Request) error {
	return s.finishRevocation(w, r, s.Metastore.RevokeKey(r.Context(), r.PathValue("id"), r.PathValue("key")))
}

func (s *Server) listFiles(w http.ResponseWriter, r *http.Request) error {
	table := tenant.Logs
	if name := r.URL.Query().Get("table"); name != "" {
		var err error
		if table, err = tenant.ParseTable(name); err != nil {
			return apierror.New(apierror.Invalid, "unknown_table", "%v", err)
		}
	}
	owner, err := s.Metastore.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	listing, err := s.Catalog.ListFiles(r.Context(), catalog.ListRequest{Tenant: owner.Ref(), Table: table, Start: catalog.MinTime, End: catalog.MaxTime})
	if err != nil {
		return err
	}
	list := api.FileList{Snapshot: listing.Snapshot, Files: make([]api.File, len(listing.Files))}
	for index, file := range listing.Files {
		list.Files[index] = api.File{Object: file.Object, Offset: file.Offset, Size: file.Size, Rows: file.RowCount, Locations: file.Locations}
	}
	return writeJSON(w, http.StatusOK, list)
}

func (s *Server) compact(w http.ResponseWriter, r *http.Request) error {
	// The server notices a closed connection only after the body was read.
	if err := readJSON(r, &struct{}{}); err != nil {
		return err
	}
	if err := s.Catalog.Compact(r.Context()); err != nil {
		return err
	}
	return writeEmptyObject(w)
}

func (s *Server) setNodeDraining(w http.ResponseWriter, r *http.Request) error {
	return s.finishChange(w, r, s.Metastore.SetNodeDraining(r.Context(), r.PathValue("name"), r.Method == http.MethodPut))
}

func (s *Server) removeNode(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	view, err := s.Views.Refresh(r.Context())
	if err != nil {
		return err
	}
	isMember := func(partition metastore.Partition) bool { return slices.Contains(partition.Members[:], name) }
	if index := slices.IndexFunc(view.Partitions, isMember); index >= 0 {
		return apierror.New(apierror.Invalid, "node_has_partitions",
			"node %q is a member of partition %d: drain it and wait until it has no partition", name, view.Partitions[index].ID)
	}
	return s.finishChange(w, r, s.Metastore.RemoveNode(r.Context(), name))
}
