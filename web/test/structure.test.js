import assert from 'node:assert/strict';
import test from 'node:test';
import { listCaveats } from '../static/components/caveats.js';
import { decodeEvent } from '../static/lib/event.js';
import { extractSeries, findPartialTimes } from '../static/lib/series.js';
import { arrangeSpans } from '../static/traces/tree.js';

function arrangePairs(pairs) {
  const events = pairs.map(([span_id, parent_span_id]) =>
    decodeEvent({ _time: '1970-01-01T00:00:00Z', event: {}, annotation: { span_id, parent_span_id } }),
  );
  return arrangeSpans(events, 0n).map(({ id, depth }) => `${id}${depth}`);
}

test('every span appears once, also with orphans, cycles and repeated IDs', () => {
  const pairs = [['c', 'b'], ['a'], ['b', 'a'], ['d', 'a'], ['o', 'missing'], ['x', 'y'], ['y', 'x'], ['s', 's'], ['a']];
  assert.deepEqual(arrangePairs(pairs), ['a0', 'b1', 'c2', 'd1', 'o0', 'a0', 'x0', 'y1', 's0']);
});

test('a deep trace does not overflow the stack', () => {
  const pairs = Array.from({ length: 50_000 }, (_, index) => [`${index}:`, `${index - 1}:`]);
  assert.equal(arrangePairs(pairs).at(-1), '49999:49999');
});

test('the two sides of a call that share a span ID nest, and each keeps the children of its service', () => {
  // The callee's clock is behind, and the call was attempted twice.
  const events = [
    ['root', 'web', 'server', 'r', undefined],
    ['first attempt', 'api', 'SERVER', 'c', 'r'],
    ['call', 'web', 'CLIENT', 'c', 'r'],
    ['first query', 'api', 'client', 'q1', 'c'],
    ['connect', 'web', 'internal', 'n', 'c'],
    ['second attempt', 'api', 'SERVER', 'c', undefined],
    ['second query', 'api', 'client', 'q2', 'c'],
  ].map(([name, service, kind, span_id, parent_span_id], index) =>
    decodeEvent({
      _time: `1970-01-01T00:00:0${index}Z`,
      event: { name, service, kind },
      annotation: { span_id, parent_span_id },
    }),
  );
  assert.equal(
    arrangeSpans(events, 0n)
      .map(({ event, depth }) => `${event.fields.get('name')} ${depth}`)
      .join(),
    'root 0,call 1,first attempt 2,first query 3,connect 2,second attempt 2,second query 3',
  );
});

test('a bucket of months is partial only if the range cuts its calendar month', () => {
  const months = ['2027-01-01', '2027-02-01', '2027-03-01'].map(Date.parse);
  const findPartial = (end) => [...findPartialTimes(months, 28 * 86_400_000, { startMs: months[0], endMs: Date.parse(end) })];
  assert.deepEqual(findPartial('2027-04-01'), []);
  assert.deepEqual(findPartial('2027-03-31'), [months[2]]);
});

test('a result pivots into series by its label columns', () => {
  const [first, second] = ['1970-01-01T00:00:00Z', '1970-01-01T00:00:10Z'];
  const keyIndexes = [0, 1];
  const columns = ['time', 'service', 'count'];
  const { series, stepMs, partialTimes } = extractSeries(
    {
      columns,
      keyIndexes,
      wholeInterval: { startMs: 0, endMs: 15_000 },
      rows: [
        [second, 'b', 1],
        [first, 'a', 2],
        [second, 'a', null],
      ],
    },
    60_000,
  );
  assert.equal(stepMs, 10_000);
  assert.deepEqual([...partialTimes], [10_000]);
  assert.deepEqual(
    series.map(({ name, points }) => [name, ...points]),
    [
      ['a', [0, 2]],
      ['b', [10_000, 1]],
    ],
  );
  assert.equal(
    extractSeries(
      { columns, keyIndexes, wholeInterval: {}, rows: Array.from({ length: 11 }, (_, index) => [first, `s${index}`, index]) },
      1,
    ).omittedCount,
    3,
  );
  assert.equal(
    extractSeries(
      {
        columns,
        keyIndexes,
        rows: [
          [first, 'a', 1],
          [first, 'a', 2],
        ],
      },
      1,
    ),
    null,
  );
  assert.equal(extractSeries({ columns, keyIndexes, rows: [['text', 'a', 1]] }, 1), null);
});

test('a lag is reported if any reply has one that is above 30 s or unknown', () => {
  const describeLags = (...lags) =>
    listCaveats(...lags.map((lag_seconds) => ({ stats: { lag_seconds } })))
      .map(({ message }) => message)
      .join();
  assert.equal(describeLags(), '');
  assert.equal(describeLags(0, 30), '');
  assert.match(describeLags(0, 31), /last 31 s may be missing/);
  assert.match(describeLags(31, null), /lag is unknown/);
});
