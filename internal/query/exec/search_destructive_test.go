package exec_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestFieldTermMatchesNoPartOfAName(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		term             string
		matching, others []string
	}{
		{"DeVito", []string{"DeVito", "Danny DeVito"}, []string{"danny.DeVito", "a.b.DeVito", `CORP\danny.DeVito`, "DeVito.jr"}},
		{"ann.McDonald", []string{"by ann.McDonald"}, []string{"jo.ann.McDonald", "by jo.ann.McDonald", "by ann.McDonald-Lee"}},
		{"OrderService", []string{"com.shop.OrderService", "shop.OrderService.process(Order)"}, []string{"old.OrderService"}},
		{"ValueError", []string{"builtins.ValueError"}, nil},
		{"张三", []string{"张三", `CORP\张三`}, []string{"张三丰", "小张三", `CORP\张三丰`, "张三2", "张三@example.com"}},
		{"超时", []string{"连接超时，请重试"}, nil},
		{"たなか", []string{"たなか"}, []string{"たなかし"}},
		{"สม", []string{"สม"}, []string{"สมชาย"}},
		{"李明@example.com", []string{"李明@example.com", "to <李明@example.com>"}, []string{"小李明@example.com", "to <小李明@example.com>", "to 李明@example.com.cn"}},
		{
			"ann@example.com", []string{"<ann@example.com>", "mailto:ann@example.com", "jo@example.com,ann@example.com", "/find?who=ann@example.com", "发送给ann@example.com，失败"},
			[]string{"jo&ann@example.com", "jo=ann@example.com", "jo/ann@example.com", "小ann@example.com", "to jo#ann@example.com", "to o’ann@example.com", "to jo.+ann@example.com"},
		},
		{"ann", []string{"ann", `CORP\ann`}, []string{`CORP\jo.ann`, `CORP\mary-ann`, "<ann@example.com>", "user:ann.lee", "jo+ann:1"}},
		{"db", []string{"db:5432"}, []string{"db.staging.example.com:5432", "db-2:5432", "https://db.example.com/", "old.db:5432", "db.example.com."}},
		{"10.0.0.1", []string{"10.0.0.1:80"}, []string{"10.0.0.1.example.com:80"}},
	} {
		for expected, texts := range map[string][]string{"0 1": testCase.matching, "": testCase.others} {
			for _, text := range texts {
				rows := []fields{{"who": text}, {"who": batch.Array(value.NewString(text).AppendJSON([]byte("["))) + "]"}}
				assert.Equal(t, expected, findMatches(t, search.Version2, formatSearchCall("who:"+testCase.term), rows...), "%s in %s", testCase.term, text)
			}
		}
	}
}

func TestFieldTermMatchesNoPartOfANameInALine(t *testing.T) {
	t.Parallel()
	for term, longerName := range map[string]string{"db": "db.staging.example.com:5432", "ann": "ann-marie", "张三": "张三丰", "DeVito": "DeVito.jr"} {
		for _, separator := range []string{":", "="} {
			var rows []fields
			for _, name := range []string{term, longerName} {
				rows = append(rows, fields{"message": "seen who" + separator + name + ", done"}, fields{"message": "seen who=" + name})
			}
			assert.Equal(t, "0 1", findMatches(t, search.Version2, formatSearchCall("who"+separator+term), rows...), rows)
		}
	}
}

func TestLineHasALevelOnlyAfterAHeaderOrPairs(t *testing.T) {
	t.Parallel()
	requireLevel := func(expected string, event fields) {
		resolved, _ := convention.Level.Resolve(func(name string) (content value.Value) {
			if text, exists := event[name]; exists {
				content = value.NewString(text.(string))
			}
			return content
		})
		assert.Equal(t, expected, resolved, event)
		for _, level := range []string{"debug", "error"} {
			for _, predicate := range []string{formatSearchCall("level:" + level), "event_level() = '" + level + "'"} {
				assert.Equal(t, level == expected, findMatches(t, search.Version2, predicate, event) != "", "%s of %v", predicate, event)
			}
		}
	}
	for expected, lines := range map[string][]string{
		"debug": {
			`time="2027-01-10 10:00:00" error="no file" level=debug`, `2027/01/10 10:00:00 main.go:7: level=debug`, `[main] [trace_id=abc level=debug] started`,
			`2027-01-10T10:00:00Z stdout F {"level":"debug"}`, `web  | level=debug`, `<15>Jan 10 10:00:00 host app: level=debug`, `severity=high level=debug`,
			`<15>1 2027-01-10T10:00:00Z host app 7 - - level=debug`, `2027-01-10T10:00:00Z host app[7]: level=debug`, `[2027-01-10] app.DEBUG: an error {"level":"debug"} []`,
		},
		"error": {`<14>Jan 10 10:00:00 host app: level=error`, `ts=1 level=error msg=cannot set level=debug`},
		"": {
			`[2027-01-10 10:00:00] production.ERROR: {"level":"debug"}`, `[Sun Jan 10 10:00:00.123 2027] [core:error] [pid 1] level=debug`,
			`2027-01-10 10:00:00 [trace_id=abc] ERROR level=debug`, `fail: Microsoft.Hosting[0] level=debug`, `<11>Jan 10 10:00:00 host app: level=debug`,
			`failed to parse config: level=debug`, `2027-01-10 10:00:00 invalid option: level=debug`, `pid=7 cannot set level=debug`, `[cannot set level=debug]`,
			`lvl=error err=invalid level=debug`, `java.lang.IllegalArgumentException: level=debug`, `debug endpoint failed, level=debug`, `无法设置 level=debug`,
			`10:00:00 {"a":1} cannot set level=debug`, `cannot load {"level":"debug"}`, `ERROR | level=debug`, `E/App(7): level=debug`, `ERROR:root:code=7 level=debug`,
			`[DEBUG-pool] ERROR cannot set level=debug`, `Jan 10 10:00:00 host app: cannot set level=debug`,
		},
	} {
		for _, line := range lines {
			requireLevel(expected, fields{"message": line})
		}
	}
	for _, name := range convention.StatusFields {
		requireLevel("error", fields{name: "error", "message": "level=debug is invalid"})
	}
}
