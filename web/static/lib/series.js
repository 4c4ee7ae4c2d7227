/** @import { Series } from '../components/chart.js' */
/** @import { StatementResult } from '../search/run.js' */
/** @import { Interval } from './time.js' */
import { getSeriesColor } from './format.js';
import { convertToText, isNumeric, spellsNumber } from './json.js';
import { isTimestamp } from './time.js';

const dayMs = 86_400_000;
const defaultMaxSeriesCount = 8;

/** Returns the end of a bucket. One that starts a month in some zone and has at least 28 days spans whole months.
 * @param {number} startMs @param {number} stepMs */
function getBucketEndMs(startMs, stepMs) {
  const date = new Date(startMs + dayMs * 0.6);
  if (stepMs < 28 * dayMs || date.getUTCDate() > 2) return startMs + stepMs;
  const monthCount = Math.round(stepMs / (stepMs % (28 * dayMs) === 0 ? 28 * dayMs : 30.4 * dayMs));
  const [year, month] = [date.getUTCFullYear(), date.getUTCMonth()];
  return startMs + Date.UTC(year, month + monthCount) - Date.UTC(year, month);
}

/** Returns those of the buckets at times that reach outside wholeInterval, in which a result has all events.
 * @param {Iterable<number>} times @param {number} stepMs @param {Interval} wholeInterval */
export function findPartialTimes(times, stepMs, { startMs, endMs }) {
  return new Set([...times].filter((time) => time < startMs || getBucketEndMs(time, stepMs) > endMs));
}

/** Returns the indexes of the numeric columns that are not group keys. @param {StatementResult} result */
export function listValueIndexes({ columns, rows, keyIndexes }) {
  // Without groups, a column of text may be a label, such as an ID. With them, it is an aggregate.
  const isValue = keyIndexes.length > 0 ? spellsNumber : isNumeric;
  return [...columns.keys()].filter(
    (index) => !keyIndexes.includes(index) && rows.every((row) => row[index] === null || isValue(row[index])),
  );
}

/** Returns the series with the largest sums of absolute values, in their order.
 * @template {Pick<Series, 'points'>} T @param {T[]} series */
export function selectLargestSeries(series, maxCount = defaultMaxSeriesCount) {
  const totals = series.map(({ points }) => [...points.values()].reduce((sum, value) => sum + Math.abs(value), 0));
  const largestIndexes = new Set([...series.keys()].sort((a, b) => totals[b] - totals[a]).slice(0, maxCount));
  return series.filter((_, index) => largestIndexes.has(index));
}

/** Converts a result whose first column is a time into series: one for each value column and each combination of the other
 * columns' values. It keeps the largest series. It returns null if the result has no such form, or two rows for one point.
 * @param {StatementResult} result @param {number} maxStepMs Bounds the width of a point if the statement names no bucket width. */
export function extractSeries(result, maxStepMs, maxSeriesCount = defaultMaxSeriesCount) {
  const { columns, rows, bucketMs, keyIndexes, wholeInterval } = result;
  const indexes = [...columns.keys()].slice(1);
  const valueIndexes = listValueIndexes(result);
  const labelIndexes = indexes.filter((index) => !valueIndexes.includes(index));
  if (valueIndexes.length === 0 || !rows.every((row) => isTimestamp(row[0]))) return null;

  /** @type {Map<string, {name: string, points: Map<number, number>}>} */
  const seriesByName = new Map();
  const rowTimes = rows.map((row) => Date.parse(String(row[0])));
  for (const [rowIndex, row] of rows.entries()) {
    const labels = labelIndexes.map((index) => convertToText(row[index]) || '(none)');
    for (const index of valueIndexes) {
      const name = (labels.length > 0 && valueIndexes.length === 1 ? labels : [...labels, columns[index]]).join(' · ');
      const entry = seriesByName.get(name) ?? { name, points: new Map() };
      seriesByName.set(name, entry);
      if (entry.points.has(rowTimes[rowIndex])) return null;
      if (row[index] !== null) entry.points.set(rowTimes[rowIndex], Number(row[index]));
    }
  }
  const kept = selectLargestSeries([...seriesByName.values()], maxSeriesCount);
  const omittedNames = new Set(seriesByName.keys());
  for (const { name } of kept) omittedNames.delete(name);
  // A fixed order keeps each label's color across refreshes.
  if (labelIndexes.length > 0) kept.sort((a, b) => a.name.localeCompare(b.name));
  const times = [...new Set(rowTimes)].sort((a, b) => a - b);
  const minGapMs = times.slice(1).reduce((minimum, time, index) => Math.min(minimum, time - times[index]), Infinity);
  const stepMs = bucketMs || Math.min(minGapMs, maxStepMs);
  // Without a named width, the times are buckets only if they are group keys.
  const hasBuckets = bucketMs > 0 || (keyIndexes.includes(0) && times.length > 1);
  return {
    /** @type {Series[]} */
    series: kept.map(({ name, points }, index) => ({ name, points, color: getSeriesColor(index) })),
    omittedCount: seriesByName.size - kept.length,
    omittedNames,
    stepMs,
    partialTimes: findPartialTimes(hasBuckets ? times : [], bucketMs || minGapMs, wholeInterval),
  };
}
