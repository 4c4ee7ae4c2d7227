/** @import { Interval } from '../lib/time.js' */
import { ApiError, runQuery } from '../lib/api.js';
import { chooseStepMs, convertToBounds } from '../lib/time.js';
import { expandInterval } from './statement.js';

const maxBucketCount = 120;

/** Returns the value of $interval. @param {Interval} interval */
export function getBucketMs(interval) {
  return chooseStepMs(interval, maxBucketCount);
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
 * @param {string} source @param {Interval} interval @param {AbortSignal} signal @param {string} [cursor] */
export async function runStatement(source, interval, signal, cursor) {
  const { sql, getSourcePosition } = expandInterval(source, getBucketMs(interval));
  try {
    return await runQuery({ sql, cursor, ...convertToBounds(interval) }, signal);
  } catch (error) {
    throw relocateError(error, getSourcePosition);
  }
}
