/** @import { PartialResult, QueryResult, QueryUpdate } from '../lib/api.js' */
/** @import { Interval, TimeRange } from '../lib/time.js' */
import { ApiError, runQuery } from '../lib/api.js';
import { describeColumns, hasTimeCondition } from '../lib/sql.js';
import { chooseStepMs, convertToBounds, convertToRange, formatRange, getRelativeStart, resolveRange } from '../lib/time.js';
import { expandInterval } from './statement.js';

/** wholeInterval is the part of the range whose events had all become visible.
 * @typedef {PartialResult & ReturnType<typeof describeColumns> & {wholeInterval: Interval}} StatementResult */
/** Gets each update, and the partial result if that has changed.
 * @typedef {(update: QueryUpdate, partial?: StatementResult) => void} UpdateHandler */

/** The value of each $name of a statement. @typedef {Record<string, string | null>} Parameters */

const maxBucketCount = 120;

/** Returns the value of $interval. @param {Interval} interval */
export function getBucketMs(interval) {
  return chooseStepMs(interval, maxBucketCount);
}

/** Returns the interval of a dashboard's refresh. A start that moves with the clock is rounded down to a bucket, so that the first bucket
 * is whole, and the server can answer it from stored aggregates. @param {TimeRange} range */
export function resolveAlignedRange(range, nowMs = Date.now()) {
  const interval = resolveRange(range, nowMs);
  if (!getRelativeStart(range)) return interval;
  const bucketMs = getBucketMs(interval);
  return { ...interval, startMs: Math.floor(interval.startMs / bucketMs) * bucketMs };
}

/** Makes the position of an error refer to the text that the user wrote, instead of the generated statement.
 * @param {unknown} error @param {(position: number) => number} mapPosition */
export function relocateError(error, mapPosition) {
  if (error instanceof ApiError && error.position > 0) {
    error.position = mapPosition(error.position);
    error.message = error.message.replace(/, at position \d+ \(.*\)$/, '');
  }
  return error;
}

/** @param {PartialResult} result @param {Interval} interval @returns {Interval} */
function getCoveredInterval({ covered }, { startMs, endMs }) {
  if (!covered) return { startMs: Infinity, endMs };
  return { startMs: covered.start ? Date.parse(covered.start) : startMs, endMs: covered.end ? Date.parse(covered.end) : endMs };
}

/** Runs SQL that may use $interval over a time range.
 * @param {string} source @param {Interval} interval @param {AbortSignal} signal @param {UpdateHandler} [onUpdate]
 * @param {Parameters} [parameters] @returns {Promise<QueryResult & StatementResult>} */
export async function runStatement(source, interval, signal, onUpdate, parameters = {}) {
  const { sql, getSourcePosition } = expandInterval(source, getBucketMs(interval));
  const sentAtMs = Date.now();
  /** @type {PartialResult | undefined} */
  let previous;
  /** @param {QueryUpdate} update */
  function forwardUpdate(update) {
    const partial = update.result === previous ? undefined : (previous = update.result);
    onUpdate?.(
      update,
      partial && { ...partial, wholeInterval: getCoveredInterval(partial, interval), ...describeColumns(sql, partial.columns) },
    );
  }
  try {
    const params = Object.keys(parameters).length > 0 ? parameters : undefined;
    const result = await runQuery({ sql, params, ...convertToBounds(interval) }, signal, onUpdate && forwardUpdate);
    const warnings = result.warnings ?? [];
    if (hasTimeCondition(sql)) {
      const range = formatRange(convertToRange(interval));
      warnings.push(`The time picker limits this result to ${range}, in addition to the statement's condition on _time.`);
    }
    const wholeInterval = { ...interval, endMs: Math.min(interval.endMs, sentAtMs - (result.stats.lag_seconds ?? 0) * 1000) };
    return { ...result, warnings, wholeInterval, ...describeColumns(sql, result.columns) };
  } catch (error) {
    throw relocateError(error, getSourcePosition);
  }
}
