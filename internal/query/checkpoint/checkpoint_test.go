package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTruncatedCopyDoesNotHideTheIntactOne(t *testing.T) {
	owner := &tenant.Tenant{ID: "acme", Incarnation: 1}
	name := NewName(owner, time.Now())
	newCopy := func(location string, size int64) Object {
		return Object{Object: objstore.Object{Name: name, Locations: []string{location}}, Owner: owner.Ref(), Size: size}
	}
	for _, copies := range [][]Object{{newCopy("truncated", 5), newCopy("intact", 10)}, {newCopy("intact", 10), newCopy("truncated", 5)}} {
		require.Equal(t, []Object{newCopy("intact", 10)}, groupByTenant(copies)[owner.Ref()])
	}
}
