/** @import { Value } from './json.js' */
/** @import { EncodedEvent, QueryResult } from './api.js' */
import { isNumeric } from './json.js';

/** fields is a Map, because a field may be named like a property of Object.
 * @typedef {{time: string, fields: Map<string, Value>}} TelemetryEvent */

/** The lowercase values of `level` for each severity. */
export const severityLevels = {
  error: ['error', 'err', 'fatal', 'critical', 'crit', 'alert', 'emerg', 'panic'],
  warn: ['warn', 'warning'],
};

/** The fields in which the value "error" marks a failed span. */
export const statusFields = ['status.code', 'status'];

/** @param {EncodedEvent} encoded @returns {TelemetryEvent} */
export function decodeEvent(encoded) {
  return { time: encoded._time, fields: new Map(Object.entries(encoded.event)) };
}

/** Returns the events of a SELECT * result, or null for any other result. @param {QueryResult} result */
export function getResultEvents({ columns, rows }) {
  const hasEventShape = rows.every(
    ([time, event]) => typeof time === 'string' && event instanceof Object && !Array.isArray(event),
  );
  if (columns.join() !== '_time,event' || !hasEventShape) return null;
  return rows.map(([_time, event]) => decodeEvent(/** @type {EncodedEvent} */ ({ _time, event })));
}

/** @param {TelemetryEvent} event @returns {'error' | 'warn' | ''} */
export function getSeverity({ fields }) {
  /** @param {string} name */
  function getLowercase(name) {
    const value = fields.get(name);
    return typeof value === 'string' ? value.toLowerCase() : '';
  }
  const level = getLowercase('level');
  if (severityLevels.error.includes(level) || statusFields.some((name) => getLowercase(name) === 'error')) return 'error';
  return severityLevels.warn.includes(level) ? 'warn' : '';
}

/** Returns 0 if span has no usable duration_ms. @param {TelemetryEvent} span */
export function getDurationMs({ fields }) {
  const duration = fields.get('duration_ms');
  return isNumeric(duration) ? Math.max(Number(duration), 0) : 0;
}
