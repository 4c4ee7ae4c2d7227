package operations

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// privacyRoundEventCount is the number of a round's events with an ID, and also of those without one.
const privacyRoundEventCount = 4

// privacyAccount is a tenant with a redact rule, event IDs and deletions, whose stored forms must agree across releases.
type privacyAccount struct {
	t             *testing.T
	admin, client *client.Client
	start         time.Time
	roundCount    int
}

func (d *deployment) createPrivacyAccount(id string) *privacyAccount {
	d.createTenant(id)
	d.runCommand("tenant", "update", id, "event_id_field=id")
	key, err := d.admin.CreateKey(d.t.Context(), id, tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(d.t, err)
	a := &privacyAccount{t: d.t, admin: d.admin, client: d.admin.WithToken(key.Secret), start: time.Now().Add(-time.Hour)}
	require.NoError(d.t, a.client.PutRules(d.t.Context(), api.Rule{Action: api.RuleRedact, Field: "token", Pattern: "secret-[0-9]+"}))
	// A new key is in each gateway's view at once, and so are the changes before it.
	key, err = d.admin.CreateKey(d.t.Context(), id, tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(d.t, err)
	a.client = d.admin.WithToken(key.Secret)
	return a
}

// sendEvents sends the events of a round from firstIndex up to endIndex, without an idempotency key. Those with an odd index get deleted.
func (a *privacyAccount) sendEvents(round, firstIndex, endIndex int, hasIDs bool) {
	var body bytes.Buffer
	for index := firstIndex; index < endIndex; index++ {
		number, idMember := round*privacyRoundEventCount+index, ""
		if hasIDs {
			idMember = fmt.Sprintf(`, "id": "event-%d"`, number)
		}
		fmt.Fprintf(&body, `{"_time": %q, "name": "%d-%t", "round": %d, "is_deleted": %t, "token": "secret-%d"%s}`+"\n",
			a.start.Add(time.Duration(number)*time.Second).Format(time.RFC3339Nano), number, hasIDs, round, index%2 == 1, number, idMember)
	}
	_, err := a.client.Ingest(a.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body.Bytes(), OmitIdempotencyKey: true})
	require.NoError(a.t, err)
}

// runRound stores new events and deletes half of them. It then retries the requests of every round, those with IDs also in other groups.
func (a *privacyAccount) runRound() {
	for _, hasIDs := range []bool{false, true} {
		a.sendEvents(a.roundCount, 0, privacyRoundEventCount, hasIDs)
	}
	deletion, err := a.client.DeleteEvents(a.t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: fmt.Sprint("is_deleted AND round = ", a.roundCount)}})
	require.NoError(a.t, err)
	require.EqualValues(a.t, privacyRoundEventCount, deletion.Matched)
	a.roundCount++
	for round := range a.roundCount {
		a.sendEvents(round, 0, privacyRoundEventCount, false)
		a.sendEvents(round, 0, privacyRoundEventCount, true)
		a.sendEvents(round, a.roundCount%privacyRoundEventCount, privacyRoundEventCount, true)
	}
	require.NoError(a.t, a.admin.Compact(a.t.Context()))
	response, err := a.client.Query(a.t.Context(), api.QueryRequest{
		SQL: "SELECT count(*), count(DISTINCT name), count(*) FILTER (WHERE is_deleted OR token <> '[redacted]') FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true},
	})
	require.NoError(a.t, err)
	keptCount := a.roundCount * privacyRoundEventCount
	require.Equal(a.t, fmt.Sprint([]int{keptCount, keptCount, 0}), fmt.Sprintf("%s", response.Rows[0]), "events, distinct events, and deleted or unredacted events")
}
