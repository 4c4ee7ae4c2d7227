package queryapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

const codeInvalidAlert = "invalid_alert"

// Alerts serves a tenant's alert rules and silences. A key that may use only some tables has no access to a rule that reads others.
type Alerts struct {
	documents
	evaluator *alerting.Evaluator
	// usesTLS is true if the gateway's listeners do. Those that net/http does not own leave Request.TLS nil.
	usesTLS bool
}

// NewAlerts returns endpoints whose replies share the memory budget of queries.
func (q *API) NewAlerts(store metastore.DocumentStore, evaluator *alerting.Evaluator, usesTLS bool) *Alerts {
	return &Alerts{documents: q.newDocuments(store), evaluator: evaluator, usesTLS: usesTLS}
}

// OpenReplyMemory implements alerting.Dependencies.OpenReplyMemory.
func (q *API) OpenReplyMemory(owner *tenant.Tenant) (reserve func(int) error, release func()) {
	memory := q.replyBudget.newMemory(owner, reencodedFactor)
	return memory.reserve, memory.release
}

func checkRuleAccess(caller auth.Caller, rule *alerting.Rule) error {
	// Tables lacks those that only an unused item of WITH names.
	if alerting.AllowsTables(caller.AllowedTables, rule.Tables) && checkStatementTables(caller, rule.SQL) == nil {
		return nil
	}
	return apierror.New(apierror.Forbidden, queryclient.CodeTableForbidden, "alert %q reads a table that the API key may not use: its tables are %s", rule.ID, caller.AllowedTables)
}

// decodeAccessibleRule returns an error unless the caller may use the rule that definition stores.
func decodeAccessibleRule(caller auth.Caller, definition json.RawMessage) (*alerting.Rule, error) {
	var rule alerting.Rule
	if err := json.Unmarshal(definition, &rule); err != nil {
		return nil, fmt.Errorf("decode a stored alert: %w", err)
	}
	return &rule, checkRuleAccess(caller, &rule)
}

// describeRules adds the statuses. A key that may not change the rules gets only the hosts of their URLs, since the rest can be a secret.
func (a *Alerts) describeRules(ctx context.Context, caller auth.Caller, rules []alerting.Rule, isStale bool) []api.Alert {
	alerts := a.evaluator.DescribeRules(ctx, caller.Ref(), rules)
	hidesURLs := !caller.HasScope(tenant.ScopeQuery)
	for index := range alerts {
		alert := &alerts[index]
		if isStale {
			alert.State, alert.Reason = api.AlertNoData, "the metadata store is unavailable"
		}
		for _, text := range []*string{&alert.Webhook, &alert.Alertmanager} {
			if parsed, err := url.Parse(*text); *text != "" && err == nil && hidesURLs {
				*text = parsed.Scheme + "://" + parsed.Host + "/..."
			}
		}
	}
	return alerts
}

// ServeList returns the caller's rules with their statuses.
func (a *Alerts) ServeList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, isStale, err := a.listDocuments(r.Context(), metastore.AlertKind, caller)
	if err != nil {
		return err
	}
	memory := a.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	rules, err := decodeDocuments[alerting.Rule](memory, stored...)
	if err != nil {
		return err
	}
	rules = slices.DeleteFunc(rules, func(rule alerting.Rule) bool { return checkRuleAccess(caller, &rule) != nil })
	return writeChargedJSON(w, api.AlertList{Alerts: a.describeRules(r.Context(), caller, rules, isStale), Stale: isStale})
}

// storedAlert is a rule with some of its instances.
type storedAlert struct {
	document  metastore.Document
	rule      *alerting.Rule
	instances []api.AlertInstance
	isStale   bool
}

// readRule reads the rule that r names.
func (a *Alerts) readRule(r *http.Request, caller auth.Caller) (stored storedAlert, err error) {
	if stored.document, stored.isStale, err = a.getDocument(r.Context(), metastore.AlertKind, caller, r.PathValue("id")); err == nil {
		stored.rule, err = decodeAccessibleRule(caller, stored.document.Definition)
	}
	return stored, err
}

// readInstances sets the instances of stored whose state is not excluded, and charges them to memory.
func (a *Alerts) readInstances(ctx context.Context, caller auth.Caller, stored *storedAlert, excluded api.AlertState, memory *replyMemory) error {
	var document metastore.Document
	err := a.meters.GetOrCreate(caller.Tenant).RunListing(ctx, func() (_ int, err error) {
		document, _, err = a.getDocument(ctx, metastore.AlertStateKind, caller, stored.rule.ID)
		return len(document.Definition), err
	})
	if stored.instances = []api.AlertInstance{}; apierror.HasCode(err, "alert_state_not_found") {
		return nil
	} else if err != nil {
		return err
	}
	states, err := decodeDocuments[alerting.State](memory, document)
	if err != nil {
		return err
	}
	var silences []alerting.Silence
	if states[0].HasUndeliveredInstances() {
		if silences, _, err = a.listSilences(ctx, caller, memory); err != nil {
			return err
		}
	}
	if !stored.isStale {
		a.evaluator.ExemptOtherTables(ctx, caller.Tenant, &states[0])
	}
	stored.instances = states[0].DescribeInstances(stored.rule, alerting.Reader{Tenant: caller.Tenant, KeyTables: caller.AllowedTables}, silences, a.evaluator.GetTime(), excluded)
	return nil
}

