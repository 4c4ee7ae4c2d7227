import assert from 'node:assert/strict';
import test from 'node:test';
import { buildEventSearch, buildRuleSql } from '../static/alerts/statement.js';

test('the events of an instance are those of the rule with its labels', () => {
  assert.deepEqual(buildEventSearch(buildRuleSql('spans', `"it's" a OR b`), {}), { q: `"it's" a OR b`, table: 'spans' });
  assert.equal(
    buildEventSearch('SELECT Host AS h, count(*) FROM logs GROUP BY 1', { h: 'a b', severity: 'page' })?.q,
    'Host:="a b"',
  );
  assert.equal(
    buildEventSearch("SELECT http.status, lower(a) AS a, count(*) FROM logs WHERE b = 'x' GROUP BY ALL", {
      'http.status': '503',
      a: 'y',
    })?.q,
    "SELECT * FROM logs WHERE b = 'x' AND http.status = 503 ORDER BY _time DESC LIMIT 1000",
  );
  assert.equal(buildEventSearch('SELECT a FROM (SELECT a FROM logs)', { a: 'x' }), undefined);
});
