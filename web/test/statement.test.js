import assert from 'node:assert/strict';
import test from 'node:test';
import { describeColumns } from '../static/lib/sql.js';
import { getSuggestions } from '../static/search/completion.js';
import { addFilter, buildHighlightPattern, expandInterval, getSqlTable, isSql } from '../static/search/statement.js';

test('SQL is told apart from a search for the word "select"', () => {
  for (const text of [
    'SELECT * FORM logs',
    'select a\nfrom logs',
    'select count(*)',
    '-- note\nselect * from logs',
    'describe spans',
    'select level form logs',
    'with a as (select 1) select 2',
    '/* note */ (select a from logs) union all (select a from spans)',
  ]) {
    assert.ok(isSql(text), text);
  }
  for (const text of ['', 'select failed', '"SELECT * FROM users"', 'describe pod', 'with error', 'select() failed'])
    assert.ok(!isSql(text), text);
  assert.equal(getSqlTable("SELECT 'from logs' FROM Spans"), 'spans');
});

test('a filter restricts the whole search', () => {
  assert.equal(addFilter('', 'level', 'error', false), 'level:=error');
  assert.equal(addFilter('a OR b', 'id', 9007199254740993n, true), '(a OR b) -id:=9007199254740993');
  assert.equal(addFilter('x:(a OR b) " OR "', 'a b', 'c*"\\', false), 'x:(a OR b) " OR " "a b":="c*\\"\\\\"');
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

test('a filter restricts each SELECT that reads the table', () => {
  const sql =
    'WITH a AS (SELECT n FROM spans) SELECT n FROM a UNION ALL SELECT n FROM (SELECT n FROM spans WHERE n IS DISTINCT FROM 1)';
  assert.equal(getSqlTable(sql), 'spans');
  assert.equal(
    addFilter(sql, 'b', 1, false),
    sql.replace('spans)', 'spans WHERE b = 1)').replace('FROM 1)', 'FROM 1 AND b = 1)'),
  );
  assert.equal(addFilter('DESCRIBE logs LIMIT 1', 'b', 1, false), 'DESCRIBE logs WHERE b = 1 LIMIT 1');
});

test('group keys and the bucket width are found through aliases and subqueries', () => {
  const inner = "SELECT time_bucket(INTERVAL '1 hour 30 minutes', _time) AS t, status, count(*) AS n FROM logs GROUP BY ALL";
  for (const [sql, keyIndexes, bucketMs] of [
    [inner, [0, 1], 5_400_000],
    [`${inner} UNION ALL ${inner}`, [0, 1], 5_400_000],
    [`SELECT * FROM (${inner})`, [0, 1], 5_400_000],
    [`WITH a AS (${inner}) SELECT a.t, status + 1, "n" / 60 FROM a`, [0, 1], 5_400_000],
    ["SELECT date_trunc('hour', _time), max(a) AS status, count // 100 FROM logs GROUP BY 1, 3", [0, 2], 3_600_000],
    ["SELECT time_bucket('5m'::INTERVAL, _time), 'sum(', 1 + SUM(a) FROM logs GROUP BY 1", [0, 1], 300_000],
    ['SELECT DISTINCT time_bucket(INTERVAL 2 SECOND, _time), a, b FROM logs', [0, 1, 2], 2000],
    ['SELECT time_bucket(INTERVAL 2 SECOND * 3, _time), a, b FROM logs', [], NaN],
    ['SELECT _time, a, b FROM logs', [], NaN],
    ['SELECT _time, a, avg(a) OVER (ORDER BY _time) FROM logs', [], NaN],
    [`SELECT t, status, rank() OVER (ORDER BY t) FROM (${inner})`, [0, 1], 5_400_000],
    ['SELECT a, count(*) AS total, 100 / total AS rate FROM logs GROUP BY a', [0], NaN],
    ['SELECT count(*) total, total * 2 doubled, doubled + 1 FROM logs GROUP BY a', [], NaN],
    ['SELECT max(a) AS a, a + 1, b FROM logs GROUP BY a, b', [1, 2], NaN],
    ['SELECT max(a) AS hour, hour(_time), b FROM logs GROUP BY ALL', [1, 2], NaN],
    ['SELECT a, avg(ms) AS ms, floor(ms / 100) FROM logs GROUP BY 1, 3', [0, 2], NaN],
    ['SELECT a, avg(ms) AS ms, floor(ms / 100) FROM logs GROUP BY ALL', [0, 2], NaN],
    ['SELECT a, avg(ms) AS ms, floor(ms / 100) AS k FROM logs GROUP BY a, k', [0, 2], NaN],
    ['SELECT a, avg(ms) AS ms, floor(ms / 100) FROM logs GROUP BY a, FLOOR(ms/100)', [0, 2], NaN],
    ['SELECT a, avg(ms) AS ms, floor(ms / 100) FROM logs GROUP BY a', [0], NaN],
    ['SELECT a, avg(ms) ms, floor(ms / 100) k FROM logs GROUP BY a, k', [0, 2], NaN],
    ['SELECT a, count(*) AS n, n / b FROM logs GROUP BY a, b', [0], NaN],
    ['SELECT a, count(*) AS count, count / 60 FROM logs GROUP BY ALL', [0], NaN],
    ['SELECT a, count(*) AS n, n / 60 FROM logs GROUP BY ALL', [0], NaN],
    ['SELECT a, count(*) AS b, max(c) AS c FROM logs GROUP BY a, c', [0], NaN],
    ['SELECT sum(a) / b, b, c FROM logs GROUP BY ALL', [1, 2], NaN],
    ['SELECT *, status / 60 AS n FROM (SELECT t, count(*) AS status FROM logs GROUP BY t)', [0], NaN],
    [`SELECT t, count(*), n FROM (${inner}) GROUP BY t, n`, [0, 2], 5_400_000],
    [`WITH a(x, y, z) AS (${inner}) SELECT x, y, z FROM a`, [0, 1], 5_400_000],
    [`SELECT x, y, z FROM (${inner}) AS a(x, y, z)`, [0, 1], 5_400_000],
    ['SELECT ((', [], NaN],
  ]) {
    assert.deepEqual(describeColumns(sql, ['t', 'status', 'n']), { keyIndexes, bucketMs }, sql);
  }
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
