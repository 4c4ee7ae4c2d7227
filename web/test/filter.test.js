import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { describeColumns } from '../static/lib/sql.js';
import { addFilter, isLineFieldShadowed } from '../static/search/statement.js';

test('a filter restricts every spelling of an alternative', () => {
  for (const search of ['a or b', 'a Or b', 'a || b']) assert.equal(addFilter(search, 'c', 1, false), `(${search}) c:=1`);
});

test('a filter restricts exactly the SELECTs whose rows reach the result', () => {
  // Brackets mark the expected insertions.
  for (const sql of [
    "SELECT * FROM logs WHERE id IN (SELECT id FROM logs WHERE level = 'error')[ AND b = 1]",
    'WITH slow AS (SELECT id FROM spans) SELECT * FROM logs WHERE id IN (SELECT id FROM slow)[ AND b = 1]',
    'SELECT n, (SELECT max(n) FROM logs) FROM logs[ WHERE b = 1]',
    '(SELECT n FROM logs[ WHERE b = 1]) UNION ALL (SELECT n FROM spans[ WHERE b = 1])',
    'WITH logs(m) AS (SELECT n FROM logs[ WHERE b = 1]), c AS (SELECT m FROM logs) SELECT * FROM c',
  ]) {
    assert.equal(addFilter(sql.replace(/\[.*?\]/g, ''), 'b', 1, false), sql.replace(/[[\]]/g, ''));
  }
});

test('no aggregate of the planner is a group key', () => {
  const source = readFileSync(new URL('../../internal/query/plan/aggregate.go', import.meta.url), 'utf8');
  const names = [...source.matchAll(/"(\w+)": +\{\w+State,/g)].map(([, name]) => name);
  assert.ok(names.includes('count'));
  for (const call of [...names.map((name) => `${name}(n)`), 'percentile_cont(0.5) WITHIN GROUP (ORDER BY n)']) {
    const sql = `SELECT status, ${call} AS a, count(*) AS b FROM logs GROUP BY 1`;
    assert.deepEqual(describeColumns(sql, ['status', 'a', 'b']).keyIndexes, [0], call);
    assert.deepEqual(describeColumns(`SELECT 1, ${call} AS a FROM logs`, ['1', 'a']).keyIndexes, [], call);
  }
});

test('a filter in SQL reads a field inside a line', () => {
  const lineField = "line_field(coalesce(l.message, l.msg, l.log, l.body), 'app')";
  const join = 'SELECT l.* FROM logs l JOIN spans USING (id)';
  assert.equal(addFilter('SELECT * FROM logs', 'app', 'x', false, true), "SELECT * FROM logs WHERE search('app:=x')");
  assert.equal(addFilter('SELECT * FROM logs', 'app', 'x', true, true), "SELECT * FROM logs WHERE search('-app:=x')");
  assert.equal(addFilter(join, 'app', 'x', true, true), `${join} WHERE (${lineField} = 'x') IS NOT TRUE`);
});

test('a filter quotes every reserved word of the parser', () => {
  const source = readFileSync(new URL('../../internal/query/sql/parser.go', import.meta.url), 'utf8');
  for (const name of ['current_date', ...source.split('reservedWords = ')[1].split('`')[1].split(/\s+/)])
    assert.equal(addFilter('SELECT * FROM logs', name, 1, false), `SELECT * FROM logs WHERE "${name}" = 1`);
});

test('a filter reads a field inside a line that has the name of a field of the event', () => {
  const sql = 'SELECT * FROM logs';
  const formatExpected = (name) => `${sql} WHERE line_field(coalesce(message, msg, log, body), '${name}') = 'x'`;
  for (const name of ['message', '_time']) assert.equal(addFilter(sql, name, 'x', false, true), formatExpected(name));
  assert.equal(addFilter(sql, 'level', 'x', false, true, true), formatExpected('level'));
  assert.equal(addFilter('', 'message', 'x', false, true), 'message:=x');
});

test('a search becomes SQL for a filter on a line field that a field of some events hides', () => {
  const filterLines = (name, names) =>
    addFilter("it's", name, 'x', false, true, isLineFieldShadowed(name, new Set(names)), 'events');
  for (const name of ['level', 'message', 'msg', '_time']) {
    const predicate = `search('it''s') AND line_field(coalesce(message, msg, log, body), '${name}') = 'x'`;
    assert.equal(
      filterLines(name, ['level', 'message', 'msg']),
      `SELECT * FROM events WHERE ${predicate} ORDER BY _time DESC LIMIT 1000`,
    );
  }
  assert.equal(filterLines('msg', ['level', 'message']), "it's msg:=x");
  assert.equal(
    addFilter('', 'level', 'x', true, true, true),
    "SELECT * FROM logs WHERE (line_field(coalesce(message, msg, log, body), 'level') = 'x') IS NOT TRUE ORDER BY _time DESC LIMIT 1000",
  );
});
