package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func skipWithoutProgram(t *testing.T, program, condaPackage string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH: install the conda-forge package %s", program, condaPackage)
	}
}

func (d *deployment) startMinIO() {
	const accessKey, secretKey, bucket = "minio-user", "minio-password", "telemetry"
	certificates := filepath.Join(d.directory, "minio-certificates")
	require.NoError(d.t, os.CopyFS(certificates, os.DirFS(filepath.Dir(certificateFile))))
	command := exec.Command("minio", "server", "--quiet", "--address", d.getAddress("minio"), "--certs-dir", certificates, filepath.Join(d.directory, "minio"))
	command.Env = append(os.Environ(), "HOME="+d.directory, "MINIO_ROOT_USER="+accessKey, "MINIO_ROOT_PASSWORD="+secretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	d.startProcess("minio", command)
	s3Client := s3.New(s3.Options{
		BaseEndpoint: new(d.getURL("minio")), Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
	waitUntil(d.t, "MinIO has the bucket", func(ctx context.Context) error {
		_, err := s3Client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
		return err
	})
	d.environment["OBJECT_ENDPOINTS"], d.environment["OBJECT_BUCKET"] = "s3="+d.getURL("minio"), bucket
	d.environment["OBJECT_ACCESS_KEY"], d.environment["OBJECT_SECRET_KEY"] = accessKey, secretKey
}

func TestClusterRunsOnMinIO(t *testing.T) {
	skipWithoutProgram(t, "minio", "minio-server")
	t.Parallel()
	d := newDeployment(t)
	d.configureMetastore(metastoreNodes...)
	d.startMetastore("--bootstrap")
	d.startMinIO()
	d.startNodes(clientNodes...)
	load := d.startLoad()

	d.runCommand("tenant", "create", "brief", "retention=2s")
	ingest := d.newCommand("ingest", "--checkpoint-dir", t.TempDir(), "--key", strings.TrimSpace(d.runCommand("key", "create", "brief")))
	ingest.Stdin = strings.NewReader("expires soon\n")
	_, stderr, err := runWithTimeout(t, ingest)
	require.NoError(t, err, stderr)
	require.NoError(t, d.admin.Compact(t.Context()))
	waitUntil(t, "the event has expired", func(ctx context.Context) error {
		if list, err := d.admin.ListFiles(ctx, "brief", tenant.Logs); err != nil || len(list.Files) > 0 {
			return fmt.Errorf("files %v, error %w", list.Files, err)
		}
		return nil
	})

	backupName := d.runCommand("metastore-admin", "backup")
	require.Contains(t, d.runCommand("metastore-admin", "list-backups"), backupName)
	d.restartNodes("catalog-0", "catalog-1", "writer-0")
	load.finish()
	d.runCommand("verify", "--depth", "decode")
}

func TestNodeExitsIfItsStoreFailsTheTest(t *testing.T) {
	skipWithoutProgram(t, "minio", "minio-server")
	t.Parallel()
	d := newDeployment(t)
	d.configureMetastore(metastoreNodes...)
	d.startMetastore("--bootstrap")
	d.startMinIO()
	d.environment["OBJECT_BUCKET"] = "mistyped"
	names := []string{"writer-0", "compactor-0", "catalog-0", "query-worker-0"}
	for _, name := range names {
		d.startNode(name)
	}
	for _, name := range names {
		require.Equal(t, 1, d.waitForExit(name), name)
		require.Regexp(t, `--object-bucket mistyped.*NoSuchBucket`, readFile(t, filepath.Join(d.directory, name+".log")))
	}
}
