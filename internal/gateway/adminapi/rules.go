package adminapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/search"
)

// listingBytesPerCompileMicrosecond charges the validation of rules to the tenant's rate of listings, which limits it to a tenth of a core.
const listingBytesPerCompileMicrosecond = 40

var (
	emptyRuleList     = json.RawMessage(`{"rules":[]}` + "\n")
	errRulesForbidden = apierror.New(apierror.Forbidden, "table_not_allowed", "rules can apply to every table, and this API key is limited to some")
)

// getRules returns the caller's rules.
func (a *API) getRules(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	if len(caller.AllowedTables) > 0 {
		return errRulesForbidden
	}
	definition, err := a.Documents.GetCurrentRules(r.Context(), caller.Ref())
	if err != nil {
		return err
	}
	return writeRules(w, definition)
}

func writeRules(w http.ResponseWriter, stored json.RawMessage) error {
	definition, err := rules.DecodeDefinition(stored)
	if err != nil {
		return err
	}
	list := rules.Definition{RuleList: definition.RuleList}.Encode()
	if stored == nil {
		stored, list = emptyRuleList, emptyRuleList
	}
	w.Header().Set("ETag", metastore.Document{Definition: stored}.GetEntityTag())
	httpapi.WriteBody(w, http.StatusOK, httpapi.JSONContentType, list)
	return nil
}

// putRules replaces the caller's rules. It succeeds once a restore would keep them, and every gateway has them.
func (a *API) putRules(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	if len(caller.AllowedTables) > 0 {
		return errRulesForbidden
	}
	var list api.RuleList
	if err := httpapi.ReadJSON(r, &list); err != nil {
		return err
	}
	if err := resolveRules(list, caller); err != nil {
		return err
	}
	version := search.SelectVersion(a.Views.GetView().ClusterVersion)
	if err := a.Meters.GetOrCreate(caller.Tenant).RunListing(r.Context(), func() (int, error) {
		start := time.Now()
		err := rules.Validate(list, version)
		return int(time.Since(start).Microseconds()) * listingBytesPerCompileMicrosecond, err
	}); err != nil {
		return err
	}
	var definition json.RawMessage
	if err := a.Documents.UpdateRules(r.Context(), caller.Ref(), func(stored json.RawMessage) (json.RawMessage, error) {
		previous, err := rules.DecodeDefinition(stored)
		if err != nil {
			return nil, err
		}
		if definition = previous.ReplaceRules(list, version).Encode(); bytes.Equal(stored, definition) {
			return stored, nil
		} else if stored == nil {
			stored = emptyRuleList
		}
		return definition, metastore.RulesKind.CheckEntityTag(caller.ID, stored, r.Header.Get("If-Match"))
	}); err != nil {
		return err
	}
	if err := a.RefreshView(r.Context()); err != nil {
		return err
	}
	if err := a.waitForChangeLog(r.Context(), "the rules are in force, but a restore could undo them"); err != nil {
		return err
	}
	if err := a.confirmRules(r.Context()); err != nil {
		return err
	}
	return writeRules(w, definition)
}

// resolveRules resolves the names of tables in list, and checks its size.
func resolveRules(list api.RuleList, caller auth.Caller) error {
	if list.Rules == nil {
		return rules.NewInvalidError(`the body has no member "rules": {"rules": []} removes all rules`)
	}
	for index := range list.Rules {
		if rule := &list.Rules[index]; rule.Table != "" {
			table, err := caller.FindTable(rule.Table)
			if err != nil {
				return rules.NewInvalidError("rules[%d]: %s", index, apierror.From(err).Message)
			}
			rule.Table = table.String()
		}
	}
	if size := len(rules.Definition{RuleList: list}.Encode()); size > rules.MaxListBytes {
		return rules.NewInvalidError("the rules have %d bytes: the limit is %d", size, rules.MaxListBytes)
	}
	return nil
}
