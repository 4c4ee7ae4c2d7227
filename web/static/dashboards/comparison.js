// Compares a panel's result with that of the same query over an earlier range.

/** @import { Series } from '../components/chart.js' */
/** @import { Value } from '../lib/json.js' */
/** @import { StatementResult } from '../search/run.js' */
import { getSeriesColor } from '../lib/format.js';
import { convertToText, spellsNumber } from '../lib/json.js';
import { extractSeries, listValueIndexes, selectLargestSeries } from '../lib/series.js';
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

/** Pairs each row of result with the earlier row that has the same labels. Times are matched after the shift. The groups that only the
 * earlier result has are appended, with NULL for their values. It returns null if the labels do not identify the rows.
 * @param {StatementResult} result @param {Comparison} comparison */
export function matchEarlierRows(result, { result: earlier, offsetMs }) {
  const { keyIndexes } = result;
  const valueIndexes = listValueIndexes({ ...result, rows: [...result.rows, ...earlier.rows] });
  /** @param {number} index */
  const isLabel = (index) => (keyIndexes.length > 0 ? keyIndexes.includes(index) : !valueIndexes.includes(index));
  /** @param {Value[]} row @param {number} shiftMs */
  const getKey = (row, shiftMs) =>
    JSON.stringify(
      row
        .filter((_, index) => isLabel(index))
        .map((cell) => (isTimestamp(cell) ? Date.parse(String(cell)) + shiftMs : [cell === null, convertToText(cell)])),
    );
  const rowsByKey = new Map(earlier.rows.map((row) => [getKey(row, offsetMs), row]));
  const keys = new Set(result.rows.map((row) => getKey(row, 0)));
  if (valueIndexes.length === 0 || rowsByKey.size < earlier.rows.length || keys.size < result.rows.length) return null;
  // The rows of a statement without groups are events, which have no counterpart in another range.
  const endedGroups = keyIndexes.length > 0 ? [...rowsByKey].flatMap(([key, row]) => (keys.has(key) ? [] : [row])) : [];
  /** @param {Value} cell */
  const shiftLabel = (cell) => (isTimestamp(cell) ? new Date(Date.parse(cell) + offsetMs).toISOString() : cell);
  return {
    valueIndexes,
    rows: [...result.rows, ...endedGroups.map((row) => row.map((cell, index) => (isLabel(index) ? shiftLabel(cell) : null)))],
    earlierRows: [...[...keys].map((key) => rowsByKey.get(key)), ...endedGroups],
  };
}

/** Returns result with a column of earlier values after each column of values. @param {StatementResult} result @param {Comparison} comparison */
export function addEarlierColumns(result, comparison) {
  const match = matchEarlierRows(result, comparison);
  if (!match) return result;
  const { valueIndexes, rows, earlierRows } = match;
  return {
    ...result,
    columns: result.columns.flatMap((name, index) =>
      valueIndexes.includes(index) ? [name, `${name}, ${comparison.label}`] : [name],
    ),
    rows: rows.map((row, rowIndex) =>
      row.flatMap((cell, index) => (valueIndexes.includes(index) ? [cell, earlierRows[rowIndex]?.[index] ?? null] : [cell])),
    ),
  };
}

/** Returns the earlier values of the drawn series and of the ended ones, which exist only earlier, at the times that they are compared
 * with. Stacked bars get one series, their sum. Lines get the largest ended series, and omittedCount counts the others.
 * @param {{series: Series[], omittedNames: Set<string>}} plot @param {Comparison} comparison @param {number} maxStepMs
 * @param {boolean} isStacked @returns {{earlierSeries: Series[], endedSeries: Series[], omittedCount: number}} */
export function listEarlierSeries({ series, omittedNames }, { result, offsetMs, label }, maxStepMs, isStacked) {
  const parts = (extractSeries(result, maxStepMs, Infinity)?.series ?? []).filter(({ name }) => !omittedNames.has(name));
  /** @param {string} name @param {string} color @param {Series[]} addends @returns {Series[]} */
  function sumShiftedPoints(name, color, addends) {
    /** @type {Series['points']} */
    const points = new Map();
    for (const [time, value] of addends.flatMap((addend) => [...addend.points]))
      points.set(time + offsetMs, (points.get(time + offsetMs) ?? 0) + value);
    return points.size > 0 ? [{ name, color, points }] : [];
  }
  if (isStacked) return { earlierSeries: sumShiftedPoints(label, 'currentColor', parts), endedSeries: [], omittedCount: 0 };
  const endedParts = parts.filter((part) => !series.some(({ name }) => name === part.name));
  const endedSeries = selectLargestSeries(endedParts).flatMap((part, index) =>
    sumShiftedPoints(`${part.name}, ${label}`, getSeriesColor(series.length + index), [part]),
  );
  const continuedSeries = series.flatMap(({ name, color }) =>
    sumShiftedPoints(
      `${name}, ${label}`,
      color,
      parts.filter((part) => part.name === name),
    ),
  );
  return {
    earlierSeries: [...continuedSeries, ...endedSeries],
    endedSeries,
    omittedCount: endedParts.length - endedSeries.length,
  };
}
