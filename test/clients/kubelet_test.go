package clients

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
)

const (
	// switchAddress is that of the bridge between the pods. MinIO and the probes run in its network namespace.
	switchAddress   = "10.9.0.1"
	podTimeout      = 2 * time.Minute
	podPollInterval = 200 * time.Millisecond
)

// kubelet runs the pods of StatefulSets from the container image. Each has a network namespace and a read-only root directory.
type kubelet struct {
	t *testing.T
	// rootDirectory is the unpacked image. Its /etc/hosts stands in for the headless Service.
	directory, rootDirectory, binary string
	switchPID, addressCount          int
	secrets                          map[string][]string
	pods                             map[string]*pod
}

type pod struct {
	name, host, address string
	container           corev1.Container
	process             *exec.Cmd
}

func runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%q: %s%s", command.Args, output, stderr.Bytes())
	return string(output)
}

func newNamespaceCommand(pid int, arguments ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{fmt.Sprint("--target=", pid), "--net"}, arguments...)...)
}

func newKubelet(t *testing.T) *kubelet {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	k := &kubelet{t: t, directory: t.TempDir(), addressCount: 1, pods: map[string]*pod{}, secrets: map[string][]string{"zorvane": {
		"ZORVANE_SECRET=cluster-secret-for-tests", "ZORVANE_ADMIN_TOKEN=admin-token-for-tests",
		"ZORVANE_OBJECT_ACCESS_KEY=minio-user", "ZORVANE_OBJECT_SECRET_KEY=minio-password",
	}}}
	k.rootDirectory, k.binary = filepath.Join(k.directory, "bundle/rootfs"), filepath.Join(k.directory, "files/zorvane")
	build := exec.Command("go", "build", "-C", "../..", "-tags", "production", "-o", k.binary, "./cmd/zorvane")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	runCommand(t, build)
	runCommand(t, exec.Command("../../scripts/build-image.sh", filepath.Dir(k.binary), "amd64", "test", filepath.Join(k.directory, "image.tar")))
	prepare := exec.Command("sh", "-ec", `
		mkdir -p layout minio/zorvane zorvane-tls
		tar -xf image.tar -C layout
		umoci unpack --image layout:test bundle
		(cd bundle/rootfs && mkdir etc proc data tls)
		openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 \
			-keyout zorvane-tls/tls.key -out zorvane-tls/tls.crt
		chmod 644 zorvane-tls/tls.key`)
	prepare.Dir = k.directory
	runCommand(t, prepare)

	minio := exec.Command("sh", "-ec", `ip link set lo up; ip link add br0 type bridge; ip address add "$0/24" dev br0; ip link set br0 up
		echo started; exec minio server --quiet --address "$0:9000" minio`, switchAddress)
	minio.Dir, minio.Env = k.directory, append(os.Environ(),
		"HOME="+k.directory, "MINIO_ROOT_USER=minio-user", "MINIO_ROOT_PASSWORD=minio-password", "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	k.startInNamespaces("minio", minio)
	k.switchPID = minio.Process.Pid
	return k
}

// startInNamespaces starts command with a network and mounts of its own, and waits for its first output.
func (k *kubelet) startInNamespaces(name string, command *exec.Cmd) {
	logFile, err := os.CreateTemp(k.directory, name)
	require.NoError(k.t, err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	require.NoError(k.t, command.Start())
	k.t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait() // An update has ended some processes.
		if contents, _ := os.ReadFile(logFile.Name()); k.t.Failed() {
			k.t.Logf("%s:\n%s", name, contents[max(0, len(contents)-1500):])
		}
	})
	require.Eventually(k.t, func() bool {
		info, err := logFile.Stat()
		return err == nil && info.Size() > 0
	}, podTimeout, 10*time.Millisecond)
}

