package clients

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/kubernetes/scheme"
)

const chartDirectory = "../../deploy/helm/zorvane"

var requiredChartValues = "image=zorvane,bucket.endpoint=http://" + switchAddress + ":9000"

func skipWithoutPrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH", program)
		}
	}
}

func newHelmCommand(values string, arguments ...string) *exec.Cmd {
	return exec.Command("helm", append(arguments, chartDirectory, "--kube-version", "1.35.0", "--set", values)...)
}

// renderChart returns the chart's StatefulSets. It requires that no object has an unknown or a repeated field.
func renderChart(t *testing.T, values string) (sets []*appsv1.StatefulSet) {
	output := runCommand(t, newHelmCommand(requiredChartValues+","+values, "template", "zorvane"))
	documents := yaml.NewYAMLReader(bufio.NewReader(strings.NewReader(output)))
	decoder := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	for {
		document, err := documents.Read()
		if errors.Is(err, io.EOF) {
			return sets
		}
		require.NoError(t, err)
		object, _, err := decoder.Decode(document, nil, nil)
		require.NoError(t, err, "%s", document)
		if set, isSet := object.(*appsv1.StatefulSet); isSet {
			sets = append(sets, set)
		}
	}
}

func TestChartRefusesInvalidValues(t *testing.T) {
	skipWithoutPrograms(t, "helm")
	runCommand(t, newHelmCommand(requiredChartValues, "lint", "--strict"))
	require.Len(t, renderChart(t, "allowPlaintext=true,storageClass=fast,roles.metastore.replicas=5"), 8)
	for values, expected := range map[string]string{
		"image=":                     "image is required",
		"bucket.endpoint=":           "bucket.endpoint is required",
		"tlsSecretName=":             "tlsSecretName is required",
		"roles.queue.replicas=2":     "/roles/queue/replicas",
		"roles.metastore.replicas=4": "/roles/metastore/replicas",
		"roles.queue.storage=null":   "storage",
		"roles.writers.replicas=6":   "writers",
		"boostrap=true":              "boostrap",
	} {
		output, err := newHelmCommand(requiredChartValues+","+values, "template", "zorvane").CombinedOutput()
		assert.Error(t, err, values)
		assert.Contains(t, string(output), expected)
	}
}

// The pods get new addresses, and all but the metastore and the queue new disks, as in Kubernetes.
func TestChartKeepsEventsThroughARollingUpdate(t *testing.T) {
	skipWithoutPrograms(t, "helm", "umoci", "minio", "ip", "curl", "openssl")
	t.Parallel()
	const values = "env.ZORVANE_FLUSH_INTERVAL=500ms,env.ZORVANE_DRAIN_DELAY=0s,env.GOMAXPROCS=2,roles.compactor.replicas=2," +
		"roles.writer.replicas=2,roles.deduplicator.replicas=2,roles.catalog.replicas=2,roles.query-worker.replicas=2,roles.gateway.replicas=2"
	k := newKubelet(t)
	var pods []*pod
	for _, set := range renderChart(t, values+",bootstrap=true") {
		for index := range int(*set.Spec.Replicas) {
			pods = append(pods, k.startPod(set, index))
		}
	}
	for _, p := range pods {
		k.waitUntilReady(p)
	}
	k.runClient(nil, "status", "--wait", "1m")
	k.runClient(nil, "tenant", "create", "acme")
	key := strings.TrimSpace(k.runClient(nil, "key", "create", "acme"))
	ingestLine := func(line string) {
		k.runClient(bytes.NewBufferString(line+"\n"), "ingest", "--key", key, "--checkpoint-dir", t.TempDir())
	}

	ingestLine("before")
	sets := renderChart(t, values+",bootstrap=false")
	for index := 2; index >= 0; index-- {
		var updated []*pod
		for _, set := range slices.DeleteFunc(slices.Clone(sets), func(set *appsv1.StatefulSet) bool { return index >= int(*set.Spec.Replicas) }) {
			updated = append(updated, k.startPod(set, index))
		}
		for _, p := range updated {
			k.waitUntilReady(p)
		}
		ingestLine("after a step")
	}

	status := k.runClient(nil, "status", "--wait", "1m")
	assert.Regexp(t, `zorvane-queue-2 +queue +ready .* zone-2`, status)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Equal(collect, "n\n4\n", k.runClient(nil, "query", "--key", key, "--format", "csv", "SELECT count(*) AS n FROM logs"))
	}, podTimeout, podPollInterval)
}

func TestChartPacesUpdatesAndHasATemporaryDirectory(t *testing.T) {
	skipWithoutPrograms(t, "helm")
	const dnsCacheSeconds = 30
	for _, set := range renderChart(t, "bootstrap=false") {
		assert.Greater(t, set.Spec.MinReadySeconds, int32(dnsCacheSeconds), set.Name)
		hasQuorum := set.Name == "zorvane-queue" || set.Name == "zorvane-metastore"
		assert.Equal(t, hasQuorum, set.Spec.UpdateStrategy.Type == appsv1.OnDeleteStatefulSetStrategyType, set.Name)
		container := set.Spec.Template.Spec.Containers[0]
		assert.Contains(t, container.Env, corev1.EnvVar{Name: "TMPDIR", Value: container.VolumeMounts[0].MountPath}, set.Name)
	}
}
