package objstore

import "context"

// ListHedged returns the few objects at location that have the prefix. It hedges, for a caller that a client waits for.
func (s *Store) ListHedged(ctx context.Context, location, prefix string) (objects []Info, err error) {
	e, err := s.findEndpoint(location)
	if err != nil {
		return nil, err
	}
	operation := hedgedOperation{
		endpoints: []*endpoint{e}, primaryCount: 1, requiredCount: 1, latency: s.getLatency,
		attempt: func(ctx context.Context, e *endpoint, _ *transfer, _ bool) (func(), error) {
			var found []Info
			for token := ""; ; {
				page, nextToken, err := e.Backend.List(ctx, prefix, token)
				if found, token = append(found, page...), nextToken; token == "" || err != nil {
					return func() { objects = found }, err
				}
			}
		},
	}
	_, err = operation.run(ctx)
	return objects, err
}
