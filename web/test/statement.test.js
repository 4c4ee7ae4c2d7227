import assert from 'node:assert/strict';
import test from 'node:test';
import { getSuggestions } from '../static/search/completion.js';
import { addFilter, buildHighlightPattern, expandInterval, getSqlTable, isSql } from '../static/search/statement.js';

test('SQL is told apart from a search for the word "select"', () => {
  for (const text of [
    'SELECT * FORM logs',
    'select a\nfrom logs',
    'select count(*)',
    '-- note\nselect * from logs',
    'describe spans',
  ]) {
    assert.ok(isSql(text), text);
  }
  for (const text of ['', 'select failed', '"SELECT * FROM users"', 'describe pod']) assert.ok(!isSql(text), text);
  assert.equal(getSqlTable("SELECT 'from logs' FROM Spans"), 'spans');
});

test('a filter restricts the whole search', () => {
  assert.equal(addFilter('', 'level', 'error', false), 'level:error');
  assert.equal(addFilter('a OR b', 'id', 9007199254740993n, true), '(a OR b) -id:9007199254740993');
  assert.equal(addFilter('x:(a OR b) " OR "', 'a b', 'c*"\\', false), 'x:(a OR b) " OR " "a b":"c*\\"\\\\"');
  assert.equal(addFilter('', 'message', 'NOT', false), 'message:="NOT"');
});

test('a filter restricts the whole WHERE clause', () => {
  assert.equal(
    addFilter("SELECT count(*) FILTER (WHERE a) FROM logs -- limit\nGROUP BY 'where'", 'order', "it's", false),
    `SELECT count(*) FILTER (WHERE a) FROM logs WHERE "order" = 'it''s' -- limit\nGROUP BY 'where'`,
  );
  assert.equal(
    addFilter("SELECT * FROM logs WHERE a OR rate.limit = 'x' LIMIT 5", 'b', 1, true),
    "SELECT * FROM logs WHERE (a OR rate.limit = 'x') AND (b = 1) IS NOT TRUE LIMIT 5",
  );
});

test('$interval expands outside of strings, and positions map back', () => {
  const source = "SELECT '$interval😀', f($interval), mistake";
  const { sql, getSourcePosition } = expandInterval(source, 5000);
  assert.equal(sql, "SELECT '$interval😀', f(INTERVAL '5000 milliseconds'), mistake");
  const getPosition = (text) => [...text.slice(0, text.indexOf('mistake'))].length + 1;
  assert.equal(getSourcePosition(getPosition(sql)), getPosition(source));
  assert.equal(getSourcePosition(3), 3);
});

test('only the words that a search looks for are highlighted', () => {
  assert.equal(buildHighlightPattern('time* "i/o (x)" -debug level:error OR message:slow').source, '(time|i\\/o \\(x\\)|slow)');
  assert.equal(buildHighlightPattern('level:(warn OR error) -(a b) NOT c'), undefined);
});

test('completion offers fields, values and tables', async () => {
  const source = {
    listFields: async () => ['k8s.service', 'service', 'user name'].map((name) => ({ name, kind: 'string', count: 1 })),
    listValues: async () => [{ value: 'cart api', count: 1 }],
  };
  const getInsertions = async (text) =>
    (await getSuggestions(text, text.length, source)).suggestions.map(({ insertion }) => insertion);
  assert.deepEqual(await getInsertions('x -serv'), ['service:', 'k8s.service:']);
  assert.deepEqual(await getInsertions('service:ca'), ['"cart api" ']);
  assert.deepEqual(await getInsertions('"a serv'), []);
  assert.deepEqual(await getInsertions('SELECT user'), ['"user name"']);
  assert.deepEqual(await getInsertions('SELECT * FROM sp'), ['spans ']);
});
