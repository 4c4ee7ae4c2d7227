import assert from 'node:assert/strict';
import test from 'node:test';
import { formatCsvLine } from '../static/lib/csv.js';
import { formatBytes, formatDuration, formatMeasurement, formatValue } from '../static/lib/format.js';
import { parseJson, stringifyJson } from '../static/lib/json.js';
import { formatRange, parseNanoseconds, resolveRange } from '../static/lib/time.js';

test('64-bit integers survive parsing and printing', () => {
  const text =
    '{"a":[9223372036854775807,-9007199254740993,9007199254740991,0.12345678901234568,1e+21],"b":"\\" 9007199254740993"}';
  const value = parseJson(text);
  assert.deepEqual(value, {
    a: [9223372036854775807n, -9007199254740993n, 9007199254740991, 0.12345678901234568, 1e21],
    b: '" 9007199254740993',
  });
  assert.equal(stringifyJson(value), text);
});

test('CSV disables formulas in text and leaves numbers alone', () => {
  for (const text of ['=1+1', '+1', '-1', '@SUM(A1)', '\tx', '\rx', '  =1', '\0=1', '＝1']) {
    assert.equal(formatCsvLine([text]), `"'${text}"\r\n`);
  }
  assert.equal(
    formatCsvLine([-1, -9007199254740993n, true, null, undefined, 'a"b,\nc', ['=1']]),
    '-1,-9007199254740993,true,,,"a""b,\nc","[""=1""]"\r\n',
  );
});

test('display text escapes invisible characters and is bounded', () => {
  assert.equal(formatValue('a\u202eb\x1b[0m\n'), 'a\\u202eb\\u001b[0m\n');
  assert.equal(formatValue('abcdef', 3), 'abc…');
  assert.deepEqual([0, 0.42, 1500, 90_000].map(formatDuration), ['0', '420 µs', '1.5 s', '1.5 min']);
  assert.deepEqual([0, 1536].map(formatBytes), ['0 B', '1.5 KiB']);
});

test('rounding never reaches the next power of ten', () => {
  assert.deepEqual(
    [99.958, 99.99991, 100, 0.99958, 12.345, 999_999, 0.1 * 3 + 0.7 - 1e-16, 0, NaN].map((value) => formatMeasurement(value)),
    ['99.96', '99.9999', '100', '0.9996', '12.3', '999.999K', '1', '0', 'NaN'],
  );
});

test('time ranges resolve, or name the invalid bound', () => {
  const nowMs = Date.UTC(2027, 0, 8, 4);
  assert.deepEqual(resolveRange({ from: '1h30m', to: '' }, nowMs), { startMs: nowMs - 5_400_000, endMs: nowMs });
  assert.deepEqual(resolveRange({ from: '2027-01-08 03:00', to: '2027-01-08T05:00:00+01:00' }, 0), {
    startMs: nowMs - 3_600_000,
    endMs: nowMs,
  });
  assert.throws(() => resolveRange({ from: 'yesterday', to: '' }), /"yesterday" is invalid/);
  assert.throws(() => resolveRange({ from: '99999999d', to: '' }), /is invalid/);
  assert.throws(() => resolveRange({ from: '1m', to: '5m' }), /is not before/);
  assert.equal(
    formatRange({ from: '2027-01-08T03:00:00.000Z', to: '2027-01-08T03:00:01.500Z' }),
    '2027-01-08 03:00:00 → 03:00:01.500',
  );
  assert.equal(parseNanoseconds('1970-01-01T00:00:01.00000002Z'), 1_000_000_020n);
});
