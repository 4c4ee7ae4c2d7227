package rules

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/search"
)

// MaxListBytes is the limit on the JSON of a tenant's api.RuleList.
const MaxListBytes = 16 << 10

// Definition is the stored form of a tenant's rules.
//
// The search of a drop rule means what it means in a query. That of a redact rule keeps the meaning with which it was first saved,
// since a narrower one would store what the rule used to remove.
type Definition struct {
	api.RuleList
	// Version2Indexes lists the redact rules whose searches have search.Version2. The others have search.Version1.
	Version2Indexes []int `json:"search_version_2,omitempty"`
}

// DecodeDefinition takes a result of [Definition.Encode].
func DecodeDefinition(stored json.RawMessage) (definition Definition, err error) {
	if stored != nil {
		err = json.Unmarshal(stored, &definition)
	}
	return definition, err
}

// Encode returns nil if there is no rule.
func (d Definition) Encode() json.RawMessage {
	if len(d.Rules) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(d) // It has only strings and integers.
	return encoded.Bytes()
}

// ReplaceRules returns the definition of list. A search that a redact rule of d has keeps its version, and the others get version.
func (d Definition) ReplaceRules(list api.RuleList, version search.Version) Definition {
	next := Definition{RuleList: list}
	for index, rule := range list.Rules {
		if rule.Action != api.RuleRedact || rule.Search == "" {
			continue
		}
		ruleVersion := version
		if savedIndex := slices.IndexFunc(d.Rules, func(saved api.Rule) bool { return saved.Action == api.RuleRedact && saved.Search == rule.Search }); savedIndex >= 0 {
			ruleVersion = d.getSearchVersion(savedIndex, version)
		}
		if ruleVersion == search.Version2 {
			next.Version2Indexes = append(next.Version2Indexes, index)
		}
	}
	return next
}

// getSearchVersion returns the version of the rule at index while queries have queryVersion.
func (d Definition) getSearchVersion(index int, queryVersion search.Version) search.Version {
	switch {
	case d.Rules[index].Action != api.RuleRedact:
		return queryVersion
	case slices.Contains(d.Version2Indexes, index):
		return search.Version2
	}
	return search.Version1
}
