package embedded_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/embedded"
)

func TestLogfmtPairsFollowIrregularText(t *testing.T) {
	for line, expected := range map[string]map[string]string{
		`server.go:12] "Request a=1 failed" status=500`: {"status": "500"},
		`url=/cart?id=7 token=YQ== =x status=500`:       {"url": "/cart?id=7", "token": "YQ==", "status": "500"},
		`msg="byte \xff" status=500`:                    {"msg": `byte \xff`, "status": "500"},
		"\x1b[36mstatus\x1b[0m=500":                     {"status": "500"},
		`INFO {"msg":"x a=1"} status=500 msg="cut b=2`:  {"status": "500"},
	} {
		assert.Equal(t, expected, maps.Collect(embedded.ListLogfmtPairs(line)), line)
	}
}
