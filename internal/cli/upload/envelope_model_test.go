package upload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// modelObject is a JSON object and the events that it must become.
type modelObject struct {
	text     string
	expected []string
}

// generateObject returns an envelope or a query reply with values that have id. Half of them have a member that makes them one event.
func generateObject(random *rand.Rand, id int) modelObject {
	first, second := fmt.Sprintf(`"ts":%d.25,"id":"a%d"}`, 1799426359+id, id), fmt.Sprintf(`"items":[{"id":"b%d"}]}`, id)
	records, host := "[{"+first+",{"+second+"]", fmt.Sprintf(`"host":"h%d"`, id)
	row := fmt.Sprintf(`{"id":%d}`, id)
	shapes := []struct{ members, expected []string }{
		{[]string{`"Records":` + records}, []string{"{" + first, "{" + second}},
		{[]string{`"events":` + records, host}, []string{"{" + host + "," + first, "{" + host + "," + second}},
		{[]string{`"took":3`, `"hits":{"hits":[{"_source":` + row + `}]}`}, []string{`{"_source":` + row + `}`}},
		{[]string{fmt.Sprintf(`"tables":[{"columns":[{"name":"id"}],"rows":[[%d]]}]`, id)}, []string{row}},
		{[]string{fmt.Sprintf(`"results":[[{"field":"id","value":%d}]]`, id), `"status":"Complete"`}, []string{row}},
		{[]string{fmt.Sprintf(`"streams":[{"stream":{},"values":[["1799426359","m%d"]]}]`, id)}, []string{fmt.Sprintf(`{"_time":"1799426359","message":"m%d"}`, id)}},
	}
	shape, isEvent := shapes[random.IntN(len(shapes))], random.IntN(2) == 0
	if ownMembers := []string{`"level":"info"`, `"message":"done"`, `"timestamp":1799426359`, `"placed":"2027-01-08T10:00:01Z"`}; isEvent {
		shape.members = append(shape.members, ownMembers[random.IntN(len(ownMembers))])
	}
	random.Shuffle(len(shape.members), func(i, j int) { shape.members[i], shape.members[j] = shape.members[j], shape.members[i] })
	text := "{" + strings.Join(shape.members, ",") + "}"
	if isEvent {
		return modelObject{text, []string{text}}
	}
	return modelObject{text, shape.expected}
}

// runEnvelopeModel calls check with five objects for each seed. The field "placed" is a time only for the gateway's TimeSettings.
func runEnvelopeModel(t *testing.T, check func(g *fakeGateway, random *rand.Rand, objects []modelObject)) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g, random, objects := startFakeGateway(t), rand.New(rand.NewPCG(seed, 0)), make([]modelObject, 5)
			g.config.TimeSettings.FieldName = "placed"
			for id := range objects {
				objects[id] = generateObject(random, id)
			}
			check(g, random, objects)
		})
	}
}

func joinObjects(objects []modelObject) (input string, expected []string) {
	for _, object := range objects {
		input, expected = input+object.text+"\n", append(expected, object.expected...)
	}
	return input, expected
}

// listStoredEvents returns the compact events without the messages that hold JSON text, and those texts.
func (g *fakeGateway) listStoredEvents() (events, fragments []string) {
	for decoder := json.NewDecoder(strings.NewReader(g.getStored())); decoder.More(); {
		var raw json.RawMessage
		var compact bytes.Buffer
		var fields struct{ Message string }
		require.NoError(g.t, decoder.Decode(&raw))
		require.NoError(g.t, json.Compact(&compact, raw))
		if json.Unmarshal(raw, &fields) == nil && strings.HasPrefix(fields.Message, "{") {
			fragments = append(fragments, fields.Message)
		} else {
			events = append(events, compact.String())
		}
	}
	return events, fragments
}

