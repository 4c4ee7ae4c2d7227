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

// headerRecorder keeps those headers of the last successful reply.
type headerRecorder struct {
	transport     http.RoundTripper
	zone, release atomic.Value
}

func (r *headerRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		r.zone.Store(response.Header.Get(ZoneHeader))
		r.release.Store(response.Header.Get(ReleaseHeader))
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
