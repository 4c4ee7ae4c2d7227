package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const timedRecord, untimedRecord = `{"timestamp":1799426359250}`, `{"b":[{}]}`

func TestEnvelopesAreUnwrapped(t *testing.T) {
	t.Parallel()
	const first, second = timedRecord, untimedRecord
	const records = "[" + first + ", " + second + "]"
	checkEvents(t, `{"Records":`+records+`}{"Records":[`+first+`]}`, "", first, second, first)
	checkEvents(t, "{\n \"@odata.context\": \"x\",\n \"value\": "+records+",\n \"nextLink\": \"]\"\n}\n", "", first, second)
	checkEvents(t, `{"logGroup":"g","logEvents":[`+first+`,{}],"owner":1}`, "", `{"logGroup":"g","owner":1,`+first[1:], `{"logGroup":"g","owner":1}`)
	checkEvents(t, "{\"Records\":[\n"+first+",\n"+second+",\n],\n}\n", "", first, second)
	checkEvents(t, `{"etag":"a","next":"b","totalCount":1,"items":[{"id":1}]}`, "", `{"id":1}`)
	checkEvents(t, `{"status":"ok","total":9,"results":[`+first+`]}`, "", `{"status":"ok","envelope.total":9,`+first[1:])
	const item = `{"kind":"Event","metadata":{"uid":"a"}}`
	checkEvents(t, `{"apiVersion": "v1", "items": [`+item+`], "kind": "List", "metadata": { "resourceVersion": "" }}`, "", item)
	checkEvents(t, `{"took":1,"hits":{"hits":[{"_source":{}}]},"aggregations":{}}`, "without its aggregations", `{"_source":{}}`)
}

func TestObjectWithItsOwnDataIsOneEvent(t *testing.T) {
	t.Parallel()
	const records = "[" + timedRecord + "]"
	for _, object := range []string{
		`{"errors":` + records + `}`, `{"order":7,"items":[{"sku":1}]}`, `{"items":` + records + `,"ts":1799426359}`, `{"span_id":"a","events":` + records + `}`,
		`{"date":"2027-01-08","time":"16:39:19","events":` + records + `}`, `{"note":"` + strings.Repeat("x", 4<<10) + `","events":` + records + `}`,
		`{"next_hop":"b","items":[{"sku":1}]}`, `{"logs":` + records + `,"events":[{"id":1}]}`,
		`{"took":1,"hits":{"hits":[{"_source":{}}]},"user":"a"}`, `{"took":1,"hits":{"hits":[{"_source":{}}],"user":"a"}}`,
		`{"tables":[{"name":"users","rows":1200,"columns":[{"name":"id"}]}]}`, `{"tables":[{"rows":[[1]],"columns":[{"name":"id"}],"owner":"a"}]}`,
		`{"results":[[{"field":"age","value":-1,"error":"negative"}]]}`, `{"streams":[{"stream":{},"values":[["1","a","b"]]}]}`,
	} {
		checkEvents(t, object, "", object)
	}
}

func TestAmbiguousObjectNeedsRecords(t *testing.T) {
	t.Parallel()
	const items = `"items":[` + timedRecord + "," + timedRecord + "]"
	for _, object := range []string{
		`{"total":30,` + items + `,"metadata":{"timestamp":1799426400}}`, `{"order":7,` + items + `}`, `{"total":59.9,"items":[{"sku":1},{"sku":2}]}`,
	} {
		g := startFakeGateway(t)
		require.ErrorContains(t, g.uploadFile("input", object), "Use --records items for one event per element, or --records . for one per object")
		require.Empty(t, g.bodies)
		g.config.Reading.RecordsPath = "."
		g.uploadVersions("input", object)
		require.Equal(t, object+"\n", g.getStored())
		g.config.Reading.RecordsPath = "items"
		g.clearRequests()
		g.uploadVersions("other", object)
		require.Equal(t, 2, g.countLines())
		checkEvents(t, "{}\n"+object, "", "{}", object) // In a log of events, it is one more.
	}
}

