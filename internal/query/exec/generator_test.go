package exec_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the generated tests")
	seedCount = flag.Uint64("seed-count", 3, "number of seeds of the generated tests")
)

// generator produces events and well-typed queries over them.
type generator struct {
	*rand.Rand
	// hasMixedKinds adds data and expressions that DuckDB cannot express.
	hasMixedKinds bool
}

func pick[T any](g generator, items ...T) T { return items[g.IntN(len(items))] }

var words = []string{
	"timeout", "Timeout", "timeouts", "i/o", "reset", "by", "peer", "user_id", "50%", "a_b", "x", "", "ÉCOLE", "école",
	"日本語", "\u212aelvin", "kelvin", `say "hi"`, `back\slash`, "line\nbreak", "42nd", "7b", "it's",
}

// duckDBColumns declares the fields of generateEvent.
const duckDBColumns = `{_time: 'TIMESTAMP', id: 'BIGINT', small: 'BIGINT', "http.status": 'BIGINT', big: 'BIGINT', late: 'BIGINT',
	ratio: 'DOUBLE', amount: 'DOUBLE', level: 'VARCHAR', message: 'VARCHAR', digits: 'VARCHAR', rare: 'VARCHAR', trace: 'VARCHAR',
	failed: 'BOOLEAN', absent: 'BIGINT', extreme: 'DOUBLE', wide: 'BIGINT',
	started_at: 'TIMESTAMP', ended_at: 'TIMESTAMP', started_us: 'BIGINT', duration: 'DOUBLE', code: 'VARCHAR', payload: 'VARCHAR'}`

func (g generator) generateEvent(index, eventCount int) batch.Event {
	row := fields{"id": index}
	set := func(name string, percent int, content any) {
		if g.IntN(100) < percent {
			row[name] = content
		}
	}
	var message []string
	for range g.IntN(5) {
		message = append(message, pick(g, words...))
	}
	set("small", 90, g.IntN(13)-4)
	set("http.status", 50, pick(g, 200, 200, 404, 500, 503))
	set("big", 60, pick[int64](g, 1<<53, 1<<62, -1<<62)+g.Int64N(5))
	set("late", 100*(index*4/eventCount/3), g.IntN(100))
	set("ratio", 80, float64(g.IntN(4000)-1000)/100)
	set("amount", 70, pick[any](g, g.IntN(10), float64(g.IntN(40))/4))
	set("level", 95, pick(g, "info", "info", "error", "debug", "WARN", ""))
	set("message", 90, strings.Join(message, pick(g, " ", " ", ": ", "-")))
	set("digits", 70, pick(g, "1", "-20", " 33 ", "4.5", "1e2", "abc", "", "true"))
	set("rare", 1, pick(g, words...))
	set("trace", 40, fmt.Sprintf("f%031x", uint64(g.IntN(300))*0x9e3779b97f4a7c15))
	set("failed", 70, g.IntN(3) == 0)
	if g.hasMixedKinds {
		set("mixed", 85, pick[any](g, g.IntN(4), float64(g.IntN(8))/2, "2", "timeout", true, batch.Array(`["timeout",2]`), int64(1<<53+1), 0x1p53))
		set(fmt.Sprint("sparse_", g.IntN(2000)), 100, pick[any](g, index, "peer"))
		set(fmt.Sprint("sparse_", g.IntN(3)), 2, pick[any](g, 1, 2.5, "timeout", false))
	}
	// Timestamps repeat, are out of order, and span a change of year.
	offset := int64(index+g.IntN(20))*7e9 + pick[int64](g, 0, 0, 0, 123_456_000)
	if g.IntN(50) == 0 {
		offset -= g.Int64N(400) * 86400e9
	}
	return batch.Event{Time: baseTime + offset, Fields: row}
}

func (g generator) generateEvents(eventCount int) []batch.Event {
	events := make([]batch.Event, eventCount)
	for index := range events {
		events[index] = g.generateEvent(index, eventCount)
	}
	return events
}

