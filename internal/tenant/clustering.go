package tenant

import (
	"fmt"
	"slices"
	"strings"
)

const maxClusterFieldCount = 4

// ListClusterFields returns the names in ClusterBy.
func (l Limits) ListClusterFields() (names []string) {
	if l.ClusterBy == "" {
		return nil
	}
	for name := range strings.SplitSeq(l.ClusterBy, ",") {
		names = append(names, strings.TrimSpace(name))
	}
	return names
}

func (l Limits) validateClusterBy() error {
	isInvalid := func(name string) bool { return name == "" || name == "_time" || len(name) > maxFieldNameBytes }
	if names := l.ListClusterFields(); len(names) > maxClusterFieldCount || slices.ContainsFunc(names, isInvalid) {
		return fmt.Errorf("limit cluster_by is %.64q: expected at most %d field names other than _time, separated by commas", l.ClusterBy, maxClusterFieldCount)
	}
	return nil
}
