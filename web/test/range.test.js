import assert from 'node:assert/strict';
import test from 'node:test';
import { resolveRange } from '../static/lib/time.js';
import { getBucketMs, resolveAlignedRange } from '../static/search/run.js';

const nowMs = Date.parse('2027-01-08T04:17:43.512Z');

test('a relative start is rounded down to its bucket, whose width stays the same', () => {
  for (const from of ['5m', '15m', '1h', 'now-6h', '1d', '7d', '30d']) {
    const range = { from, to: '' };
    const [exact, aligned] = [resolveRange(range, nowMs), resolveAlignedRange(range, nowMs)];
    const bucketMs = getBucketMs(exact);
    assert.equal(getBucketMs(aligned), bucketMs, from);
    assert.equal(aligned.startMs % bucketMs, 0, from);
    assert.ok(aligned.startMs <= exact.startMs && exact.startMs - aligned.startMs < bucketMs, from);
    assert.equal(aligned.endMs, nowMs);
  }
});

test('a typed start stays as it is', () => {
  const range = { from: '2027-01-08 03:00:07', to: '' };
  assert.deepEqual(resolveAlignedRange(range, nowMs), resolveRange(range, nowMs));
});
