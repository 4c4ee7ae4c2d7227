// Package operations tests the operator's procedures on real processes. Unlike `zorvane dev`, its clusters are configured node
// by node, as in production, and every listener uses TLS.
package operations

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/freeport/freeporttest"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

const (
	clusterSecret = "cluster-secret-for-tests"
	pollInterval  = 100 * time.Millisecond
	// runAsEtcdArgument turns the test binary into the upstream etcd server.
	runAsEtcdArgument = "run-as-etcd"
)

// certificateFile is a self-signed certificate of 127.0.0.1, which this process and its children trust.
var certificateFile, keyFile string

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == runAsEtcdArgument {
		os.Args = os.Args[1:]
		etcdmain.Main(os.Args)
		return
	}
	directory, err := os.MkdirTemp("", "zorvane-certificate-")
	defer os.RemoveAll(directory)
	certificateFile, keyFile = filepath.Join(directory, "public.crt"), filepath.Join(directory, "private.key")
	if err := errors.Join(err, writeCertificate(), os.Setenv("SSL_CERT_FILE", certificateFile)); err != nil {
		panic(err)
	}
	devclustertest.Main(m)
}

func writeCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		IsCA: true, BasicConstraintsValid: true,
	}
	template.Subject.CommonName = "test"
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return errors.Join(certificateErr, keyErr,
		os.WriteFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
}

// process is a child process whose output goes to DIRECTORY/NAME.log.
type process struct {
	*exec.Cmd
	exited chan struct{}
}

// deployment is a set of nodes named ROLE-INDEX, with the configuration that the next start of each gets.
type deployment struct {
	// usesBulkPath applies to the accounts that are created later.
	usesBulkPath bool

	t         *testing.T
	directory string
	ports     map[string]int
	processes map[string]*process
	rpc       *rpc.Client
	// environment holds the ZORVANE_ variables of all nodes and commands, without that prefix. An empty one is not set.
	environment map[string]string
	admin       *client.Client
	// binary, unless it is empty, replaces the build of this tree.
	binary string
	// cpuList, unless it is empty, names the CPUs of all nodes and commands, as for `taskset --cpu-list`.
	cpuList string
}

var (
	clientNodes = []string{
		"queue-0", "queue-1", "queue-2", "catalog-0", "catalog-1", "query-worker-0", "query-worker-1", "compactor-0",
		"deduplicator-0", "deduplicator-1", "writer-0", "writer-1", "gateway-0", "gateway-1",
	}
	metastoreNodes   = []string{"metastore-0", "metastore-1", "metastore-2"}
	objectStoreNodes = []string{"object-store-0", "object-store-1", "object-store-2"}
)

func newDeployment(t *testing.T) *deployment {
	credentials, err := rpc.NewCredentials(clusterSecret)
	require.NoError(t, err)
	d := &deployment{t: t, directory: t.TempDir(), ports: map[string]int{}, processes: map[string]*process{}, rpc: rpc.NewClient(credentials)}
	d.environment = map[string]string{
		"SECRET": clusterSecret, "ADMIN_TOKEN": devclustertest.AdminToken, "URL": strings.Join(d.listGatewayURLs(), ","),
		"API_TLS_CERT_FILE": certificateFile, "API_TLS_KEY_FILE": keyFile, "FLUSH_INTERVAL": "500ms", "DRAIN_DELAY": "0s",
		"BULK_PATH": "auto", // Without it, usesBulkPath has no effect.
	}
	d.admin = client.New(client.Config{URLs: d.listGatewayURLs(), Token: devclustertest.AdminToken})
	t.Cleanup(func() {
		for name, p := range d.processes {
			_ = p.Process.Kill()
			<-p.exited
			if contents, _ := os.ReadFile(filepath.Join(d.directory, name+".log")); t.Failed() {
				t.Logf("%s:\n%s", name, contents[max(0, len(contents)-2000):])
			}
		}
	})
	return d
}

// startDeployment bootstraps a cluster with its own metastore and object stores.
func startDeployment(t *testing.T, environment map[string]string) *deployment {
	d := newDeployment(t)
	maps.Copy(d.environment, environment)
	d.bootstrapCluster()
	return d
}

func (d *deployment) bootstrapCluster() {
	d.configureMetastore(metastoreNodes...)
	d.configureObjectStores(objectStoreNodes...)
	for _, name := range metastoreNodes {
		d.startNode(name, "--bootstrap")
	}
	d.startNodes(slices.Concat(objectStoreNodes, clientNodes)...)
}

// getPort returns the port of a named listener, which stays reserved while its node is down.
func (d *deployment) getPort(listener string) int {
	if d.ports[listener] == 0 {
		d.ports[listener] = freeporttest.ReservePort(d.t)
	}
	return d.ports[listener]
}

func (d *deployment) getAddress(listener string) string {
	return fmt.Sprint("127.0.0.1:", d.getPort(listener))
}

func (d *deployment) getURL(listener string) string { return "https://" + d.getAddress(listener) }

// listGatewayURLs includes a gateway that only some tests start.
func (d *deployment) listGatewayURLs() []string {
	return []string{d.getURL("gateway-0/api"), d.getURL("gateway-1/api"), d.getURL("gateway-2/api")}
}