// grammar maps each symbol to its productions, separated by ";". A capital letter in angle brackets is a symbol:
// Integer, Float, String, Boolean, Time, and Aggregate (exact) or approximately equal Result. Its lowercase form has only leaves.
// DuckDB orders text that spells a number by its bytes, so a string that may be one gets the prefix # where its order matters.
var grammar = map[string]string{
	"i": `small; small; "http.status"; id; late; absent; <n>`,
	"n": `0; 1; 2; 3; 5; 7; (-1); (-3); 200; 500`,
	"f": `ratio; ratio; amount::DOUBLE; 0.25e0; 2.5e0; (-7.75e0)`,
	"s": `level; message; message; digits; rare; trace; <w>`,
	"w": `'info'; 'error'; 'timeout'; 'Timeout'; ''; 'e'; ' '; 'reset by'; ' by '; 'école'; 'it''s'; '42nd'; 'f0000000000000009e3779b97f4a7c15'`,
	"p": `'%timeout%'; 'time%'; '%peer'; '%_b%'; '%'; ''; 'info'; '%e%e%'; '%kelvin%'; '%École%'; '_____'; '%t by p%'; '%imeou%'; '%i/o %'; '%日_語%'`,
	"r": `'time(out)?s'; '^reset'; '(?i)KELVIN'; 'peer$'; '\d+'; 'o (by|x) '; '[a-e]{2}'; '(\w+) (\w+)'; 'e.b'; '(?i)timeout +by'; ' by '`,
	"c": `=; !=; <>; <; <=; >; >=`,
	"u": `'second'; 'minute'; 'hour'; 'day'; 'week'; 'month'; 'quarter'; 'year'`,
	"v": `INTERVAL '1 minute'; INTERVAL 7 MINUTE; INTERVAL '90 seconds'; INTERVAL '2' HOUR; INTERVAL '1 day'; INTERVAL 1 WEEK; INTERVAL '5 months'; INTERVAL '1 hour 30 minutes'`,
	"t": `_time`,
	"k": `id; <m>; big; _time; level; message; trace; failed; rare; (id || ':' || level); nullif(level, 'info')`,
	"m": `id; small; ratio; amount; absent; late; (id / 7); (id % 2 * id); if(id < 9000, 5, id)`,
	"e": `extreme; extreme; (extreme / small); (ratio / small); (small / small); (extreme * extreme); (ratio * 0); wide; wide::DOUBLE`,
	"q": `0; 0.001; 0.25; 0.5; 0.75; 0.999; 1`,
	"d": `; DESC NULLS LAST; NULLS FIRST`,
	"z": `0; 1; 70; 1500; 6000`,
	"l": `'2027-01-08 04:30:02'; '2027-01-08T05:00:00Z'; '2027-01-08'; TIMESTAMP '2027-01-08 04:07:00.123456'; DATE '2026-06-01'; now() - INTERVAL 20 MINUTE`,
	"b": `failed; <i> <c> <n>; <n> <c> <i>; level = <w>; ratio <c> <n>; amount <c> <f>; big <c> 9007199254740993; _time <c> <l>; <s> LIKE <p>; true`,
	"I": `(<I> + <I>); <I> - <I>; <i> * small; <I> // <i>; <I> % <i>; -(<I>); abs(<I>); sign(<F>)::BIGINT; length(<S>); strlen(<S>); strpos(<S>, <w>); coalesce(<I>, <I>);
		nullif(<I>, <I>); greatest(<I>, <I>); least(<I>, <I>, <n>); CASE WHEN <B> THEN <I> WHEN <B> THEN <I> END; CASE <i> WHEN <n> THEN <I> ELSE <I> END;
		TRY_CAST(<S> AS INTEGER); TRY_CAST(<F> AS BIGINT); CAST(<B> AS BIGINT); if(<B>, <I>, <I>); round(<I>, -1); date_part(<u>, <T>); extract(dow FROM <T>);
		hour(<T>); date_diff(<u>, <T>, <T>); (epoch_ms(<T>) % 100000); (big % 10); position(<w> IN <S>); ascii(<S>); CAST(2.5 AS INT)`,
	"F": `(<F> + <F>); <F> - <I>; <f> * <f>; <I> / <I>; <F> / <f>; <F> % <f>; <F> // <f>; -(<F>); abs(<F>); round(<F>); round(<F>, 1); floor(<F>); ceil(<F>); trunc(<F>);
		sqrt(abs(<f>)); pow(<i>, 2); coalesce(<F>, <F>); CASE WHEN <B> THEN <F> ELSE <F> END; TRY_CAST(<S> AS DOUBLE); TRY_CAST(<I> AS DOUBLE); small::DOUBLE; epoch(<T>); greatest(<F>, <F>)`,
	"S": `lower(<S>); upper(<S>); (<S> || <S>); concat(<S>, <I>, <B>); concat_ws('-', <S>, <S>); trim(<S>); ltrim(<S>, 'it'); rtrim(<S>, <w>); substring(<S>, <i>, abs(<i>)); substring(<S>, 2, <n>);
		substr(<S>, <n>); substring(<S> FROM 2 FOR 3); left(<S>, <i>); right(<S>, <i>); replace(<S>, <w>, <w>); split_part(<S>, <w>, coalesce(small, 1)); reverse(<S>); md5(<s>);
		trim(BOTH 'it' FROM <S>); trim(LEADING FROM <s>); dayname(<T>);
		lpad(<S>, small, '*-'); rpad(<S>, 6, '.'); repeat(level, small); CAST(<I> AS VARCHAR); CAST(<f> AS TEXT); CAST(<T> AS VARCHAR); coalesce(<S>, <S>);
		regexp_extract(<S>, <r>); regexp_extract(<S>, '(\w+) (\w+)', 2); regexp_replace(<S>, <r>, '<\0>'); regexp_replace(<S>, <r>, '', 'g');
		CASE WHEN <B> THEN <w> WHEN <B> THEN <w> ELSE <S> END; strftime(<T>, '%Y-%m-%d %H:%M:%S.%g %a %j'); CAST(CAST(<T> AS DATE) AS VARCHAR)`,
	"B": `(<B> AND <B>); (<B> OR <B>); <B> AND <B>; (NOT <B>); (<I> <c> <I>); (<F> <c> <I>); ('#' || <S> <c> '#' || <S>); (<S> = <S>); (<s> <c> <w>); (<T> <c> <l>); (<I> IS NULL); (<S> IS NOT NULL);
		(<I> IN (<n>, <n>, <n>)); (<i> NOT IN (<n>, <i>)); (<i> NOT IN (<n>, NULL)); (<s> IN (<w>, <w>)); (<I> BETWEEN <n> AND <I>); (<F> NOT BETWEEN <n> AND <n>);
		(_time BETWEEN <l> AND <l>); (<S> LIKE <p>); (<s> NOT LIKE <p>); (<s> ILIKE <p>); (lower(<s>) LIKE <p>); contains(lower(<s>), <w>); (message LIKE '%50!%%' ESCAPE '!'); (message LIKE level || '%');
		regexp_matches(<S>, <r>); regexp_matches(<s>, <r>, 'i'); regexp_full_match(<s>, <r>); contains(<S>, <w>); starts_with(<s>, <w>); ends_with(<S>, <s>);
		(<I> IS DISTINCT FROM <I>); ((<B>) IS TRUE); ((<B>) IS NOT FALSE); TRY_CAST(digits AS BOOLEAN); (big IN (9007199254740993, 4611686018427387905))`,
	"T": `time_bucket(<v>, <T>); time_bucket(<v>, _time); date_trunc(<u>, <T>)::TIMESTAMP; (<T> + <v>); (<T> - <v>); date_add(<T>, <v>); time_bucket(INTERVAL 1 HOUR, <T>, INTERVAL 10 MINUTE)`,
	"X": `<I>; <I>; <F>; ('#' || <S>); ('#' || <S>); level; message; trace; <B>; <T>; big; amount`,
	"A": `count(*); count(*); count(<X>); count(DISTINCT <X>); sum(<I>); sum(big); sum(DISTINCT <I>); min(<X>); max(<X>); bool_or(<B>); quantile_disc(<I>, 0.75);
		count(*) FILTER (WHERE <B>); sum(<I>) FILTER (WHERE <B>); count(DISTINCT <s>) FILTER (WHERE <B>); max(<I>) - min(<i>); arg_max(<X>, id)`,
	"R": `<A>; <A>; sum(<f>); avg(<I>); avg(amount); sum(amount); median(<f>); quantile_cont(ratio, 0.9); stddev(ratio); var_pop(<i>); sum(<i>) / count(*)`,
}

