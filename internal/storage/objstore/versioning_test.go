package objstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadWithVersionIDMarksLocationAsVersioned(t *testing.T) {
	for versionID, expected := range map[string][]string{"": nil, "null": nil, "3HL4kqtJ": {"s3"}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("X-Amz-Version-Id", versionID)
		}))
		t.Cleanup(server.Close)
		backend := NewS3Backend(S3Config{URL: server.URL, Bucket: "bucket", Region: "us-east-1", Keys: AccessKeys{AccessKey: "a", SecretKey: "b"}})
		require.NoError(t, backend.Put(t.Context(), "object", strings.NewReader(""), 0, 0))
		store := Store{endpoints: []*endpoint{{Endpoint: Endpoint{Location: "s3", Backend: backend}}}}
		require.Equal(t, expected, store.ListVersionedLocations())
	}
}

func TestDeleteErasesEveryVersionOrLeavesAMarker(t *testing.T) {
	for name, c := range map[string]struct {
		hasUploaded, isDenied bool
		expectedVersionIDs    []string
	}{
		"known versioning":   {hasUploaded: true, expectedVersionIDs: []string{"1", "2", "3"}},
		"unknown versioning": {expectedVersionIDs: []string{"", "1", "2", "3"}},
		"no permission":      {hasUploaded: true, isDenied: true, expectedVersionIDs: []string{""}},
	} {
		deleted := make(chan string, 100)
		store := openHandlerStore(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("X-Amz-Version-Id", "1")
			switch {
			case r.Method == http.MethodPut:
			case r.Method == http.MethodDelete:
				deleted <- r.URL.Query().Get("versionId")
				w.Header().Set("X-Amz-Delete-Marker", "true")
			case c.isDenied:
				denyAccess(w)
			default:
				_, _ = fmt.Fprint(w, `<ListVersionsResult><Name>bucket</Name>
					<Version><Key>pack</Key><VersionId>1</VersionId></Version><Version><Key>pack</Key><VersionId>2</VersionId></Version>
					<DeleteMarker><Key>pack</Key><VersionId>3</VersionId></DeleteMarker>
					<Version><Key>pack-2</Key><VersionId>4</VersionId></Version></ListVersionsResult>`)
			}
		})
		if c.hasUploaded {
			require.NoError(t, store.PutCopy(t.Context(), "s3", "pack", nil))
		}
		require.NoError(t, store.Delete(t.Context(), "pack"), name)
		require.Len(t, deleted, len(c.expectedVersionIDs), name)
		for _, expected := range c.expectedVersionIDs {
			require.Equal(t, expected, <-deleted, name)
		}
		require.Equal(t, c.isDenied, len(store.ListVersionedLocations()) > 0, name)
	}
}

func TestDeletedObjectsAreListedAcrossPagesAndErasedWithoutNewMarkers(t *testing.T) {
	for _, isDenied := range []bool{false, true} {
		deleted := make(chan string, 100)
		store := openHandlerStore(t, func(w http.ResponseWriter, r *http.Request) {
			switch query := r.URL.Query(); {
			case r.Method == http.MethodDelete:
				if deleted <- query.Get("versionId"); isDenied {
					denyAccess(w)
				}
			case query.Get("prefix") == "packs/" && query.Get("key-marker")+query.Get("version-id-marker") != "packs/live1":
				_, _ = fmt.Fprint(w, `<ListVersionsResult><Name>bucket</Name><IsTruncated>true</IsTruncated>
					<NextKeyMarker>packs/live</NextKeyMarker><NextVersionIdMarker>1</NextVersionIdMarker>
					<DeleteMarker><Key>packs/live</Key><VersionId>1</VersionId><IsLatest>false</IsLatest></DeleteMarker></ListVersionsResult>`)
			default:
				_, _ = fmt.Fprint(w, `<ListVersionsResult><Name>bucket</Name><Version><Key>packs/old</Key><VersionId>2</VersionId></Version>
					<DeleteMarker><Key>packs/old</Key><VersionId>null</VersionId><IsLatest>true</IsLatest></DeleteMarker></ListVersionsResult>`)
			}
		})
		names, err := store.ListDeleted(t.Context(), "s3", "packs/")
		require.NoError(t, err)
		require.Equal(t, []string{"packs/old"}, names)
		require.NoError(t, store.EraseDeleted(t.Context(), "s3", names))
		require.Equal(t, "2", <-deleted)
		if !isDenied {
			require.Equal(t, "null", <-deleted)
		}
		require.Empty(t, deleted)
		require.Equal(t, isDenied, len(store.ListVersionedLocations()) > 0)
	}
}

func TestRefusedListingOfVersionsIsEmpty(t *testing.T) {
	store := openHandlerStore(t, func(w http.ResponseWriter, _ *http.Request) { denyAccess(w) })
	names, err := store.ListDeleted(t.Context(), "s3", "packs/")
	require.NoError(t, err)
	require.Empty(t, names)
	require.Empty(t, store.ListVersionedLocations())
}
