package rules

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/search"
)

// MaxListBytes is the limit on the JSON of a tenant's api.RuleList.
const MaxListBytes = 16 << 10

// Definition is the stored form of a tenant's rules.
//
// A search keeps the version with which it was first saved. Another version could match fewer events, which a redact rule would then
// store unchanged, or, under a negation, more events, which a drop rule would then lose.
type Definition struct {
	api.RuleList
	// Version2Indexes lists the rules whose searches have search.Version2. The others have search.Version1.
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

// ReplaceRules returns the definition of list. A search that a rule of d has with the same action keeps its version, and the others get version.
func (d Definition) ReplaceRules(list api.RuleList, version search.Version) Definition {
	next := Definition{RuleList: list}
	for index, rule := range list.Rules {
		text, ruleVersion := strings.TrimSpace(rule.Search), version
		if savedIndex := slices.IndexFunc(d.Rules, func(saved api.Rule) bool {
			return saved.Action == rule.Action && strings.TrimSpace(saved.Search) == text
		}); savedIndex >= 0 {
			ruleVersion = d.getSearchVersion(savedIndex)
		}
		if text != "" && ruleVersion == search.Version2 {
			next.Version2Indexes = append(next.Version2Indexes, index)
		}
	}
	return next
}

// getSearchVersion returns the version with which the search of the rule at index was saved.
func (d Definition) getSearchVersion(index int) search.Version {
	if slices.Contains(d.Version2Indexes, index) {
		return search.Version2
	}
	return search.Version1
}