func (d *deployment) configureMetastore(names ...string) {
	var members, endpoints []string
	for _, name := range names {
		members, endpoints = append(members, name+"="+d.getURL(name)), append(endpoints, d.getURL(name+"/client"))
	}
	d.environment["MEMBERS"], d.environment["METASTORE"] = strings.Join(members, ","), strings.Join(endpoints, ",")
}

func (d *deployment) configureObjectStores(names ...string) {
	var endpoints []string
	for _, name := range names {
		endpoints = append(endpoints, name+"="+d.getURL(name+"/s3"))
	}
	d.environment["OBJECT_ENDPOINTS"] = strings.Join(endpoints, ",")
}

func (d *deployment) newCommand(arguments ...string) *exec.Cmd {
	arguments = append([]string{cmp.Or(d.binary, devclustertest.GetBinary(d.t))}, arguments...)
	if d.cpuList != "" {
		arguments = append([]string{"taskset", "--cpu-list", d.cpuList}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "ZORVANE_") })
	command.Env = slices.Concat(inherited, []string{"GOMAXPROCS=2"})
	for name, value := range d.environment {
		if value != "" {
			command.Env = append(command.Env, "ZORVANE_"+name+"="+value)
		}
	}
	return command
}

// runCommand requires a client command to succeed, and returns its standard output.
func (d *deployment) runCommand(arguments ...string) string {
	d.t.Helper()
	stdout, stderr, err := runWithTimeout(d.t, d.newCommand(arguments...))
	require.NoError(d.t, err, "zorvane %q: %s%s", arguments, stdout, stderr)
	return stdout
}

func runWithTimeout(t *testing.T, command *exec.Cmd) (stdout, stderr string, err error) {
	var stdoutBuffer, stderrBuffer strings.Builder
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	require.NoError(t, command.Start())
	defer time.AfterFunc(devclustertest.Timeout, func() { _ = command.Process.Kill() }).Stop()
	err = command.Wait()
	return stdoutBuffer.String(), stderrBuffer.String(), err
}

func (d *deployment) startProcess(name string, command *exec.Cmd) {
	logFile, err := os.OpenFile(filepath.Join(d.directory, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(d.t, err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(d.t, command.Start())
	p := &process{Cmd: command, exited: make(chan struct{})}
	d.processes[name] = p
	go func() {
		_ = p.Wait() // ProcessState has the result.
		close(p.exited)
	}()
}

func getRole(name string) string { return name[:strings.LastIndexByte(name, '-')] }

// startNode binds the internal listeners to the wildcard address, which turns on their TLS. All traffic stays on loopback.
func (d *deployment) startNode(name string, arguments ...string) {
	arguments = append(arguments, "--name", name, "--data-dir", filepath.Join(d.directory, name),
		"--listen", fmt.Sprint(":", d.getPort(name)), "--advertise", "127.0.0.1")
	switch getRole(name) {
	case "gateway":
		arguments = append(arguments, "--api-listen", d.getAddress(name+"/api"))
	case "metastore":
		arguments = append(arguments, "--client-listen", d.getAddress(name+"/client"), "--peer-listen", d.getAddress(name+"/peer"))
	case "object-store":
		arguments = append(arguments, "--s3-listen", fmt.Sprint(":", d.getPort(name+"/s3")))
	}
	d.startProcess(name, d.newCommand(append([]string{getRole(name)}, arguments...)...))
}

// startNodes starts nodes, and waits until they and the cluster are ready.
func (d *deployment) startNodes(names ...string) {
	for _, name := range names {
		d.startNode(name)
	}
	for _, name := range names {
		d.waitUntilReady(name)
	}
	d.runCommand("status", "--wait", "2m")
}

func (d *deployment) waitUntilReady(name string) {
	d.t.Helper()
	url := d.getURL(name)
	waitUntil(d.t, name+" is ready", func(ctx context.Context) error { return node.CheckReady(ctx, d.rpc, url) })
}

// waitUntil repeats check until it returns nil.
func waitUntil(t *testing.T, description string, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), devclustertest.Timeout)
	defer cancel()
	for err := check(ctx); err != nil; err = check(ctx) {
		time.Sleep(pollInterval)
		require.NoError(t, ctx.Err(), "waiting until %s: %v", description, err)
	}
}

func (d *deployment) waitForExit(name string) (exitCode int) {
	d.t.Helper()
	p := d.processes[name]
	select {
	case <-p.exited:
	case <-time.After(devclustertest.Timeout):
		d.t.Fatalf("%s did not exit", name)
	}
	return p.ProcessState.ExitCode()
}

func (d *deployment) stopNode(name string) {
	d.t.Helper()
	require.NoError(d.t, d.processes[name].Process.Signal(syscall.SIGTERM), name)
	assert.Zero(d.t, d.waitForExit(name), "exit status of %s", name)
}

// restartNodes is the rolling restart of docs/operations.md.
func (d *deployment) restartNodes(names ...string) {
	d.t.Helper()
	for _, name := range names {
		start := time.Now()
		d.stopNode(name)
		stopDuration := time.Since(start)
		d.startNode(name)
		d.waitUntilReady(name)
		d.t.Logf("%s stopped in %v and was ready after %v", name, stopDuration.Round(time.Millisecond), time.Since(start).Round(time.Millisecond))
	}
}
