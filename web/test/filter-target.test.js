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
    'WITH r AS (SELECT * FROM logs[ WHERE b = 1]), e AS (SELECT sum(a) n FROM r), t AS (SELECT count(*) m FROM r) SELECT n / m FROM e, t',
  ]) {
    assert.equal(addFilter(sql.replace(/\[.*?\]/g, ''), 'b', 1, false), sql.replace(/[[\]]/g, ''));
  }
});

test('a final keyword of a search does not apply to the filter', () => {
  assert.equal(addFilter('could not', 'b', 1, false), '(could not) b:=1');
});
