package auth

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestUnknownKeyIsRetryableInANewMetastore(t *testing.T) {
	authenticator := NewAuthenticator(metastoretest.Start(t).WatchView(""), "admin-token")
	_, _, _, err := authenticator.AuthenticateKey(t.Context(), tenant.SecretPrefix+"unknown", AnyScope)
	require.ErrorIs(t, err, metaapi.ErrUnavailable)
}

func TestUnknownKeyIsInvalidOnlyInACurrentViewThatIsNotHalted(t *testing.T) {
	a := NewAuthenticator(metastoretest.Start(t).WatchView(""), "admin-token")
	contents := clusterview.ViewContents{Partitions: []clusterview.Partition{{ID: 1}}}
	require.ErrorIs(t, a.explainUnknownKey(clusterview.NewView(contents), nil), errInvalidKey)
	require.ErrorIs(t, a.explainUnknownKey(clusterview.NewView(contents), metaapi.ErrUnavailable), errUnverifiableKey)
	contents.RollbackEvidence = "the store was halted during the refresh"
	require.ErrorIs(t, a.explainUnknownKey(clusterview.NewView(contents), nil), metaapi.ErrRolledBack)
}

func TestUnknownKeyIsRetryableInAMetastoreOlderThanTheSavedView(t *testing.T) {
	newer, viewPath := metastoretest.Start(t), filepath.Join(t.TempDir(), "view")
	for index := range 20 {
		require.NoError(t, newer.MarkMemberEvicted(t.Context(), fmt.Sprint("member-", index))) // Any write raises the revision.
	}
	newer.WatchView(viewPath)
	require.Eventually(t, func() bool {
		_, err := os.Stat(viewPath)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	newer.Close()

	a := NewAuthenticator(metastoretest.Start(t).WatchView(viewPath), "admin-token")
	require.Eventually(t, func() bool { return a.RefreshView(t.Context()) == nil }, time.Minute, 10*time.Millisecond)
	view := clusterview.NewView(clusterview.ViewContents{Partitions: []clusterview.Partition{{ID: 1}}})
	require.Equal(t, errUnconfirmedMetastore, a.explainUnknownKey(view, nil))
}
