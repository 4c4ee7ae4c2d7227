package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeRefusesAnExternalEtcd(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.startNode("queue-0", "--metastore", "http://"+d.getAddress("etcd/client"))
	require.Equal(t, 1, d.waitForExit("queue-0"))
	require.Contains(t, readFile(t, filepath.Join(d.directory, "queue-0.log")), "An external etcd can lose commits")
}

// startEtcd runs the upstream etcd server with the flags that the previous release required, and with client certificates.
func (d *deployment) startEtcd() {
	clientURL, peerURL := d.getURL("etcd/client"), "http://"+d.getAddress("etcd/peer")
	d.startProcess("etcd", exec.Command(os.Args[0], runAsEtcdArgument, "--data-dir", filepath.Join(d.directory, "etcd"),
		"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL,
		"--cert-file", certificateFile, "--key-file", keyFile, "--trusted-ca-file", certificateFile, "--client-cert-auth",
		"--max-txn-ops=4096", "--max-request-bytes=8388608", "--auto-compaction-retention=5m"))
	d.environment["METASTORE"] = clientURL
	d.setEtcdCertificate(certificateFile, keyFile)
}

func (d *deployment) setEtcdCertificate(certificatePath, keyPath string) {
	d.environment["METASTORE_CA_FILE"], d.environment["METASTORE_CERT_FILE"], d.environment["METASTORE_KEY_FILE"] = certificatePath, certificatePath, keyPath
}

// TestMoveFromAnExternalEtcd follows "Move from an external etcd" in CHANGELOG.md.
func TestMoveFromAnExternalEtcd(t *testing.T) {
	previousBinary := getReleaseBinary(t, 2)
	t.Parallel()
	d := newDeployment(t)
	d.binary = previousBinary
	d.startEtcd()
	d.configureObjectStores(objectStoreNodes...)
	d.startNodes(slices.Concat(objectStoreNodes, clientNodes)...)
	a := d.createAccount("first")
	a.sendEvents(10)
	require.NoError(t, d.admin.Compact(t.Context()))
	backupName := strings.TrimSpace(d.runCommand("metastore-admin", "backup"))
	a.sendEvents(10)

	for _, name := range slices.Backward(clientNodes) {
		d.stopNode(name)
	}
	d.killNodes("etcd")
	path := filepath.Join(t.TempDir(), "backup")
	d.runCommand("metastore-admin", "download-backup", backupName, path)
	d.setEtcdCertificate("", "")
	d.configureMetastore(metastoreNodes...)
	d.startMetastore("--restore", path)
	queueNodes := clientNodes[:3]
	for _, name := range queueNodes {
		d.startNode(name)
	}
	for _, name := range queueNodes {
		d.waitUntilReady(name)
	}
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore"), "no acknowledged event was lost")
	d.startNodes(clientNodes[3:]...)
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)

	d.startNodes("compactor-1")
	d.rollNodes("", slices.Concat(metastoreNodes, objectStoreNodes, clientNodes, []string{"compactor-1"})...)
	d.runCommand("cluster", "raise-version", "3")
	a.sendEvent(0)
	a.sendEvents(10)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
	d.runCommand("verify", "--depth", "decode")
}
