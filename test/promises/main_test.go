package promises

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seedFlag          = flag.Uint64("promises.seed", 1, "seed of the workload and of the fault schedule")
	durationFlag      = flag.Duration("promises.duration", 0, "least duration of the load under faults; 0 injects each fault once")
	timingFlag        = flag.Bool("promises.timing", false, "also assert the promised latencies and rates")
	urlsFlag          = flag.String("promises.urls", "", "comma-separated URLs of existing gateways; no cluster is started")
	binaryFlag        = flag.String("promises.binary", os.Getenv("ZORVANE_TEST_BINARY"), "path of the zorvane binary to check; by default $ZORVANE_TEST_BINARY, or else it is built from this checkout")
	adminTokenFlag    = flag.String("promises.admin-token", "promises-admin-token", "admin token of the cluster")
	settleTimeoutFlag = flag.Duration("promises.settle-timeout", 3*time.Minute, "timeout for the cluster to recover and make events visible")
	historyFlag       = flag.String("promises.history", "", "file to which the recorded history is written as JSON")
	objectFaultsFlag  = flag.String("promises.object-faults", "s3", "--object-faults of the cluster under faults")
	keepFlag          = flag.Bool("promises.keep", false, "keep the data directories and logs")
)

// workDirectory holds the binary and the data directory of every cluster.
var workDirectory string

func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	if workDirectory, err = os.MkdirTemp("", "promises-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	exitCode := m.Run()
	if sharedCluster != nil {
		sharedCluster.stopSupervisor()
	}
	if *keepFlag {
		fmt.Println("data directories are in", workDirectory)
	} else {
		_ = os.RemoveAll(workDirectory)
	}
	os.Exit(exitCode)
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if *binaryFlag != "" {
		return filepath.Abs(*binaryFlag)
	}
	path := filepath.Join(workDirectory, "zorvane")
	if output, err := exec.Command("go", "build", "-o", path, "../../cmd/zorvane").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

var (
	sharedCluster     *cluster
	sharedClusterOnce sync.Once
)

// getSharedCluster marks the test as parallel and returns the cluster of all tests that inject no fault.
func getSharedCluster(t *testing.T) *cluster {
	t.Parallel()
	sharedClusterOnce.Do(func() {
		if *urlsFlag != "" {
			sharedCluster = &cluster{gatewayURLs: strings.Split(*urlsFlag, ",")}
			return
		}
		sharedCluster = newCluster(t, "shared", nil)
		sharedCluster.startSupervisor(t)
	})
	require.True(t, sharedCluster != nil && len(sharedCluster.gatewayURLs) > 0, "the shared cluster did not start")
	return sharedCluster
}

func skipIfExternal(t *testing.T) {
	if *urlsFlag != "" {
		t.Skip("the test needs local processes, and -promises.urls is set")
	}
}

// waitUntil polls condition until it is true, and fails the test after -promises.settle-timeout.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(*settleTimeoutFlag)
	for !condition() {
		require.True(t, time.Now().Before(deadline), "timeout of %s while waiting until %s", *settleTimeoutFlag, description)
		time.Sleep(100 * time.Millisecond)
	}
}
