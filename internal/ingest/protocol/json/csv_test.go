package json_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const exampleTable = "time,message,status,ms\n" + exampleTime + ",\"a \"\"b\"\"\",200,1.5\n" + exampleTime + ",café,,2.5\n"

func decodeTable(t *testing.T, body string) []batch.Event {
	t.Helper()
	return protocoltest.MustDecode(t, json.DecodeCSV, []byte(body)).Events
}

func TestCSVDialectsGiveTheSameEvents(t *testing.T) {
	expected := []batch.Event{
		{Time: exampleNanos, Fields: fields{"message": `a "b"`, "status": int64(200), "ms": 1.5}},
		{Time: exampleNanos, Fields: fields{"message": "café", "ms": 2.5}},
	}
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(exampleTable) }
	for _, body := range []string{
		exampleTable, "\ufeff" + exampleTable, strings.TrimSpace(exampleTable), exampleTable + "\n  \n,,,\n", "sep=|\n" + replace(",", "|"),
		replace(",", ";"), replace(",", ";", ".", ","), replace(",", "\t"), replace(",", "|"), replace(",", ", "), replace("\n", "\r\n"), replace("\n", "\r"),
		replace("\n", ",\n"), replace("status", `"status "`, "200", `"200"`),
	} {
		assert.Equal(t, expected, decodeTable(t, body), body)
	}
	titles := []batch.Event{{Time: receiptNanos, Fields: fields{"message": "Report"}}, {Time: receiptNanos, Fields: fields{"message": "Author,export"}}}
	require.Equal(t, append(titles, expected...), decodeTable(t, "Report,,,\nAuthor,export\n\n"+exampleTable))
	for _, body := range []string{"", "\r\n", "a,b\n"} {
		require.Empty(t, decodeTable(t, body))
	}
}

func TestCSVCellsLoseNothing(t *testing.T) {
	for body, expected := range map[string]fields{
		"a,b,c,d,e\n01234,12e45,18446744073709551615,TRUE,1.5E+3": {"a": "01234", "b": "12e45", "c": "18446744073709551615", "d": true, "e": 1500.0},
		"a,b\n\"1,234\",\"x;y\r\nz\"":                             {"a": "1,234", "b": "x;y\nz"},
		"a,b\n5\" disk,\"cut":                                     {"a": `5" disk`, "b": `"cut`},
		",a,a\n0,1,2":                                             {"column_1": int64(0), "a": batch.Array("[1,2]")},
		"a,b\nx,y,z":                                              {"a": "x", "b": "y", "column_3": "z"},
		"a\nx":                                                    {"a": "x"},
	} {
		assert.Equal(t, []batch.Event{{Time: receiptNanos, Fields: expected}}, decodeTable(t, body), body)
	}
}

func TestCSVWithCarriageReturnsMayHaveLineFeedsInCells(t *testing.T) {
	require.Equal(t, []batch.Event{{Time: receiptNanos, Fields: fields{"a": "x\ny", "b": int64(1)}}, {Time: receiptNanos, Fields: fields{"a": "z", "b": int64(2)}}},
		decodeTable(t, "a,b\r\"x\ny\",1\rz,2\r"))
}

func TestSerialDatesInCSV(t *testing.T) {
	for body, expectedNanos := range map[string]int64{
		"Timestamp,a\n46395.69397,x":                        exampleNanos,
		"Time,a\n46395.6939728009,x":                        exampleNanos + 250e6,
		"Datum;a\n46395,69397;x":                            exampleNanos,
		"Date,Time,a\n46395,0.693969907,x":                  exampleNanos,
		"date,a\n46395,x\n46395.5,y\nTotal":                 exampleNanos - 59959e9,
		"time,a\n46395.694,x":                               receiptNanos,
		"timestamp,a\n46395.69397,x\n12.5,y":                receiptNanos,
		"date,a\n46395,x":                                   receiptNanos,
		"amount,a\n46395.69397,x":                           receiptNanos,
		"time,eventTime\n45000.12345," + exampleTime + "\n": exampleNanos,
	} {
		assert.Equal(t, expectedNanos, decodeTable(t, body)[0].Time, body)
	}
	require.Equal(t, fields{"Timestamp": 46395.69397, "a": "x"}, decodeTable(t, "Timestamp,a\n46395.69397,x")[0].Fields)

	settings, err := eventtime.ParseSettings("Seen", "Europe/Berlin", "")
	require.NoError(t, err)
	result, err := json.DecodeCSV([]byte("date,Seen\n45000.5,46395.73564"), protocol.Options{TimeSettings: settings})
	require.NoError(t, err)
	defer result.Release()
	require.Equal(t, []int64{exampleNanos}, result.Batch.Times)
}

func TestStrayQuoteInCSVCostsNoOtherRow(t *testing.T) {
	var actual []fields
	for _, event := range decodeTable(t, "a\tb\n\"GET /\" failed\t1\n\n\"cut\nx\t2\n\"y\"\t3\n\"cut\nz\t4\n") {
		actual = append(actual, event.Fields)
	}
	require.Equal(t, []fields{
		{"a": `"GET /" failed`, "b": int64(1)}, {"message": `"cut`}, {"a": "x", "b": int64(2)}, {"a": "y", "b": int64(3)}, {"message": `"cut`}, {"a": "z", "b": int64(4)},
	}, actual)
}

func TestCSVErrors(t *testing.T) {
	for body, expected := range map[string]string{
		"1,up\n2,down":                        "no row of column names",
		"PK\x03\x04":                          "Excel",
		strings.Repeat("n", 1025) + ",b\n1,2": "line 2: a field name exceeds",
		strings.Repeat("a,b\n", 40) + strings.Repeat(",", 1<<20):              "a row exceeds the limit",
		strings.Repeat("n", 1000) + ",b\n" + strings.Repeat("1,2\n", 100_000): "split the request",
	} {
		_, err := json.DecodeCSV([]byte(body), protocol.Options{MaxBatchBytes: 8 << 20})
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeCSV(f *testing.F) {
	f.Add([]byte("title\n" + exampleTable))
	f.Add([]byte("sep=;\ra;b\r1,5;\"x"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := protocoltest.Decode(t, json.DecodeCSV, body); err != nil {
			require.NotContains(t, err.Error(), "expected", "a row was converted to invalid JSON")
		}
	})
}

func TestCSVWithoutHeaderIsDatedByItsFirstTimestamp(t *testing.T) {
	const row = "7," + exampleTime + ",2020-01-01 00:00:00 UTC,\"a\nb\"\n"
	expected := batch.Event{Time: exampleNanos, Fields: fields{"column_1": int64(7), "column_3": "2020-01-01 00:00:00 UTC", "column_4": "a\nb"}}
	require.Equal(t, []batch.Event{expected, expected}, decodeTable(t, row+row))
	require.Equal(t, fields{"a": int64(1), "b": int64(2)}, decodeTable(t, "Exported,"+exampleTime+"\na,b\n1,2\n")[1].Fields)
}
