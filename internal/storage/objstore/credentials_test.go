package objstore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

func TestRoleCredentialsAreRenewedBeforeTheyExpire(t *testing.T) {
	isolateAWSEnvironment(t)
	var issueCount atomic.Int32
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		number, lifetime := issueCount.Add(1), time.Hour
		if number == 1 {
			lifetime = 30 * time.Second
		}
		_, _ = fmt.Fprintf(w, `{"AccessKeyId": "key-%d", "SecretAccessKey": "secret", "Token": "token-%[1]d", "Expiration": %q}`,
			number, time.Now().Add(lifetime).Format(time.RFC3339))
	}))
	defer provider.Close()
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", provider.URL)
	readCredentials := startSigningStore(t, selectAWSCredentials)
	require.Equal(t, "key-2,token-2", readCredentials())
	require.Equal(t, "key-2,token-2", readCredentials(), "valid credentials are cached")
}

func TestMissingAWSCredentialsNameTheFlag(t *testing.T) {
	isolateAWSEnvironment(t)
	flags := new(mockS3).start(t)
	selectAWSCredentials(&flags)
	_, err := flags.Open(nil)
	require.ErrorContains(t, err, "--object-aws-credentials")
}