// mixedGrammar holds the further productions for hasMixedKinds.
var mixedGrammar = map[string]string{
	"i": `mixed; sparse_1`,
	"s": `mixed; sparse_2`,
	"b": `has_token(<s>, <w>); search('peer'); search('"reset by" -level:info'); search('mixed:2 OR sparse_1:timeout'); search('imeou* small:>=3'); search('mixed:*')`,
	"X": `mixed; mixed; sparse_0; <S>; <S>`,
	"A": `approx_count_distinct(<X>); approx_count_distinct(id); approx_quantile(<F>, 0.9); approx_quantile(mixed, 0.5); arg_min(<X>, small)`,
}

var symbolPattern = regexp.MustCompile(`<[A-Za-z]>`)

// expand replaces the symbols of template, with at most depth levels of operators.
func (g generator) expand(template string, depth int) string {
	return symbolPattern.ReplaceAllStringFunc(template, func(match string) string {
		symbol := match[1:2]
		if strings.ContainsAny(symbol, "IFSBT") && (depth <= 0 || g.IntN(4) == 0) {
			symbol = strings.ToLower(symbol)
		}
		productions := grammar[symbol]
		if g.hasMixedKinds && mixedGrammar[symbol] != "" {
			productions += ";" + mixedGrammar[symbol]
		}
		text := g.expand(strings.TrimSpace(pick(g, strings.Split(productions, ";")...)), depth-strings.Count("IFSBT", symbol))
		if symbol == "b" || symbol == "B" {
			return "(" + text + ")"
		}
		return text
	})
}

