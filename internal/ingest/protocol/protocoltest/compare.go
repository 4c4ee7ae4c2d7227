package protocoltest

import (
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// CompareEvents requires that each body decodes to expected, unless it is refused for a limit on events. The values of the names
// that exceed [batch.MaxNameBytes], and no others, must be in overflow fields.
//
// REQUIRES: no event has so many fields that they overflow.
func CompareEvents(t require.TestingT, expected []batch.Event, decode protocol.DecodeFunc, bodies ...[]byte) {
	for _, body := range bodies {
		decoded, err := Decode(t, decode, body)
		if apierror.HasCode(err, protocol.CodeEventLimit) {
			continue
		}
		require.NoError(t, err, "%q", body)
		require.Len(t, decoded.Events, len(expected), "%q", body)
		for index, event := range decoded.Events {
			if slices.ContainsFunc(slices.Collect(maps.Keys(expected[index].Fields)), isLongName) {
				expandOverflowFields(t, event)
			}
		}
		require.Equal(t, expected, decoded.Events, "%q", body)
	}
}

func isLongName(name string) bool { return len(name) > batch.MaxNameBytes }

// expandOverflowFields replaces the overflow fields of event by their members, in the order in which decoders write the groups.
func expandOverflowFields(t require.TestingT, event batch.Event) {
	model := EventModel{}
	for _, prefix := range []string{"", "attributes.", "scope.", "resource.", "labels.", "metadata."} {
		text, isString := event.Fields[prefix+protocol.OverflowName].(string)
		if !isString {
			continue
		}
		require.True(t, gjson.Valid(text) && text != "{}", "the overflow field is %s", text)
		delete(event.Fields, prefix+protocol.OverflowName)
		for name, value := range gjson.Parse(text).ForEach {
			require.True(t, isLongName(name.Str), "the name %q is within the limit and in an overflow field", name.Str)
			model[name.Str] = append(model[name.Str], parseValue(value))
		}
	}
	maps.Copy(event.Fields, model.BuildEvent(event.Time).Fields)
}

// parseValue is the inverse of FormatValue.
func parseValue(value gjson.Result) any {
	switch {
	case value.IsArray():
		return batch.Array(value.Raw)
	case value.Type == gjson.Number && !strings.ContainsAny(value.Raw, ".e"):
		return value.Int()
	}
	return value.Value()
}
