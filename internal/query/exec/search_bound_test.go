package exec_test

import (
	"testing"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func checkSearches(t *testing.T, rows []fields, expectedIDsBySearch map[string]string) {
	t.Helper()
	check := newChecker(t, rows...)
	for search, expected := range expectedIDsBySearch {
		check("SELECT list(id ORDER BY id) FROM logs WHERE search('"+search+"')", "[["+expected+"]]")
	}
}

func TestSearchBoundComparesDurations(t *testing.T) {
	t.Parallel()
	durations := []string{"90ms", "1000ms", "1.5s", "2m30s", "850µs", "200ms", "0.2s", "3 seconds", "00:00:02.5", "-1m30s", "-", "12MB"}
	for _, buildField := range []func(duration string) (string, any){
		func(duration string) (string, any) { return "took", duration },
		func(duration string) (string, any) { return "message", `op=read took="` + duration + `"` },
		func(duration string) (string, any) { return "message", `{"took":"` + duration + `"}` },
		func(duration string) (string, any) { return "steps", batch.Array(`[{"took":"` + duration + `"}]`) },
	} {
		var rows []fields
		for index, duration := range durations {
			name, content := buildField(duration)
			rows = append(rows, fields{"id": index + 1, name: content})
		}
		checkSearches(t, rows, map[string]string{
			"took:>200ms": "[2,3,4,8,9]", "took:>=0.2s": "[2,3,4,6,7,8,9]", "took<1ms": "[5,10]", `took:>"2 min"`: "[4]", "took:>1m59.5s": "[4]", "took:<-80s": "[10]",
			"took:[90ms TO 1s}": "[1,6,7]", "took:>200 id:<12": "[2,3,4,8,9]", "-took:>=850us": "[10,11,12]", "took:>1h": "null",
		})
	}
}

func TestSearchBoundComparesSizesAndOtherUnits(t *testing.T) {
	t.Parallel()
	checkSearches(t, listValues("900kB", "10 MB", "10MiB", "1.1GB", "512Mi", "2G", 20_000_000, "999", "5m", "85%", "9.5%", "90Mbps", "100mbps"), map[string]string{
		"x:>10MB": "[3,4,5,6,7]", "x:>=10mb": "[2,3,4,5,6,7]", "x:<1KiB": "[8]", "x:[1100MB TO 1.1GB]": "[4]", "x:>1M": "[2,3,4,5,6,7]", "x:>1m": "[9]",
		"x:>80%": "[10]", "x:[10 TO 99]": "[10]", "x:>95Mbps": "[13]",
	})
}

func TestSearchBoundTakesTheUnitOfPlainNumbersFromTheName(t *testing.T) {
	t.Parallel()
	checkSearches(t, []fields{
		{"id": 1, "duration_ms": 90, "elapsedSeconds": "0.2", "db.time.nanos": 5e8, "sizeKB": 900, "timeout_s": "3s", "latency_min": 9},
		{"id": 2, "duration_ms": 1500.5, "elapsedSeconds": "2", "db.time.nanos": 3e9, "sizeKB": 2000, "timeout_s": "1m", "latency_min": 9},
	}, map[string]string{
		"duration_ms:>1s": "[2]", "duration_ms:<=90ms": "[1]", "elapsedSeconds:<=200ms": "[1]", "db.time.nanos:>1s": "[2]", "sizeKB:>1MB": "[2]",
		"timeout_s:>5": "[2]", "duration_ms:>1kB": "null", "latency_min:>1s": "null",
	})
}