func TestTruncatedObjectChangesNoOtherLine(t *testing.T) {
	t.Parallel()
	runEnvelopeModel(t, func(g *fakeGateway, random *rand.Rand, objects []modelObject) {
		truncated := &objects[random.IntN(len(objects))]
		*truncated = modelObject{text: truncated.text[:1+random.IntN(len(truncated.text)-1)]}
		input, expected := joinObjects(objects)
		require.NoError(g.t, g.uploadFile("input.json", input))
		events, fragments := g.listStoredEvents()
		require.ElementsMatch(g.t, expected, events, input)
		require.Equal(g.t, []string{truncated.text}, fragments, input)
	})
}

// No writer is visible here, so the fragment is stored too.
func TestPrefixAndWholeFileStoreEachEventOnce(t *testing.T) {
	t.Parallel()
	runEnvelopeModel(t, func(g *fakeGateway, random *rand.Rand, objects []modelObject) {
		input, expected := joinObjects(objects)
		prefix := input[:1+random.IntN(len(input))]
		for _, contents := range []string{prefix, input} {
			require.NoError(g.t, g.uploadFile("input.json", contents), prefix)
			g.expireWindow()
		}
		events, fragments := g.listStoredEvents()
		require.ElementsMatch(g.t, expected, events, prefix)
		require.LessOrEqual(g.t, len(fragments), 1, prefix)
	})
}

func TestObjectWithMembersThatSplittingWouldLoseIsOneEvent(t *testing.T) {
	t.Parallel()
	for _, object := range []string{
		`{"took":1,"hits":{"hits":[{"_source":{}}]},"user":"a"}`,
		`{"took":1,"hits":{"hits":[{"_source":{}}],"user":"a"}}`,
		`{"tables":[{"name":"users","rows":1200,"columns":[{"name":"id"}]}]}`,
		`{"tables":[{"rows":[[1]],"columns":[{"name":"id"}],"owner":"a"}]}`,
		`{"results":[[{"field":"age","value":-1,"error":"negative"}]]}`,
		`{"streams":[{"stream":{},"values":[["1","a","b"]]}]}`,
		`{"logs":[{"ts":1799426359}],"events":[{"id":1}]}`,
	} {
		checkEvents(t, object, "", object)
	}
	checkEvents(t, `{"took":1,"hits":{"hits":[{"_source":{}}]},"aggregations":{}}`, "without its aggregations", `{"_source":{}}`)
}

func TestInvalidRecordChangesNoOtherEvent(t *testing.T) {
	t.Parallel()
	checkEvents(t, `{"kind":"a","items":[{"id":1},null]}`+"\n"+`{"items":[{"id":2,},{"id":3}]}`, "2 lines",
		`{"kind":"a","id":1}`, formatMessage("null"), formatMessage(`{"id":2,}`), `{"id":3}`)
}

func TestTimeFieldDatesTheRecordsOfAnEnvelope(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.config.TimeSettings.FieldName = "placed"
	require.NoError(t, g.uploadFile("input", `{"status":"ok","results":[{"placed":"2027-01-08T10:00:01Z"}]}`))
	require.JSONEq(t, `{"status":"ok","placed":"2027-01-08T10:00:01Z"}`, g.getStored())
}

func TestGrownExportWithANewTotalCountRepeatsNothing(t *testing.T) {
	t.Parallel()
	const first, second = `{"ts":1799426359}`, `{"ts":1799426361}`
	g := startFakeGateway(t)
	g.uploadVersions(`{"totalCount":1,"results":[`+first+`]}`, `{"totalCount":2,"results":[`+first+","+second+`]}`)
	require.Equal(t, []string{first, second}, strings.Fields(g.getStored()))
	checkEvents(t, `{"totalCount":9,"account":1,"results":[`+first+`]}`, "", `{"totalCount":9,"account":1,`+first[1:])
}

func TestTruncatedEnvelopeWithARecordPerLineIsCompleted(t *testing.T) {
	t.Parallel()
	const prefix = "{\"Records\":[\n{\"id\":1},\n{\"id\":2},\n"
	g := startFakeGateway(t)
	g.uploadVersions(prefix, prefix+"{\"id\":3}\n]}\n")
	events, _ := g.listStoredEvents()
	require.ElementsMatch(t, []string{`{"id":1}`, `{"id":2}`, `{"id":3}`}, events)
}