func TestRecordsPathNamesAnyArray(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.config.Reading.RecordsPath = "data.rows"
	g.uploadVersions("input", `{"name":"a","data":{"page":1,"rows":[{"id":1},{"id":2}]}}[{"data":{"rows":[{"id":3}]}}]{"data":{"rows":[]}}{"id":4}`)
	require.Equal(t, []string{`{"name":"a","data.page":1,"id":1}`, `{"name":"a","data.page":1,"id":2}`, `{"id":3}`, `{"id":4}`}, strings.Fields(g.getStored()))
	require.Contains(t, g.getWarnings(), "has no array at the path of --records")
}

func TestEnvelopeNeitherChangesNorDatesItsEvents(t *testing.T) {
	t.Parallel()
	checkEvents(t, `{"kind":"a","logs":[{"kind":"b","msg":1},{"id":1},{"kind":"b","envelope":{"kind":"c"}}]}`, "",
		`{"envelope.kind":"a","kind":"b","msg":1}`, `{"kind":"a","id":1}`, `{"envelope.envelope.kind":"a","kind":"b","envelope":{"kind":"c"}}`)
	checkEvents(t, `{"metadata":{"a":1},"logs":[{"metadata.a":2,"msg":1},{"metadata":{"b":2}}]}`, "",
		`{"envelope.metadata":{"a":1},"metadata.a":2,"msg":1}`, `{"metadata":{"a":1},"metadata":{"b":2}}`)
	const metadata = `metadata":{"generated_at":"2027-01-08T16:39:19Z"}`
	checkEvents(t, `{"`+metadata+`,"events":[{"level":"error"},{"level":"info"}]}`, "", `{"envelope.`+metadata+`,"level":"error"}`, `{"envelope.`+metadata+`,"level":"info"}`)
	g := startFakeGateway(t)
	g.uploadVersions("input", `{"`+metadata+`,"events":[{"level":"error"}]}`)
	require.Greater(t, g.decodeEvents()[0].Time, int64(1799426359e9), "the event has the time of receipt")
	checkEvents(t, `{"metadata":"`+strings.Repeat("x", 4<<10)+`","events":[`+timedRecord+`]}`, "not stored", timedRecord)
}

func TestTimeFieldDatesTheRecordsOfAnEnvelope(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.config.Reading.TimeSettings.FieldName = "placed"
	g.uploadVersions("input", `{"status":"ok","results":[{"placed":"2027-01-08T10:00:01Z"}]}`)
	require.JSONEq(t, `{"status":"ok","placed":"2027-01-08T10:00:01Z"}`, g.getStored())
}

func TestEnvelopeLargerThanAnEventSharesItsLaterMembers(t *testing.T) {
	t.Parallel()
	g, record := startFakeGateway(t), `{"msg":"`+strings.Repeat("x", 1<<20)+`"}`
	g.uploadVersions("input", `{"events":[`+strings.Repeat(record+",", 33)+record+`],"host":"a"}`)
	require.Equal(t, []int{34, 34}, []int{g.countLines(), strings.Count(g.getStored(), `{"host":"a","msg"`)})
	require.Empty(t, g.warnings)
}

func TestEnvelopeAfterATruncatedArrayIsSplit(t *testing.T) {
	t.Parallel()
	checkEvents(t, `[{"id":1}`+"\n"+`{"Records":[{"id":2}]}`+"\n", "", `{"id":1}`, `{"id":2}`)
}

func TestDamagedEnvelopeIsNotOneMessage(t *testing.T) {
	t.Parallel()
	const truncated = `{"Records":[{"id":1},{"id":2},{"cut`
	g := startFakeGateway(t)
	require.ErrorContains(t, g.uploadFile("input", `{"Records":[{"id":1},{"size":"5""},{"id":3}]}`+"\n"), "line 1: this envelope has invalid syntax after its record 1")
	require.ErrorIs(t, g.uploadFile("input", truncated), errIncompleteEvent)
	require.Empty(t, g.bodies)
	checkEvents(t, truncated, "1 line", `{"id":1}`, `{"id":2}`, formatMessage(`{"cut`))
	checkEvents(t, "{}\n"+truncated+"\n{}", "1 line", "{}", formatMessage(truncated), "{}")
	checkEvents(t, `{"items":[{"id":1},null]}`+"\n"+`{"items":[{"id":2,},{"id":3}]}`, "2 lines", `{"id":1}`, formatMessage("null"), formatMessage(`{"id":2,}`), `{"id":3}`)
}
