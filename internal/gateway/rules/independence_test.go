package rules

import (
	"testing"

	"github.com/zorvane/zorvane/internal/api"
)

func TestRedactedNumberKeepsItsOwnDigits(t *testing.T) {
	requireResult(t, `{"c":4111111111111111} {"c":4111111111112222} {"c":411111111111.25} {"c":411111111111.75} {"c":7}`,
		`{"c":"1111"} {"c":"2222"} {"c":".25"} {"c":".75"} {"c":7}`, api.Rule{Action: api.RuleRedact, Pattern: `^\d{12}`, Replacement: new("")})
}