func TestTruncatedEnvelopeAboveTheEventLimitEndsWithItsLine(t *testing.T) {
	t.Parallel()
	g, record := startFakeGateway(t), `{"a":"`+strings.Repeat("x", 1<<20)+`"},`
	require.NoError(t, g.uploadFile("input", `{"kind":"a","Records":[`+strings.Repeat(record, 33)+"\n"+`{"items":[{"id":1}]}`+"\n"))
	require.Equal(t, 34, g.countLines())
	require.True(t, slices.Contains(strings.Split(g.getStored(), "\n"), `{"id":1}`))
}

func TestTruncatedExportIsCompletedAfterAnyCut(t *testing.T) {
	t.Parallel()
	const export = `{"kind":"a","Records":[{"id":1},{"id":2},{"id":3}]}`
	for length := 1; length < len(export); length++ {
		g := startFakeGateway(t)
		g.uploadVersions(export[:length], export)
		events, _ := g.listStoredEvents()
		require.Equal(t, []string{`{"kind":"a","id":1}`, `{"kind":"a","id":2}`, `{"kind":"a","id":3}`}, events, export[:length])
	}
}

// formatRecords returns an array of count records with timestamps and with IDs from firstID on.
func formatRecords(firstID, count int) string {
	records := make([]string, count)
	for index := range records {
		records[index] = fmt.Sprintf(`{"ts":%d,"id":%d}`, 1799426359+firstID+index, firstID+index)
	}
	return "[" + strings.Join(records, ",") + "]"
}

func TestLongTruncatedFirstLineIsNotSplit(t *testing.T) {
	t.Parallel()
	g, line := startFakeGateway(t), `{"items":`+formatRecords(0, 100)+`,"message":"order placed"}`
	g.uploadVersions(line[:1500], line+"\n")
	events, fragments := g.listStoredEvents()
	require.Equal(t, []string{line}, events)
	require.Equal(t, []string{line[:1500]}, fragments)
}

func TestCompletedExportWithAMemberAfterItsArrayRepeatsNothing(t *testing.T) {
	t.Parallel()
	g, export := startFakeGateway(t), `{"events":`+formatRecords(0, 100)+`,"host":"a"}`
	g.uploadVersions(export[:1500], export)
	events, _ := g.listStoredEvents()
	require.Len(t, events, 100)
}

func TestExportAppendedToATruncatedOneIsStored(t *testing.T) {
	t.Parallel()
	var indented bytes.Buffer
	require.NoError(t, json.Indent(&indented, []byte(`{"Records":`+formatRecords(0, 100)+`}`), "", "  "))
	g, prefix := startFakeGateway(t), indented.String()[:2000]
	g.uploadVersions(prefix, prefix+"\n"+`{"Records":`+formatRecords(100, 2)+"}\n")
	require.Subset(t, strings.Split(g.getStored(), "\n"), []string{`{"ts":1799426459,"id":100}`, `{"ts":1799426460,"id":101}`})
}

func TestLargeTruncatedEnvelopeIsSplitAndEndsWithItsLine(t *testing.T) {
	t.Parallel()
	const recordCount = maxFragmentBytes>>20 + 1
	start := `{"kind":"a","Records":[` + strings.Repeat(`{"a":"`+strings.Repeat("x", 1<<20)+`"},`, recordCount)
	for _, fragment := range []string{"", `{"a":"x`, `{"a":1`} {
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFile("input.json", start+fragment+"\n"+`{"id":1}`+"\n"+`{"items":[{"id":2}]}`+"\n"))
		events, _ := g.listStoredEvents()
		require.Equal(t, recordCount+2, len(events), fragment)
		require.Subset(t, events, []string{`{"id":1}`, `{"id":2}`}, fragment)
	}
}
