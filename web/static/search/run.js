/** @import { QueryResult } from '../lib/api.js' */
/** @import { Interval, TimeRange } from '../lib/time.js' */
import { ApiError, runQuery } from '../lib/api.js';
import { describeColumns, hasTimeCondition } from '../lib/sql.js';
import {
  chooseStepMs,
  convertToBounds,
  convertToRange,
  formatRange,
  parseDuration,
  removeNowPrefix,
  resolveRange,
} from '../lib/time.js';
import { expandInterval } from './statement.js';

/** wholeInterval is the part of the range whose events had all become visible.
 * @typedef {QueryResult & ReturnType<typeof describeColumns> & {wholeInterval: Interval}} StatementResult */

const maxBucketCount = 120;

/** Returns the value of $interval. @param {Interval} interval */
export function getBucketMs(interval) {
  return chooseStepMs(interval, maxBucketCount);
}

/** Returns the interval of a dashboard's refresh. A start that moves with the clock is rounded down to a bucket, so that the first bucket
 * is whole, and the server can answer it from stored aggregates. @param {TimeRange} range */
export function resolveAlignedRange(range, nowMs = Date.now()) {
  const interval = resolveRange(range, nowMs);
  if (!parseDuration(removeNowPrefix(range.from))) return interval;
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

/** Runs SQL that may use $interval over a time range.
 * @param {string} source @param {Interval} interval @param {AbortSignal} signal @returns {Promise<StatementResult>} */
export async function runStatement(source, interval, signal) {
  const { sql, getSourcePosition } = expandInterval(source, getBucketMs(interval));
  const sentAtMs = Date.now();
  try {
    const result = await runQuery({ sql, ...convertToBounds(interval) }, signal);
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
