import assert from 'node:assert/strict';
import { test } from 'node:test';
import { addFilter } from '../static/search/statement.js';

test('a filter narrows the events that the result shows', () => {
  // Brackets mark the expected insertions.
  for (const sql of [
    'WITH r AS MATERIALIZED (SELECT * FROM logs[ WHERE b = 1]) SELECT * FROM r',
    'WITH r AS NOT MATERIALIZED (SELECT * FROM logs[ WHERE b = 1]) SELECT * FROM r',
    'WITH slow AS (SELECT id FROM spans) SELECT l.* FROM slow JOIN logs l USING (id)[ WHERE l.b = 1]',
    'SELECT "l".* FROM spans s, logs "l" WHERE s.id = l.id[ AND "l".b = 1]',
    'SELECT count(*) FROM logs AS l LEFT JOIN spans USING (id)[ WHERE l.b = 1]',
    'SELECT count(*) FROM logs JOIN spans USING (id)[ WHERE logs.b = 1]',
    'SELECT * FROM logs QUALIFY row_number() OVER (PARTITION BY a) = 1[ AND b = 1] LIMIT 5',
    '[SELECT * FROM (]SELECT DISTINCT ON (a) * FROM logs ORDER BY _time[) WHERE b = 1];',
    'SELECT * FROM ([SELECT * FROM (]SELECT * FROM logs LIMIT 5[) WHERE b = 1]) ORDER BY a',
    'SELECT * FROM logs[ WHERE b = 1] LIMIT 5',
    'WITH r AS (SELECT * FROM logs) SELECT * FROM r WHERE ms > (SELECT avg(ms) FROM r)[ AND b = 1]',
    'WITH r AS (SELECT * FROM logs) SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM r)[ AND b = 1]',
    'WITH r AS (SELECT * FROM logs), a AS (SELECT avg(ms) FROM r) SELECT c, max(ms) FROM r WHERE ms > (SELECT * FROM a)[ AND b = 1] GROUP BY c',
    'WITH r AS (SELECT ms FROM logs[ WHERE b = 1]), a AS (SELECT avg(ms) FROM logs) SELECT count(*) FROM r WHERE ms > (SELECT * FROM a)',
    'WITH r AS (SELECT ms FROM logs[ WHERE b = 1]) SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM logs r)',
    'WITH r AS (SELECT ms FROM logs[ WHERE b = 1]) SELECT count(*) FROM (SELECT * FROM r), (SELECT * FROM r) JOIN (SELECT * FROM r) ON true',
    'WITH r AS (SELECT * FROM logs) SELECT a FROM r[ WHERE b = 1] GROUP BY a HAVING avg(ms) > (SELECT avg(ms) FROM r)',
    'WITH r AS (SELECT * FROM logs[ WHERE b = 1]), e AS (SELECT sum(a) n FROM r), t AS (SELECT count(*) m FROM r) SELECT n / m FROM e, t',
  ]) {
    assert.equal(addFilter(sql.replace(/\[.*?\]/g, ''), 'b', 1, false), sql.replace(/[[\]]/g, ''));
  }
});

test('a filter that would change a subquery of an expression is refused', () => {
  for (const sql of [
    'WITH r AS (SELECT ms FROM logs) SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM r)',
    'WITH r AS (SELECT * FROM logs) SELECT count(*) / (SELECT count(*) FROM r) FROM r WHERE ms > (SELECT avg(ms) FROM r)',
    'WITH r AS (SELECT * FROM logs) SELECT count(*) FROM r JOIN spans s ON s.ms > (SELECT avg(ms) FROM "r")',
    'WITH r AS (SELECT * FROM logs) SELECT * FROM (SELECT * FROM r) WHERE ms > (SELECT avg(ms) FROM r)',
    'WITH r AS (SELECT * FROM logs), e AS (SELECT count(*) n FROM r WHERE ms > (SELECT avg(ms) FROM r)), t AS (SELECT count(*) m FROM r) SELECT n / m FROM e, t',
  ]) {
    assert.throws(() => addFilter(sql, 'b', 1, false), /WITH item r/, sql);
  }
});

test('a final keyword of a search does not apply to the filter', () => {
  assert.equal(addFilter('could not', 'b', 1, false), '(could not) b:=1');
});