// ServeGet returns one rule with its status and its active instances.
func (a *Alerts) ServeGet(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, err := a.readRule(r, caller)
	if err != nil {
		return err
	}
	// A transition is stored before the status has it, so in this order the instances are never older than the status.
	alert := a.describeRules(r.Context(), caller, []alerting.Rule{*stored.rule}, stored.isStale)[0]
	memory := a.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	if err := a.readInstances(r.Context(), caller, &stored, api.AlertResolved, memory); err != nil {
		return err
	}
	alert.Instances = stored.instances
	w.Header().Set("ETag", stored.document.GetEntityTag())
	return writeChargedJSON(w, alert)
}

// ServeHistory returns the instances of a rule that have fired.
func (a *Alerts) ServeHistory(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, err := a.readRule(r, caller)
	if err != nil {
		return err
	}
	memory := a.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	if err := a.readInstances(r.Context(), caller, &stored, api.AlertPending, memory); err != nil {
		return err
	}
	return writeChargedJSON(w, api.AlertHistory{Instances: stored.instances, Stale: stored.isStale})
}

// getExternalURL returns the address at which the client of r reaches the gateways.
func (a *Alerts) getExternalURL(r *http.Request) string {
	external := url.URL{Scheme: "http", Host: r.Host}
	if a.usesTLS || r.Header.Get("X-Forwarded-Proto") == "https" {
		external.Scheme = "https"
	}
	return external.String()
}

// ServePut creates or replaces a rule. With If-Match, it replaces only the version that the header names. An equal rule changes nothing.
func (a *Alerts) ServePut(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	var body api.Alert
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	id := r.PathValue("id")
	if body.ID != "" && body.ID != id {
		return apierror.New(apierror.Invalid, codeInvalidAlert, "id is %.100q in the body and %.100q in the path", body.ID, id)
	} else if strings.TrimSpace(body.Title) == "" {
		return apierror.New(apierror.Invalid, codeInvalidAlert, "title is empty")
	}
	body.ID = id
	rule, err := a.evaluator.CompileRule(r.Context(), caller.Tenant, caller.AllowedTables, body.AlertRule)
	if err != nil {
		return err
	}
	if err := checkRuleAccess(caller, rule); err != nil {
		return err
	}
	rule.UpdatedAt, rule.UpdatedBy, rule.ExternalURL = a.evaluator.GetTime().UTC(), caller.GetActor(), a.getExternalURL(r)
	var saved *alerting.Rule
	var definition json.RawMessage
	err = a.store.UpdateDocument(r.Context(), metastore.AlertKind, caller.Ref(), id, func(stored json.RawMessage) (_ json.RawMessage, err error) {
		if rule.CreatedAt = rule.UpdatedAt; stored != nil {
			if saved, err = decodeAccessibleRule(caller, stored); err != nil {
				return nil, err
			}
			if definition = stored; isSameDefinition(saved, rule) {
				return stored, nil
			}
			rule.ReplaceVersion(saved)
		}
		saved = rule
		definition, err = json.Marshal(rule)
		return definition, errors.Join(err, metastore.AlertKind.CheckEntityTag(id, stored, r.Header.Get("If-Match")))
	})
	if err != nil {
		return err
	}
	alert := saved.Describe()
	if saved != rule {
		alert = a.describeRules(r.Context(), caller, []alerting.Rule{*saved}, false)[0]
	}
	w.Header().Set("ETag", metastore.Document{Definition: definition}.GetEntityTag())
	return httpapi.WriteJSON(w, http.StatusOK, alert)
}

// isSameDefinition also compares what an earlier release may have derived differently from an equal definition.
func isSameDefinition(first, second *alerting.Rule) bool {
	firstJSON, firstErr := json.Marshal(first.AlertRule)
	secondJSON, secondErr := json.Marshal(second.AlertRule)
	return firstErr == nil && secondErr == nil && bytes.Equal(firstJSON, secondJSON) && slices.Equal(first.MeasureColumns, second.MeasureColumns) &&
		(strings.HasPrefix(first.ExternalURL, "https:") || !strings.HasPrefix(second.ExternalURL, "https:"))
}

// ServeDelete deletes a rule. Its firing instances are then resolved.
func (a *Alerts) ServeDelete(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	err := a.store.DeleteDocument(r.Context(), metastore.AlertKind, caller.Ref(), r.PathValue("id"), func(stored json.RawMessage) error {
		_, err := decodeAccessibleRule(caller, stored)
		return err
	})
	if err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}

// ServeTest evaluates a rule over past windows.
func (a *Alerts) ServeTest(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	var body api.AlertTestRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	body.AlertDestination = api.AlertDestination{} // Nothing is sent.
	rule, err := a.evaluator.CompileRule(r.Context(), caller.Tenant, caller.AllowedTables, body.AlertRule)
	if err != nil {
		return err
	}
	memory := a.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	outcome, err := a.evaluator.RunTest(r.Context(), caller.Tenant, rule, body.TimeRange, memory.reserve)
	if err != nil {
		return err
	}
	return writeChargedJSON(w, outcome)
}
