package objstore_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// isolateAWSEnvironment hides the machine's AWS settings, and disables the instance metadata provider.
func isolateAWSEnvironment(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "credentials"))
}

// startSigningStore returns a function that sends one request, and returns its access key and session token as "KEY,TOKEN".
func startSigningStore(t *testing.T, configure func(*objstore.Flags)) (readCredentials func() string) {
	var last atomic.Value
	flags := (&mockS3{intercept: func(_ http.ResponseWriter, request *http.Request, _ []byte) bool {
		_, scope, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
		key, _, _ := strings.Cut(scope, "/")
		last.Store(key + "," + request.Header.Get("X-Amz-Security-Token"))
		return false
	}}).start(t)
	configure(&flags)
	store := openStore(t, flags)
	return func() string {
		require.NoError(t, store.Delete(t.Context(), "x"))
		return last.Load().(string)
	}
}

func selectAWSCredentials(flags *objstore.Flags) {
	flags.AccessKey, flags.SecretKey, flags.UsesAWSCredentials = "", "", true
}

func TestAWSVariablesApplyOnlyOnRequest(t *testing.T) {
	isolateAWSEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "variable-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "variable-secret")
	t.Setenv("AWS_SESSION_TOKEN", "variable-token")
	for expected, configure := range map[string]func(*objstore.Flags){
		"variable-key,variable-token": selectAWSCredentials,
		"static-key,":                 func(*objstore.Flags) {},
		"static-key,static-token":     func(flags *objstore.Flags) { flags.SessionToken = "static-token" },
		"zorvane,":                    func(flags *objstore.Flags) { flags.AccessKey, flags.SecretKey = "", "" },
	} {
		require.Equal(t, expected, startSigningStore(t, configure)())
	}
}

func TestUploadsCarryTheEncryptionHeaders(t *testing.T) {
	mock := &mockS3{verifiedHeader: crc32cHeader, intercept: func(w http.ResponseWriter, request *http.Request, _ []byte) bool {
		const prefix = "X-Amz-Server-Side-Encryption"
		isAllowed := request.Method != http.MethodPut ||
			request.Header.Get(prefix) == "aws:kms" && request.Header.Get(prefix+"-Aws-Kms-Key-Id") == "key-1" && request.Header.Get(prefix+"-Bucket-Key-Enabled") == "true"
		if !isAllowed {
			writeS3Error(w, http.StatusForbidden, "AccessDenied")
		}
		return !isAllowed
	}}
	flags := mock.start(t)
	_, err := openStore(t, flags).Put(t.Context(), "a", []byte("data"))
	require.ErrorContains(t, err, "AccessDenied")

	flags.KMSKeyID = "key-1"
	_, err = flags.Open(nil)
	require.ErrorContains(t, err, "requires --object-encryption aws:kms")

	flags.Encryption = "aws:kms"
	store, registry := openStore(t, flags), prometheus.NewRegistry()
	store.RegisterMetrics(registry)
	_, err = store.Put(t.Context(), "a", []byte("data"))
	require.NoError(t, err)
	seriesCount, err := testutil.GatherAndCount(registry, "zorvane_object_store_requests_total")
	require.NoError(t, err)
	require.Equal(t, 6, seriesCount, "the endpoint's test sends each of five operations, and one upload that fails")
}

func TestMissingAWSCredentialsNameTheFlag(t *testing.T) {
	isolateAWSEnvironment(t)
	flags := new(mockS3).start(t)
	selectAWSCredentials(&flags)
	_, err := flags.Open(nil)
	require.ErrorContains(t, err, "--object-aws-credentials")
}
