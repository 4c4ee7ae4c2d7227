package catalogclient

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Deletion locates the predicate of a [packmeta.Deletion], and says which files it applies to.
type Deletion struct {
	_         struct{} `cbor:",toarray"` // A task repeats it for each file.
	Object    string
	Locations []string
	Size      int64
	Checksum  uint32
	Table     tenant.Table
	// Revision is that of the entry. The deletion applies to the files with a lower one.
	Revision int64
	// MinTime and MaxTime bound _time inclusively, in Unix nanoseconds.
	MinTime, MaxTime int64
}

// Deletions ascends by revision. Do not modify it.
type Deletions []Deletion

// NewDeletions describes entries of [packmeta.TierDeletion], which ascend by revision.
func NewDeletions(entries []packmeta.Entry) (deletions Deletions) {
	for _, entry := range entries {
		deletions = append(deletions, Deletion{
			Object: entry.Object, Locations: entry.Locations, Size: entry.Segments[0].Size, Checksum: entry.Segments[0].Checksum, Table: entry.Segments[0].Table,
			Revision: entry.Revision, MinTime: entry.Deletion.MinTime, MaxTime: entry.Deletion.MaxTime,
		})
	}
	return deletions
}

// SelectCovering returns those of d that apply to a file with the given revision and time range. The result may share memory with d.
func (d Deletions) SelectCovering(revision, minTime, maxTime int64) Deletions {
	isUnrelated := func(deletion Deletion) bool {
		return deletion.Revision <= revision || deletion.MaxTime < minTime || maxTime < deletion.MinTime
	}
	for len(d) > 0 && isUnrelated(d[0]) {
		d = d[1:]
	}
	if slices.ContainsFunc(d, isUnrelated) {
		return slices.DeleteFunc(slices.Clone(d), isUnrelated)
	}
	return d
}

// ContainsAll reports whether d has each of others.
func (d Deletions) ContainsAll(others Deletions) bool {
	return !slices.ContainsFunc(others, func(other Deletion) bool {
		return !slices.ContainsFunc(d, func(deletion Deletion) bool { return deletion.Object == other.Object })
	})
}

// AttachDeletions sets [File.Deletions] of each file from l.Deletions.
func (l *Listing) AttachDeletions() {
	var previous *Deletions
	for index := range l.Files {
		file := &l.Files[index]
		covering := l.Deletions.SelectCovering(file.Revision, file.MinTime, file.MaxTime)
		if file.Deletions = nil; len(covering) == 0 {
			continue
		}
		if previous == nil || !slices.EqualFunc(*previous, covering, func(a, b Deletion) bool { return a.Revision == b.Revision }) {
			previous = new(covering)
		}
		file.Deletions = previous
	}
}

// DeletionRequest asks the controller to hide the events that match a predicate.
type DeletionRequest struct {
	Tenant tenant.Ref
	// Deletion has the ID by which a repeated request is recognized. That raises Matched.
	Deletion api.Deletion
	// CoveredSnapshot has the last commit that the deletion must cover. If its entry is not newer, it gets another one.
	CoveredSnapshot int64
	// IsSettled says that no later commit can repeat a deleted event. The record keeps it.
	IsSettled bool
	// Predicate is the contents of the deletion's object.
	Predicate []byte
	// MinTime and MaxTime bound _time inclusively, in Unix nanoseconds.
	MinTime, MaxTime int64
}

// CreateDeletionProcedure is the procedure behind [Client.CreateDeletion]. The controller serves it.
var CreateDeletionProcedure = rpc.Procedure[DeletionRequest, int64]("catalog/CreateDeletion")

// CreateDeletion returns the first snapshot that hides all events of request.
func (c *Client) CreateDeletion(ctx context.Context, request *DeletionRequest) (snapshot int64, err error) {
	err = clusterview.CallController(ctx, c.getView, func(ctx context.Context, url string) error {
		result, err := CreateDeletionProcedure.Call(ctx, c.rpc, url, request)
		if err == nil {
			snapshot = *result
		}
		return err
	})
	return snapshot, err
}