// generateQuery returns a query whose rows have one defined order, and the names of its columns.
func (g generator) generateQuery() (sql string, columns []string) {
	var outputs, keys, order []string
	addOutput := func(symbol string, isOrdered bool) {
		name, expression := fmt.Sprint("c", len(columns)), g.expand(symbol, 2)
		columns, outputs = append(columns, name), append(outputs, expression+" AS "+name)
		if reference := pick(g, name, fmt.Sprint(len(columns))); isOrdered {
			order = append(order, reference+pick(g, "", " DESC", " ASC NULLS FIRST", " DESC NULLS LAST"))
			if symbol == "<X>" {
				keys = append(keys, reference)
			}
		}
	}
	isGrouped, distinct, clauses := g.IntN(5) < 3, pick(g, "", "", "", "", "DISTINCT "), ""
	if g.IntN(4) > 0 {
		clauses = g.expand(" WHERE <B>", 3)
	}
	if isGrouped && g.IntN(2) == 0 {
		addOutput("<A>", true)
	} else if !isGrouped && g.IntN(3) == 0 {
		addOutput("_time", true)
	}
	for index := g.IntN(3); index > 0 || !isGrouped && len(keys) == 0; index-- {
		addOutput("<X>", true)
	}
	if isGrouped {
		addOutput("<R>", false)
		if len(keys) > 0 {
			clauses += " GROUP BY " + strings.Join(keys, ", ")
		}
		clauses += g.expand(pick(g, "", "", " HAVING count(*) > <n>", " HAVING max(<i>) <c> <n>"), 1)
	}
	if len(order) > 0 {
		clauses += " ORDER BY " + strings.Join(order, ", ")
	}
	return "SELECT " + distinct + strings.Join(outputs, ", ") + " FROM logs" + clauses + pick(g, "", "", " LIMIT 5", " LIMIT 40 OFFSET 3"), columns
}
