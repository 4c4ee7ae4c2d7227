package eventreader

import (
	"regexp"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// queryReplyStart matches the first keys of the formats of parseQueryReply, and spares other objects its parsing.
var queryReplyStart = regexp.MustCompile(`^\{\s*"(results|queryLanguage|status|streams|tables)"`)

// appendReplyRows adds the rows of array. Each is converted when it is read, because its event repeats the names or labels that rows share.
func appendReplyRows(rows []envelopeRecord, array gjson.Result, addCells func(*objectBuilder, []gjson.Result)) []envelopeRecord {
	for _, row := range array.ForEach {
		rows = append(rows, envelopeRecord{start: row.Index, end: row.Index + len(row.Raw), addCells: addCells})
	}
	return rows
}

// hasOnlyKeys reports whether value is an object with no other members than keys.
func hasOnlyKeys(value gjson.Result, keys ...string) bool {
	for key := range value.ForEach {
		if !slices.Contains(keys, key.Str) {
			return false
		}
	}
	return value.IsObject()
}

// isArrayOf reports whether value is an array whose elements all satisfy isValid.
func isArrayOf(value gjson.Result, isValid func(element gjson.Result) bool) bool {
	for _, element := range value.ForEach {
		if !isValid(element) {
			return false
		}
	}
	return value.IsArray()
}

func isCloudWatchRow(row gjson.Result) bool {
	return isArrayOf(row, func(cell gjson.Result) bool {
		return hasOnlyKeys(cell, "field", "value") && cell.Get("field").Type == gjson.String
	})
}

func isLokiStream(stream gjson.Result) bool {
	return hasOnlyKeys(stream, "stream", "values") && stream.Get("stream").IsObject() && isArrayOf(stream.Get("values"), func(entry gjson.Result) bool {
		cells := entry.Array()
		return len(cells) == 2 || len(cells) == 3 && (cells[2].IsObject() || cells[2].Type == gjson.Null)
	})
}

func isAzureTable(table gjson.Result) bool {
	columns := table.Get("columns")
	columnCount := len(columns.Array())
	return hasOnlyKeys(table, "name", "columns", "rows") &&
		isArrayOf(columns, func(column gjson.Result) bool { return column.Get("name").Type == gjson.String }) &&
		isArrayOf(table.Get("rows"), func(row gjson.Result) bool { return row.IsArray() && len(row.Array()) <= columnCount })
}

// parseQueryReply returns nil unless object is a saved reply of another log store, whose rows are arrays.
// Only the rows are stored, so an object with a member that the format lacks is no reply.
func parseQueryReply(object []byte) *envelope {
	var rows []envelopeRecord
	if !queryReplyStart.Match(object) || !gjson.ValidBytes(object) {
		return nil
	}
	switch reply := gjson.ParseBytes(object); {
	case hasOnlyKeys(reply, "results", "status", "statistics", "queryLanguage", "encryptionKey", "nextToken", "ResponseMetadata") &&
		reply.Get("results.0.0.value").Exists() && isArrayOf(reply.Get("results"), isCloudWatchRow): // CloudWatch Logs Insights
		rows = appendReplyRows(nil, reply.Get("results"), func(event *objectBuilder, cells []gjson.Result) {
			for _, cell := range cells {
				event.addMember(cell.Get("field").String(), cell.Get("value"))
			}
		})
	case hasOnlyKeys(reply, "status", "data", "warnings") && hasOnlyKeys(reply.Get("data"), "resultType", "result", "stats", "encodingFlags") &&
		reply.Get("data.resultType").Str == "streams" && isArrayOf(reply.Get("data.result"), isLokiStream): // Loki
		rows = listLokiRows(reply.Get("data.result"))
	case hasOnlyKeys(reply, "streams") && isArrayOf(reply.Get("streams"), isLokiStream): // The body of a Loki push
		rows = listLokiRows(reply.Get("streams"))
	case hasOnlyKeys(reply, "tables", "statistics", "render") && isArrayOf(reply.Get("tables"), isAzureTable): // Azure Monitor
		for _, table := range reply.Get("tables").ForEach {
			names := table.Get("columns.#.name").Array()
			rows = appendReplyRows(rows, table.Get("rows"), func(event *objectBuilder, cells []gjson.Result) {
				for index, cell := range cells {
					event.addMember(names[index].String(), cell)
				}
			})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return &envelope{records: rows}
}

func listLokiRows(streams gjson.Result) (rows []envelopeRecord) {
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
