package upload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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

// runEnvelopeModel calls check with five objects for each seed. The field "placed" is a time only by --time-field.
func runEnvelopeModel(t *testing.T, check func(g *fakeGateway, random *rand.Rand, objects []modelObject)) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g, random, objects := startFakeGateway(t), rand.New(rand.NewPCG(seed, 0)), make([]modelObject, 5)
			g.config.Reading.TimeSettings.FieldName = "placed"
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
		// After a plain event, a damaged envelope is one more line of a log.
		input, expected := joinObjects(append([]modelObject{{"{}", []string{"{}"}}}, objects...))
		g.config.AssumeComplete = true
		require.NoError(g.t, g.uploadFile("input.json", input), input)
		events, fragments := g.listStoredEvents()
		require.Equal(g.t, expected, events, input)
		require.Equal(g.t, []string{truncated.text}, fragments, input)
	})
}

func TestPrefixAndWholeFileStoreEachEventOnce(t *testing.T) {
	t.Parallel()
	runEnvelopeModel(t, func(g *fakeGateway, random *rand.Rand, objects []modelObject) {
		input, expected := joinObjects(objects)
		prefix := input[:1+random.IntN(len(input))]
		if err := g.uploadFile("input.json", prefix); err != nil {
			require.ErrorIs(g.t, err, errIncompleteEvent, prefix)
		}
		g.uploadVersions("input.json", input)
		events, fragments := g.listStoredEvents()
		require.Equal(g.t, expected, events, prefix)
		require.Empty(g.t, fragments, prefix)
	})
}

// checkFinishedFile uploads contents twice. Neither run may fail, and the second may add nothing to the expectedCount events.
func checkFinishedFile(t *testing.T, name, contents string, expectedCount int) {
	t.Helper()
	g := startFakeGateway(t)
	for range 2 {
		assert.NoError(t, g.uploadFile(name, contents), "%.100q", contents)
		assert.Equal(t, expectedCount, g.countLines(), "%.100q", contents)
	}
}

func TestRowThatNoClosingQuoteCanChangeIsStored(t *testing.T) {
	t.Parallel()
	for _, rows := range []string{"2,x\n3,\"disk\" is full", "2,x\n" + `3,"say \"hi\""`, "2,\"x\n3,y\"z"} {
		checkFinishedFile(t, "input.csv", "ts,a\n1,2\n"+rows, 3)
	}
	checkFinishedFile(t, "input.tsv", "ts\ta\n1\t2\n2\t\"x\n3\ty", 3)
	checkFinishedFile(t, "input.tsv", "ts\ta\n1\t2\n2\t\"x\n3\ty\n(3 rows)\n", 4)
}

func TestElementWithoutItsClosingBraceChangesNoOtherElement(t *testing.T) {
	t.Parallel()
	const array = "[\n" + `{"id":1},` + "\n" + `{"id":2,` + "\n" + `{"id":3},` + "\n" + `{"id":4}` + "\n]\n"
	g := startFakeGateway(t)
	require.ErrorIs(t, g.uploadFile("input.json", array), errIncompleteEvent)
	g.config.AssumeComplete = true
	g.uploadVersions("input.json", array, array)
	events, fragments := g.listStoredEvents()
	require.Equal(t, []string{`{"id":1}`, `{"id":3}`, `{"id":4}`}, events)
	require.Equal(t, []string{`{"id":2`}, fragments)
}

func TestExportAppendedToATruncatedOneIsRefusedWithARemedy(t *testing.T) {
	t.Parallel()
	const appended = `{"Records":[{"ts":1799426459,"id":100}]}`
	for _, prefix := range []string{`{"Records":[{"ts":1799426359},{"a":"x`, "{\n \"Records\": [\n  {\"ts\":1799426359},\n  {\n   \"a\": 1"} {
		g, input := startFakeGateway(t), prefix+"\n"+appended+"\n"
		g.config.AssumeComplete = true
		require.ErrorContains(t, g.uploadFile("input", input), "use --records .")
		require.Empty(t, g.bodies)
		g.config.Reading.RecordsPath = "."
		g.uploadVersions("input", input)
		require.Contains(t, strings.Split(g.getStored(), "\n"), appended)
	}
}

func TestOrderWithItsTimeInMetadataIsNotSplit(t *testing.T) {
	t.Parallel()
	const order = `{"kind":"Order","metadata":{"timestamp":"2027-01-08T16:39:19Z"},"total":30,"items":[{"sku":"a"},{"sku":"b"}]}`
	g := startFakeGateway(t)
	require.ErrorContains(t, g.uploadFile("input", order), "--records")
	require.Empty(t, g.bodies)
}
