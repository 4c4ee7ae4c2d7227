package architecture_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const etcdPrefix = "go.etcd.io/etcd/"

// listEtcdUsers returns the packages of internal/ that have a package of etcd in field, which is Imports or Deps of `go list`,
// and the other packages of internal/.
func listEtcdUsers(t *testing.T, field string) (users, others []string) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.ImportPath}} {{."+field+"}}", internalDirectory+"/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		packagePath, imports, _ := strings.Cut(strings.TrimPrefix(line, internalPrefix), " ")
		if strings.Contains(imports, etcdPrefix) {
			users = append(users, packagePath)
		} else {
			others = append(others, packagePath)
		}
	}
	return users, others
}

func TestOnlyTheMetastoreImportsEtcd(t *testing.T) {
	users, _ := listEtcdUsers(t, "Imports")
	assert.ElementsMatch(t, []string{
		"metadata/metastore", "metadata/metastore/recovery", "metadata/metastore/server",
		"metadata/metastore/internal/etcdclient", "metadata/metastore/internal/schema",
	}, slices.DeleteFunc(users, isTestSupport))
}

func TestUsersOfViewsAndEntriesDoNotDependOnEtcd(t *testing.T) {
	_, independent := listEtcdUsers(t, "Deps")
	assert.Subset(t, independent, []string{
		"metadata/clusterview", "metadata/packmeta", "metadata/metaapi",
		"compactor/compactorclient", "controller/planner", "gateway/metering", "ingest/freshness", "ingest/payload", "ingest/writer/lookup",
		"metadata/catalog", "metadata/catalog/catalogclient", "metadata/topology", "query/queryclient", "query/routing",
	})
}