// startPod starts the pod of set with that index. It first stops the earlier pod of that name.
func (k *kubelet) startPod(set *appsv1.StatefulSet, index int) *pod {
	k.addressCount++
	spec, name := set.Spec.Template.Spec, fmt.Sprint(set.Name, "-", index)
	p := &pod{name: name, host: name + "." + set.Spec.ServiceName + ".default.svc", address: fmt.Sprint("10.9.0.", k.addressCount), container: spec.Containers[0]}
	if earlier := k.pods[name]; earlier != nil {
		require.NoError(k.t, earlier.process.Process.Signal(syscall.SIGTERM))
		require.NoError(k.t, earlier.process.Wait(), name)
	}
	k.pods[name] = p
	var hosts []byte
	for _, other := range k.pods {
		hosts = fmt.Appendf(hosts, "%s %s\n", other.address, other.host)
	}
	hostsPath := filepath.Join(k.rootDirectory, "etc/hosts")
	require.NoError(k.t, os.WriteFile(hostsPath+".new", hosts, 0o644))
	require.NoError(k.t, os.Rename(hostsPath+".new", hostsPath))

	script := fmt.Sprintf(`ip link set lo up; ip link add eth0 type veth peer name pod%[1]d netns %[2]d; ip address add %[3]s/24 dev eth0; ip link set eth0 up
		nsenter --target=%[2]d --net ip link set pod%[1]d master br0 up
		mount --bind -o ro "$0" "$0"; mount -t proc proc "$0/proc"`, k.addressCount, k.switchPID, p.address)
	user := spec.SecurityContext
	for _, mount := range p.container.VolumeMounts {
		directory := k.getVolumeDirectory(set, name, mount.Name)
		require.NoError(k.t, os.Chown(directory, 0, int(*user.FSGroup)))
		require.NoError(k.t, os.Chmod(directory, 0o770))
		script += fmt.Sprintf("\nmount --bind '%s' \"$0%s\"", directory, mount.MountPath)
	}
	script += fmt.Sprintf("\necho started; exec chroot --userspec %d:%d \"$0\" /zorvane \"$@\"", *user.RunAsUser, *user.RunAsGroup)
	p.process = exec.Command("sh", append([]string{"-ec", script, k.rootDirectory}, p.container.Args...)...)
	p.process.Env = k.listVariables(p, fmt.Sprint("zone-", index%3))
	k.startInNamespaces(name, p.process)
	return p
}

// getVolumeDirectory returns a secret's directory, a new one for an emptyDir, or the pod's claim.
func (k *kubelet) getVolumeDirectory(set *appsv1.StatefulSet, podName, volumeName string) string {
	for _, volume := range set.Spec.Template.Spec.Volumes {
		if volume.Name == volumeName && volume.Secret != nil {
			return filepath.Join(k.directory, volume.Secret.SecretName)
		} else if volume.Name == volumeName {
			directory, err := os.MkdirTemp(k.directory, "empty")
			require.NoError(k.t, err)
			return directory
		}
	}
	require.True(k.t, slices.ContainsFunc(set.Spec.VolumeClaimTemplates, func(claim corev1.PersistentVolumeClaim) bool { return claim.Name == volumeName }))
	directory := filepath.Join(k.directory, volumeName+"-"+podName)
	require.NoError(k.t, os.MkdirAll(directory, 0o770))
	return directory
}

func (k *kubelet) listVariables(p *pod, zone string) []string {
	variables := slices.Concat([]string{"PATH=" + os.Getenv("PATH")}, k.secrets[p.container.EnvFrom[0].SecretRef.Name])
	fields := map[string]string{"metadata.name": p.name, "metadata.labels['topology.kubernetes.io/zone']": zone}
	var references []string
	for _, variable := range p.container.Env {
		value := strings.NewReplacer(references...).Replace(variable.Value)
		if variable.ValueFrom != nil {
			value = fields[variable.ValueFrom.FieldRef.FieldPath]
		}
		variables, references = append(variables, variable.Name+"="+value), append(references, "$("+variable.Name+")", value)
	}
	return variables
}

func (k *kubelet) waitUntilReady(p *pod) {
	for _, probe := range []*corev1.HTTPGetAction{p.container.LivenessProbe.HTTPGet, p.container.ReadinessProbe.HTTPGet} {
		port := p.container.Ports[slices.IndexFunc(p.container.Ports, func(port corev1.ContainerPort) bool { return port.Name == probe.Port.StrVal })]
		url := fmt.Sprintf("%s://%s:%d%s", probe.Scheme, p.address, port.ContainerPort, probe.Path)
		require.Eventually(k.t, func() bool {
			return newNamespaceCommand(k.switchPID, "curl", "--fail", "--insecure", "--noproxy", "*", "--max-time", "2", url).Run() == nil
		}, podTimeout, podPollInterval, "%s of %s", url, p.name)
	}
}

// runClient runs a client command in the network namespace of a gateway.
func (k *kubelet) runClient(stdin io.Reader, arguments ...string) string {
	command := newNamespaceCommand(k.pods["zorvane-gateway-0"].process.Process.Pid, append([]string{k.binary}, arguments...)...)
	command.Stdin, command.Env = stdin, slices.Concat(k.secrets["zorvane"], []string{
		"ZORVANE_URL=https://127.0.0.1:8420", "SSL_CERT_FILE=" + filepath.Join(k.directory, "zorvane-tls/tls.crt"),
	})
	return runCommand(k.t, command)
}
