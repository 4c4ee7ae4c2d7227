package objstore

import (
	"net/http"
	"sync/atomic"
)

// The reply headers in which an object-store node names its --zone and its release.
const (
	ZoneHeader    = "X-Zorvane-Zone"
	ReleaseHeader = "X-Zorvane-Release"
)

// FullHeader is "true" or "false" in an object-store node's reply to a listing of start markers: whether it refuses ordinary packs.
const FullHeader = "X-Zorvane-Full"

// headerRecorder keeps those headers of the last successful reply.
type headerRecorder struct {
	transport     http.RoundTripper
	zone, release atomic.Value
	isFull        atomic.Bool
	// isVersioned is set if the last upload created an object version.
	isVersioned atomic.Bool
	// hasDeleteMarkers is set once a reply has shown one. Uploads create no versions while versioning is suspended.
	hasDeleteMarkers atomic.Bool
	// canEraseVersions is set if the endpoint permitted the last deletion of versions.
	canEraseVersions atomic.Bool
	// lacksVersioning is set once the endpoint has answered a listing of versions with 501. Such a service may still send version IDs.
	lacksVersioning atomic.Bool
}

func (r *headerRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		r.zone.Store(response.Header.Get(ZoneHeader))
		r.release.Store(response.Header.Get(ReleaseHeader))
		if value := response.Header.Get(FullHeader); value != "" {
			r.isFull.Store(value == "true")
		}
		if request.Method == http.MethodPut {
			versionID := response.Header.Get("X-Amz-Version-Id")
			r.isVersioned.Store(versionID != "" && versionID != "null")
		}
	}
	if err == nil && response.StatusCode == http.StatusNotImplemented && request.URL.Query().Has("versions") {
		r.lacksVersioning.Store(true)
	}
	return response, err
}

func (r *headerRecorder) GetZone() string {
	zone, _ := r.zone.Load().(string)
	return zone
}

func (r *headerRecorder) GetRelease() string {
	release, _ := r.release.Load().(string)
	return release
}

// ListReleases returns the release of each location that has reported one.
func (s *Store) ListReleases() map[string]string {
	releases := map[string]string{}
	for _, e := range s.endpoints {
		if release := e.Backend.GetRelease(); release != "" {
			releases[e.Location] = release
		}
	}
	return releases
}

func (r *headerRecorder) mayHaveVersions() bool {
	return r.isVersioned.Load() && !r.lacksVersioning.Load() || r.hasDeleteMarkers.Load()
}

func (r *headerRecorder) recordDeleteMarker() { r.hasDeleteMarkers.Store(true) }

func (r *headerRecorder) retainsVersions() bool {
	return r.mayHaveVersions() && !r.canEraseVersions.Load()
}

// ListVersionedLocations returns the locations at which s has seen an object version or a delete marker, and is not known
// to be permitted to delete versions.
func (s *Store) ListVersionedLocations() (locations []string) {
	for _, e := range s.endpoints {
		if backend, isS3 := e.Backend.(interface{ retainsVersions() bool }); isS3 && backend.retainsVersions() {
			locations = append(locations, e.Location)
		}
	}
	return locations
}

func (r *headerRecorder) isReportedFull() bool { return r.isFull.Load() }

// ListFullLocations returns the locations that had no space for packs at the last [Store.ListStartMarkers].
func (s *Store) ListFullLocations() (locations []string) {
	for _, e := range s.endpoints {
		if backend, isS3 := e.Backend.(interface{ isReportedFull() bool }); isS3 && backend.isReportedFull() {
			locations = append(locations, e.Location)
		}
	}
	return locations
}
