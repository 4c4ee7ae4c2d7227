package queryapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

func (a *Alerts) listSilences(ctx context.Context, caller auth.Caller, memory *replyMemory) (silences []alerting.Silence, isStale bool, err error) {
	stored, isStale, err := a.listDocuments(ctx, metastore.SilenceKind, caller)
	if err == nil {
		silences, err = decodeDocuments[alerting.Silence](memory, stored...)
	}
	return silences, isStale, err
}

// ServeSilenceList returns the caller's silences that have not ended.
func (a *Alerts) ServeSilenceList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	memory := a.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	silences, isStale, err := a.listSilences(r.Context(), caller, memory)
	if err != nil {
		return err
	}
	list := api.SilenceList{Silences: []api.Silence{}, Stale: isStale}
	for _, silence := range silences {
		if caller.AllowedTables.Covers(silence.KeyTables) && silence.EndsAt.After(a.evaluator.GetTime()) {
			list.Silences = append(list.Silences, silence.Describe())
		}
	}
	return writeChargedJSON(w, list)
}

// checkSilenceAccess returns an error unless the caller may change the silence that definition stores. That is nil if there is none.
func checkSilenceAccess(caller auth.Caller, definition json.RawMessage) error {
	if definition == nil {
		return nil
	}
	var silence alerting.Silence
	if err := json.Unmarshal(definition, &silence); err != nil {
		return fmt.Errorf("decode a stored silence: %w", err)
	}
	if !caller.AllowedTables.Covers(silence.KeyTables) {
		return apierror.New(apierror.Forbidden, queryclient.CodeTableForbidden, "silence %q covers tables that the API key may not use: its tables are %s", silence.ID, caller.AllowedTables)
	}
	return nil
}

// checkSilencedRule returns an error if silence names a rule to which it cannot apply. It may name one that does not exist yet.
func (a *Alerts) checkSilencedRule(ctx context.Context, caller auth.Caller, silence *alerting.Silence) error {
	if silence.GetRuleID() == "" {
		return nil
	}
	document, err := a.store.GetDocument(ctx, metastore.AlertKind, caller.Ref(), silence.GetRuleID())
	if apierror.HasCode(err, "alert_not_found") {
		return nil
	} else if err != nil {
		return err
	}
	rule, err := decodeAccessibleRule(caller, document.Definition)
	if err != nil {
		return err
	}
	return a.evaluator.CheckSilenceLabels(ctx, caller.ID, silence, rule)
}

// ServeSilencePut creates or replaces a silence.
func (a *Alerts) ServeSilencePut(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	var body api.Silence
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	silence, err := alerting.NewSilence(body, caller.Tenant, caller.AllowedTables, a.evaluator.GetTime())
	if silence.ID = r.PathValue("id"); body.ID != "" && body.ID != silence.ID {
		err = fmt.Errorf("id is %.100q in the body and %.100q in the path", body.ID, silence.ID)
	}
	definition, encodeErr := json.Marshal(silence)
	if err = errors.Join(err, encodeErr); err != nil {
		return apierror.New(apierror.Invalid, "invalid_silence", "%v", err)
	}
	if err := a.checkSilencedRule(r.Context(), caller, &silence); err != nil {
		return err
	}
	if err := a.store.UpdateDocument(r.Context(), metastore.SilenceKind, caller.Ref(), silence.ID, func(stored json.RawMessage) (json.RawMessage, error) {
		return definition, checkSilenceAccess(caller, stored)
	}); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, silence.Silence)
}

// ServeSilenceDelete ends a silence.
func (a *Alerts) ServeSilenceDelete(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	if err := a.store.DeleteDocument(r.Context(), metastore.SilenceKind, caller.Ref(), r.PathValue("id"), func(stored json.RawMessage) error {
		return checkSilenceAccess(caller, stored)
	}); err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}
