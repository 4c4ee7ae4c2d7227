package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const learnedEventCount = 16 * maxSampleRowCount

func learnKeysFromJSON(t *testing.T, body []byte) sortKeys {
	t.Helper()
	result, err := json.Decode(body, protocol.Options{ReceiptTime: time.Unix(0, 0)})
	require.NoError(t, err)
	return new(keyLearner).learnKeys(result.Batch, sourceWindowRowCount, false)
}

func TestLearnKeysWithFewSourceFields(t *testing.T) {
	t.Parallel()
	// The arguments of a format are a source of 200, a program of 12, a level and a random number.
	const line = `"level":"l%[3]d","line":"request %[4]x was completed after the usual checks of its permissions"`
	for name, test := range map[string]struct {
		format    string
		runLength int
		expected  []string
	}{
		"one label":             {`"job":"j%[1]d",` + line, 50, []string{"job"}},
		"container":             {`"container":"c%[1]d","id":"i%[1]d",` + line, 1, []string{"container"}},
		"independent fields":    {`"host":"h%[1]d","program":"p%[2]d",` + line, 1, []string{"program", "host"}},
		"interleaved resources": {`"a":"%[1]d","b":"%[1]d","c":"%[1]d","value":%[4]d`, 1, []string{"a"}},
		"batched resources":     {`"a":"%[1]d","b":"%[1]d","c":"%[1]d","value":%[4]d`, 101, nil},
		"no source":             {line, 1, nil},
	} {
		random, source, body := rand.New(rand.NewPCG(1, 2)), 0, []byte(nil)
		for index := range learnedEventCount {
			if index%test.runLength == 0 {
				source = random.IntN(200)
			}
			body = fmt.Appendf(body, "{"+test.format+"}\n", source, random.IntN(12), random.IntN(3), random.Uint32())
		}
		require.Equal(t, sortKeys{test.expected, test.expected != nil}, learnKeysFromJSON(t, body), name)
	}
}

func TestLearnKeysOfWorkloads(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		learnKeys := func(shape workload.Shape, table tenant.Table) sortKeys {
			return learnKeysFromJSON(t, workload.NewGenerator(workload.Config{Seed: seed, Shape: shape}).AppendEvents(nil, table, learnedEventCount))
		}
		require.Contains(t, learnKeys(workload.Kubernetes, tenant.Logs).names, "kubernetes.pod_name")
		require.Equal(t, []string{"SYSLOG_IDENTIFIER", "site", "_HOSTNAME", "_SYSTEMD_UNIT"}, learnKeys(workload.Journald, tenant.Logs).names)
		for _, table := range []tenant.Table{tenant.Logs, tenant.Spans, tenant.Events} {
			require.False(t, learnKeys(workload.Reference, table).identifiesSource, table)
		}
	}
}
