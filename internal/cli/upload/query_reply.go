package upload

import (
	"regexp"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// queryReplyStart matches the first keys of the formats of parseQueryReply, and spares other objects its parsing.
var queryReplyStart = regexp.MustCompile(`^\{\s*"(results|queryLanguage|status|streams|tables)"`)

// replyRow is a row of a query reply. It is converted when it is read, because its event repeats the names or labels that rows share.
type replyRow struct {
	// cells is a JSON array.
	cells      string
	addMembers func(event *objectBuilder, cells []gjson.Result)
}

func (r replyRow) buildEvent() []byte {
	event := objectBuilder("{")
	r.addMembers(&event, gjson.Parse(r.cells).Array())
	return append(event, '}')
}

func appendReplyRows(rows []replyRow, array gjson.Result, addMembers func(*objectBuilder, []gjson.Result)) []replyRow {
	for _, row := range array.ForEach {
		rows = append(rows, replyRow{row.Raw, addMembers})
	}
	return rows
}

// parseQueryReply returns the rows of a saved reply of another log store, or nil if object is something else. Unlike those of an
// envelope, these rows are arrays.
func parseQueryReply(object []byte) (rows []replyRow) {
	if !queryReplyStart.Match(object) || !gjson.ValidBytes(object) {
		return nil
	}
	reply := gjson.ParseBytes(object)
	for key := range reply.ForEach {
		if eventKeyPattern.MatchString(key.Str) {
			return nil
		}
	}
	switch {
	case reply.Get("results.0.0.field").Type == gjson.String && reply.Get("results.0.0.value").Exists(): // CloudWatch Logs Insights
		return appendReplyRows(nil, reply.Get("results"), func(event *objectBuilder, cells []gjson.Result) {
			for _, cell := range cells {
				event.addMember(cell.Get("field").String(), cell.Get("value"))
			}
		})
	case reply.Get("data.resultType").Str == "streams": // Loki
		return listLokiRows(reply.Get("data.result"))
	case reply.Get("streams.0.values.0").IsArray() && reply.Get("streams.0.stream").IsObject(): // The body of a Loki push
		return listLokiRows(reply.Get("streams"))
	case reply.Get("tables.0.columns.0.name").Type == gjson.String: // Azure Monitor
		for _, table := range reply.Get("tables").ForEach {
			names := table.Get("columns.#.name").Array()
			for _, row := range table.Get("rows").ForEach {
				if len(row.Array()) > len(names) {
					return nil
				}
			}
			rows = appendReplyRows(rows, table.Get("rows"), func(event *objectBuilder, cells []gjson.Result) {
				for index, cell := range cells {
					event.addMember(names[index].String(), cell)
				}
			})
		}
	}
	return rows
}

func listLokiRows(streams gjson.Result) (rows []replyRow) {
	for _, stream := range streams.ForEach {
		labels := stream.Get("stream")
		rows = appendReplyRows(rows, stream.Get("values"), func(event *objectBuilder, cells []gjson.Result) {
			var entry [3]gjson.Result
			copy(entry[:], cells)
			event.addMember(batch.TimeName, entry[0])
			event.addMember("message", entry[1])
			for _, members := range []gjson.Result{labels, entry[2]} {
				for name, member := range members.ForEach {
					event.addMember(name.String(), member)
				}
			}
		})
	}
	return rows
}

// objectBuilder holds a JSON object without its closing brace.
type objectBuilder []byte

func (b *objectBuilder) addMember(name string, member gjson.Result) {
	if !member.Exists() {
		return
	}
	if len(*b) > len("{") {
		*b = append(*b, ',')
	}
	*b = append(append(batch.AppendJSONString(*b, []byte(name)), ':'), member.Raw...)
}
