package tenant

import "fmt"

// IngestPath is the value of the limit ingest_path.
type IngestPath string

// The values of [IngestPath].
const (
	// IngestPathAuto leaves the choice to each gateway, by the tenant's own rate.
	IngestPathAuto IngestPath = "auto"
	// IngestPathInline appends records to the queue, for the lowest latency.
	IngestPathInline IngestPath = "inline"
	// IngestPathBulk sends records through the object store, for the least traffic between zones.
	IngestPathBulk IngestPath = "bulk"
)

func (p IngestPath) validate() error {
	if p == IngestPathAuto || p == IngestPathInline || p == IngestPathBulk {
		return nil
	}
	return fmt.Errorf("limit ingest_path is %q: expected %q, %q or %q", p, IngestPathAuto, IngestPathInline, IngestPathBulk)
}
