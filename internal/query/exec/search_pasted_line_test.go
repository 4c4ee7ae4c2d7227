package exec_test

import (
	"fmt"
	"testing"
)

func TestPastedLineFindsItsEventAlsoWithFilters(t *testing.T) {
	lines := []string{
		"upstream host=db1 retrying", `level=error msg="no route" host=db1`, "dial host=db1.", "request to upstream host=db1", "404 NOT FOUND",
		"process exit code -1", "started the server -host=web1", "connection error:",
		"resize failed with error: (-215:Assertion failed)", "tls handshake failed ret=(-0x7780)", "clock moved by offset=(-1h30m) since boot",
		"the cursor moved delta=(-5, -3)", "point out of range: (4 -2)", "error: (-215:Assertion failed) w*h > 0 in function resize",
	}
	for _, pairCount := range []int{280, 400} {
		line := "host=db1"
		for index := range pairCount {
			line += fmt.Sprintf(" k%d=1", index)
		}
		lines = append(lines, line)
	}
	for _, line := range lines {
		check := newChecker(t, fields{"id": 1, "host": "web1", "message": line}, fields{"id": 2, "host": "web1", "message": line}, fields{"id": 3, "host": "web1"})
		check("SELECT id FROM logs WHERE search('"+line+"')", `[[2],[1]]`)
		check("SELECT id FROM logs WHERE search('"+line+" id:=1')", `[[1]]`)
		check("SELECT id FROM logs WHERE search('("+line+`) -id:=1 host:="web1"')`, `[[2]]`)
	}
}

func TestSeveralSearchTermsKeepTheirMeaning(t *testing.T) {
	check := newChecker(t, fields{"id": 1, "app": "cart", "level": "info", "skew": "-5ms"},
		fields{"id": 2, "app": "cart-api", "level": "info", "message": "level=info app=cart-api", "skew": "9ms"},
		fields{"id": 3, "message": `user=alice msg="su user=bob" url=/?user=eve note="user=dan-2"`})
	for search, expected := range map[string]string{
		"level=info app=cart": `[[1]]`, "level=info -app=cart": `[[2]]`, "(app=cart)": `[[1]]`, "app=cart level:=info": `[[1]]`,
		"app=cart OR alice id:=3": `[[3],[1]]`, "app=cart OR id:=3": `[[3],[1]]`, "level=info NOT id:=1": `[[2]]`, " id:=1 level:=info": `[[1]]`,
		`{"level":"info"} id:=2`: `[[2]]`, "user=bob": `[[3]]`, "user=eve": `[]`, "user=dan": `[]`, "skew:(-5ms OR -3ms)": `[[1]]`,
	} {
		check("SELECT id FROM logs WHERE search('"+search+"')", expected)
	}
}
