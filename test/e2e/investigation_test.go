package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// Three pods each log 300 lines a second, with whole-second times. One has an error from the third second on.
func TestContextAndPatterns(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none"}})
	key, url, start := cluster.CreateTenant("shop", nil), cluster.GetGatewayURLs()[0], time.Date(2027, 1, 8, 4, 0, 0, 0, time.UTC)
	owner := client.New(client.Config{URLs: []string{url}, Token: key})
	var body []byte
	for line := range 1200 {
		for _, pod := range []string{"a", "b", "c'"} {
			message := fmt.Sprintf("user %c logged in after %d ms", 'a'+line%20, line)
			if pod == "c'" && line >= 600 && line%100 == 0 {
				message = fmt.Sprintf("disk %d is full", line)
			}
			body = fmt.Appendf(body, `{"time":%d,"kubernetes":{"pod_name":%q},"http":{"host":"h%d"},"log":%q}`, start.Unix()+int64(line/300), pod, line%2, message)
		}
	}
	_, err := owner.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
	require.NoError(t, err)

	for line, text := range map[int]string{600: "disk 600 is full", 599: "user t logged in after 599 ms"} {
		anchor := api.Event{Time: start.Add(time.Duration(line/300) * time.Second), Fields: fmt.Appendf(nil, `{"kubernetes.pod_name":"c'","log":%q}`, text)}
		response, err := owner.GetContext(t.Context(), api.ContextRequest{Event: anchor, Before: 400, After: 500, ReadOptions: api.ReadOptions{WaitForIngest: true}})
		require.NoError(t, err)
		require.Len(t, response.Events, 901)
		require.Equal(t, 400, response.EventIndex)
		for index, event := range response.Events {
			require.Regexp(t, fmt.Sprintf(`"c'".* %d `, line-400+index), string(event.Fields))
		}
	}
	_, err = owner.GetContext(t.Context(), api.ContextRequest{Event: api.Event{Time: start, Fields: json.RawMessage(`{"log":"absent"}`)}})
	require.ErrorContains(t, err, "no event at")

	runCommand := func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), append(arguments, "--url", url, "--key", key)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Regexp(t, `^Source fields: kubernetes.pod_name.\n  .* 1099 ms"\n> .*disk 1100 is full"\n  .* 1101 ms"\n$`, runCommand("context", "-B1", "-A1", "disk"))
	require.Regexp(t, `^Source fields: kubernetes.pod_name.\n> .*disk 1100 is full"\n$`, runCommand("context", "-B0", "-A0", "disk"))
	require.Regexp(t, `^COUNT +PATTERN\n3594 +user <\*> logged in after <\*> ms\n6 +disk <\*> is full\n$`, runCommand("patterns"))
	require.Regexp(t, `PATTERN\n0 +6 +disk <\*> is full\n1800 +1794 `, runCommand("patterns", "--start", "2027-01-08T04:00:02Z", "--end", "2027-01-08T04:00:04Z", "--compare", "2s"))
	require.Regexp(t, `PATTERN\n6 +h0\n$`, runCommand("patterns", "--field", "http.host", "--exact", "disk"))
}
