package objstore

import "context"

// StartMarkerPrefix starts the name of the object that an object-store node creates each time it starts, before it serves.
// The node cannot know whether its disk was emptied or rolled back, so it is unready until the controller has compared its
// contents with the metastore, restored the missing copies and deleted the marker.
const StartMarkerPrefix = "starts/"

// ListStartMarkers returns the start markers at location. It hedges, so that a short timeout shows whether location is reachable.
func (s *Store) ListStartMarkers(ctx context.Context, location string) (names []string, err error) {
	e, err := s.findEndpoint(location)
	if err != nil {
		return nil, err
	}
	operation := hedgedOperation{
		endpoints: []*endpoint{e}, primaryCount: 1, requiredCount: 1, latency: s.getLatency,
		attempt: func(ctx context.Context, e *endpoint, _ *transfer, _ bool) (func(), error) {
			var found []string
			for token := ""; ; {
				page, nextToken, err := e.Backend.List(ctx, StartMarkerPrefix, token)
				for _, info := range page {
					found = append(found, info.Name)
				}
				if token = nextToken; token == "" || err != nil {
					return func() { names = found }, err
				}
			}
		},
	}
	_, err = operation.run(ctx)
	return names, err
}
