package pattern_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/pattern"
)

func TestMask(t *testing.T) {
	for message, expected := range map[string]string{
		"dial tcp 10.9.0.3:443: i/o timeout after 1.5s.":                    "dial tcp <*>: i/o timeout after <*>.",
		"GET /orders/8a1b2c3d-0000-4000-8000-00000000abcd/items?page=2 200": "GET /orders/<*>/items?page=<*> 200",
		`{"level":"error","msg":"job 7 failed","user":"ada"}`:               "job <*> failed",
		"panic: nil map\n\tmain.go:12":                                      "panic: nil map",
		"a" + strings.Repeat("é", 1000):                                     "a" + strings.Repeat("é", 149) + "<*>",
		"[Sun Jan  9 04:47:44 2027] child 7 exited":                         "[<*> <*> <*> <*> <*>] child <*> exited",
		"Monday, 10/Dec/2027 9:00 PM: may retry":                            "<*>, <*>/<*>/<*> <*> <*>: may retry",
		"job deadbeef of a decade: exit_code=137, signal: 9, pid 137":       "job <*> of a decade: exit_code=137, signal: 9, pid <*>",
		strings.Repeat("word ", 100):                                        strings.Repeat("word ", 48) + "<*>",
		"":                                                                  "",
	} {
		require.Equal(t, expected, pattern.Mask(message))
	}
}
