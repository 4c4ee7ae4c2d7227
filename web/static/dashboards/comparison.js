// Compares a panel's result with that of the same query over an earlier range.

/** @import { Series } from '../components/chart.js' */
/** @import { Value } from '../lib/json.js' */
/** @import { StatementResult } from '../search/run.js' */
import { convertToText, spellsNumber } from '../lib/json.js';
import { extractSeries, listValueIndexes } from '../lib/series.js';
import { isTimestamp } from '../lib/time.js';

/** The result over the range that lies offsetMs earlier. @typedef {{result: StatementResult, offsetMs: number, label: string}} Comparison */

/** Returns the options of a menu, which include selected. @param {string} selected @returns {[string, string][]} */
export function listComparisonChoices(selected) {
  return [...new Set(['off', '1d', '7d', selected])].map((offset) => [
    offset,
    offset === 'off' ? 'No comparison' : `Compare with ${describeOffset(offset)}`,
  ]);
}

/** @param {string} offset */
export function describeOffset(offset) {
  return { '1d': 'yesterday', '7d': 'last week', '1w': 'last week' }[offset] ?? `${offset} earlier`;
}

/** Returns a relative change such as "+12%", or "new" if there was no earlier value.
 * @param {Value | undefined} value @param {Value | undefined} earlier */
export function formatChange(value, earlier) {
  if (!spellsNumber(value)) return '';
  if (!spellsNumber(earlier)) return 'new';
  if (Number(earlier) === 0) return Number(value) === 0 ? '0%' : 'from 0';
  const change = (Number(value) - Number(earlier)) / Math.abs(Number(earlier));
  return change.toLocaleString('en-US', {
    style: 'percent',
    signDisplay: 'exceptZero',
    maximumFractionDigits: Math.abs(change) < 0.1 ? 1 : 0,
  });
}

/** Returns, for each row of result, the earlier row with the same labels. Times are matched after the shift. It returns null
 * if the labels do not identify the rows.
 * @param {StatementResult} result @param {Comparison} comparison */
export function matchEarlierRows(result, { result: earlier, offsetMs }) {
  const valueIndexes = listValueIndexes(result);
  /** @param {Value[]} row @param {number} shiftMs */
  const getKey = (row, shiftMs) =>
    JSON.stringify(
      row
        .filter((_, index) => !valueIndexes.includes(index))
        .map((cell) => (isTimestamp(cell) ? Date.parse(String(cell)) + shiftMs : [cell === null, convertToText(cell)])),
    );
  const rowsByKey = new Map(earlier.rows.map((row) => [getKey(row, offsetMs), row]));
  const keys = result.rows.map((row) => getKey(row, 0));
  if (valueIndexes.length === 0 || rowsByKey.size < earlier.rows.length || new Set(keys).size < keys.length) return null;
  return keys.map((key) => rowsByKey.get(key));
}

/** Returns result with a column of earlier values after each column of values. @param {StatementResult} result @param {Comparison} comparison */
export function addEarlierColumns(result, comparison) {
  const [valueIndexes, earlierRows] = [listValueIndexes(result), matchEarlierRows(result, comparison)];
  if (!earlierRows) return result;
  return {
    ...result,
    columns: result.columns.flatMap((name, index) =>
      valueIndexes.includes(index) ? [name, `${name}, ${comparison.label}`] : [name],
    ),
    rows: result.rows.map((row, rowIndex) =>
      row.flatMap((cell, index) => (valueIndexes.includes(index) ? [cell, earlierRows[rowIndex]?.[index] ?? null] : [cell])),
    ),
  };
}

/** Returns the earlier values of series, at the times that they are compared with. Stacked bars get one series, the sum of their parts.
 * @param {Series[]} series @param {Comparison} comparison @param {number} maxStepMs @param {boolean} isStacked @returns {Series[]} */
export function listEarlierSeries(series, { result, offsetMs, label }, maxStepMs, isStacked) {
  const earlierSeries = extractSeries(result, maxStepMs, Infinity)?.series ?? [];
  /** @param {Series[]} parts */
  function sumShiftedPoints(parts) {
    /** @type {Series['points']} */
    const sums = new Map();
    for (const [time, value] of parts.flatMap(({ points }) => [...points]))
      sums.set(time + offsetMs, (sums.get(time + offsetMs) ?? 0) + value);
    return sums;
  }
  const groups = isStacked
    ? [{ name: label, color: 'currentColor', names: series.map(({ name }) => name) }]
    : series.map(({ name, color }) => ({ name: `${name}, ${label}`, color, names: [name] }));
  return groups
    .map(({ name, color, names }) => ({
      name,
      color,
      points: sumShiftedPoints(earlierSeries.filter((earlier) => names.includes(earlier.name))),
    }))
    .filter(({ points }) => points.size > 0);
}
