package operations

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// pacedWriter takes lineDuration for each line until slowUntil.
type pacedWriter struct {
	lineDuration time.Duration
	slowUntil    time.Time
	lineCount    int
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	lineCount := bytes.Count(data, []byte("\n"))
	w.lineCount += lineCount
	time.Sleep(min(time.Duration(lineCount)*w.lineDuration, time.Until(w.slowUntil)))
	return len(data), nil
}

// The gateway allows a minute for each 100 events, but sees no progress until much of the sockets' buffers has drained.
func TestKnownBugExportAbortsASteadySlowReader(t *testing.T) {
	const requestCount, requestEventCount = 10, 20_000
	d := startSmallDeployment(t, nil, nil)
	a := d.createAccount("acme")
	for range requestCount {
		var body []byte
		for range requestEventCount {
			body = fmt.Appendf(body, `{"number": %d, "message": "%0100d"}`+"\n", a.eventCount, 0)
			a.eventCount++
		}
		_, err := a.client.Ingest(t.Context(), client.IngestRequest{Body: body})
		require.NoError(t, err)
	}
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	output := &pacedWriter{lineDuration: selectByTrigger(50*time.Millisecond, 0), slowUntil: time.Now().Add(75 * time.Second)}
	command := d.newCommand("export", "--key", a.key.Secret)
	command.Stdout = output
	err := command.Run()
	knownbugs.ReportResult(t, err != nil, "a reader of 1,200 events a minute got %d of %d, and the error %v", output.lineCount, a.eventCount, err)
}
