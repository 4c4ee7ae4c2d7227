package exec_test

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

// version2Request has the members of plan.Request with which nodes of cluster version 2 exchange parameters.
type version2Request struct {
	SQL                                string
	Parameters                         []*string
	IsScalarParameter, IsTextParameter map[int]bool
	TimeParameterTypes                 map[int]string
}

func convertMessage[Target any](t *testing.T, message any) (converted Target) {
	t.Helper()
	data, err := cbor.Marshal(message)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(data, &converted))
	return converted
}

func TestParameterTypesReachACoordinatorOfVersion2(t *testing.T) {
	t.Parallel()
	var request plan.Request
	request.SetParameterTypes(map[int]string{1: "bigint", 2: "number", 3: "double", 4: "boolean", 5: "text", 6: "date", 7: "timestamptz", 8: "interval"})
	assert.Equal(t, version2Request{
		IsScalarParameter: map[int]bool{1: true, 2: true, 3: true, 4: true}, IsTextParameter: map[int]bool{5: true},
		TimeParameterTypes: map[int]string{6: "date", 7: "timestamptz"},
	}, convertMessage[version2Request](t, request))
	assert.Equal(t, request, convertMessage[plan.Request](t, request))
}

func TestParameterTypesFromAGatewayOfVersion2Apply(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(fields{"id": 1, "payload": `{"account":"007","ok":true}`, "version": "2.0.1", "due": "2027-01-05T01:00:00+01:00"}))
	isDeclared := map[int]bool{1: true}
	for _, request := range []version2Request{
		{SQL: "SELECT id FROM logs WHERE payload ->> 'account' = $1", Parameters: []*string{new("7")}, IsScalarParameter: isDeclared},
		{SQL: "SELECT id FROM logs WHERE payload ->> 'ok' = $1", Parameters: []*string{new("t")}, IsScalarParameter: isDeclared},
		{SQL: "SELECT id FROM logs WHERE id < $1", Parameters: []*string{new("Infinity")}, IsScalarParameter: isDeclared},
		{SQL: "SELECT coalesce(absent, $1) FROM logs GROUP BY 1", Parameters: []*string{new("1")}, IsScalarParameter: isDeclared},
		{SQL: "SELECT id FROM logs WHERE version >= $1", Parameters: []*string{new("2.0")}, IsTextParameter: isDeclared},
		{SQL: "SELECT id FROM logs WHERE due = $1", Parameters: []*string{new("2027-01-05 00:00:00")}, TimeParameterTypes: map[int]string{1: "timestamp"}},
	} {
		result, _, err := execution{}.run(t, convertMessage[plan.Request](t, request), []*testFile{file})
		if assert.NoError(t, err, request.SQL) {
			assert.JSONEq(t, `[[1]]`, string(result.Rows), request.SQL)
		}
	}
}
