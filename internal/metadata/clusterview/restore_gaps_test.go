package clusterview

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestOnlyALaterIncarnationOfTheSameGapShowsThatALostTenantWasDeleted(t *testing.T) {
	lost := tenant.Ref{ID: "acme", Incarnation: 15}
	for incarnation, isDeleted := range map[uint64]bool{5: false, 12: false, 18: true, 25: false} {
		view := NewView(ViewContents{
			Revision: 30, Tenants: []tenant.Tenant{{ID: "acme", Incarnation: incarnation}}, RestoreGaps: RestoreGaps{Ranges: [][2]uint64{{10, 20}}},
		})
		require.Equal(t, isDeleted, view.IsTenantDeleted(lost), "the current incarnation is %d", incarnation)
	}
}
