// Package storedfiles checks a cluster's listed files with DuckDB, which shares no code with the product.
package storedfiles

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

const (
	downloadConcurrency = 64
	maxListingCount     = 5
)

const summaryQuery = `
SELECT split_part(parse_filename(filename), '.', 1)::INTEGER AS stream, request,
       count(*) AS event_count, coalesce(sum(user_id), 0)::BIGINT AS user_id_sum
FROM read_parquet('*.parquet', union_by_name = true, filename = true)
GROUP BY ALL`

// HasDuckDB reports whether a duckdb program is on PATH. If there is none and CI is "true", it fails the test.
func HasDuckDB(t testing.TB) bool {
	t.Helper()
	_, err := exec.LookPath("duckdb")
	if os.Getenv("CI") == "true" {
		require.NoError(t, err, "with CI=true, duckdb must read the stored files")
	}
	return err == nil
}

// SkipWithoutDuckDB skips the test unless HasDuckDB.
func SkipWithoutDuckDB(t testing.TB) {
	t.Helper()
	if !HasDuckDB(t) {
		t.Skip("duckdb is not on PATH")
	}
}

// ListViolations downloads the listed files of tenants, and compares what DuckDB reads in them with the tenants' records.
func ListViolations(t testing.TB, cluster *devclustertest.Cluster, tenants []*bench.Tenant) (violations []string) {
	t.Helper()
	directory := t.TempDir()
	downloadFiles(t, cluster, tenants, directory)
	command := exec.CommandContext(t.Context(), "duckdb", "-json", "-c", summaryQuery)
	command.Dir, command.Stderr = directory, t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	var rows []struct {
		Stream     int   `json:"stream"`
		Request    int64 `json:"request"`
		EventCount int64 `json:"event_count"`
		UserIDSum  int64 `json:"user_id_sum"`
	}
	require.NoError(t, json.Unmarshal(output, &rows))

	stored := make([]map[int64]bench.Stored, len(tenants)*len(bench.Tables))
	for index := range stored {
		stored[index] = map[int64]bench.Stored{}
	}
	for _, row := range rows {
		stored[row.Stream][row.Request] = bench.Stored{EventCount: row.EventCount, UserIDSum: row.UserIDSum}
	}
	for index := range stored {
		found, _ := tenants[index/len(bench.Tables)].CompareStored(bench.Tables[index%len(bench.Tables)], stored[index])
		violations = append(violations, found...)
	}
	return violations
}

// downloadFiles writes each file as STREAM.N.parquet, where STREAM numbers the pairs of tenant and table.
func downloadFiles(t testing.TB, cluster *devclustertest.Cluster, tenants []*bench.Tenant, directory string) {
	store := openStore(t, cluster)
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(downloadConcurrency)
	for stream := range len(tenants) * len(bench.Tables) {
		group.Go(func() error {
			owner, err := cluster.Admin.GetTenant(ctx, tenants[stream/len(bench.Tables)].ID)
			if err != nil {
				return err
			}
			files, err := readFiles(ctx, cluster.Admin, store, owner, bench.Tables[stream%len(bench.Tables)])
			for index, data := range files {
				err = errors.Join(err, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.%d.parquet", stream, index)), data, 0o600))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// readFiles returns the files of one snapshot. A listed file must stay readable for the tenant's query timeout. If the
// download takes longer than that and a file has been replaced and deleted, it starts again.
func readFiles(ctx context.Context, admin *client.Client, store *objstore.Store, owner tenant.Tenant, table tenant.Table) ([][]byte, error) {
	for attempt := 1; ; attempt++ {
		start := time.Now()
		list, err := admin.ListFiles(ctx, owner.ID, table)
		if err != nil {
			return nil, err
		}
		files := make([][]byte, len(list.Files))
		for index, file := range list.Files {
			if files[index], err = store.ReadRange(ctx, objstore.Object{Name: file.Object, Locations: file.Locations}, file.Offset, file.Size); err != nil {
				break
			}
		}
		if err == nil {
			return files, nil
		}
		if age := time.Since(start); !errors.Is(err, objstore.ErrNotFound) || age < owner.Limits.QueryTimeout.Duration() || attempt == maxListingCount {
			return nil, fmt.Errorf("%v after listing %d of %s/%s, with %d files: %w", age, attempt, owner.ID, table, len(list.Files), err)
		}
	}
}

func openStore(t testing.TB, cluster *devclustertest.Cluster) *objstore.Store {
	secret, _, err := devcluster.ReadSecrets(cluster.Directory)
	require.NoError(t, err)
	credentials, err := rpc.NewCredentials(secret)
	require.NoError(t, err)
	flags := objstore.Flags{ClientFlags: objstore.ClientFlags{BucketFlags: objstore.BucketFlags{Bucket: "zorvane", Region: "us-east-1"}, Copies: 2}}
	for _, n := range cluster.ListNodes("object-store") {
		flags.Endpoints = append(flags.Endpoints, n.Name+"="+n.URL)
	}
	store, err := flags.Open(credentials)
	require.NoError(t, err)
	return store
}
