package json_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

func TestThousandsSeparatorsInCSV(t *testing.T) {
	t.Parallel()
	for body, expected := range map[string]any{
		"ms;value\n12,5;15.320":                     int64(15320),
		"ms;value\n1;15.320\n12,5;412":              int64(15320),
		"ms;value\n12,5;-1.234.567":                 int64(-1234567),
		"ms;value\n1;1.234,5":                       1234.5,
		"ms;value\n1;1\u202f234,5":                  1234.5,
		"ms;value\n1;1,234":                         1.234,
		"ms;value\n12,5;192.168.100.200":            "192.168.100.200",
		"ms;value\n12,5;15.320\n1;0.25":             15.32,
		"ms;value\n12.5;15.320":                     15.32,
		"ms;value\n12.5;1,234":                      "1,234",
		"ms;value\n1;15.320\n2;1.234.567":           int64(15320),
		"ms,value\n1,\"1,234\"\n2,\"1,234.5\"":      int64(1234),
		"version,value\n1.100.200,15.320":           15.32,
		"ms,value\n1,\"80,443\"\n2,\"443,636,993\"": "80,443",
		"ms,value\n1,15.320":                        15.32,
		"ms,value\n1,\"1,234.5\"":                   1234.5,
		"ms,value\n1,\"80,443\"":                    "80,443",
	} {
		assert.Equal(t, expected, decodeTable(t, body)[0].Fields["value"], body)
	}
	for _, body := range []string{"ms;value\n1;15.320", "ms;version;value\n12,5;1.2;15.320", "ms\tvalue\n12,5\t15.320", "ms\tvalue\n1\t15.320\n2\t1.234.567"} {
		_, err := protocoltest.Decode(t, json.DecodeCSV, []byte(body))
		require.ErrorContains(t, err, "line 2: 15.320 may have a decimal point or a thousands separator", body)
	}
}
