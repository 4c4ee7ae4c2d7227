/** @import { Value } from './json.js' */
/** @import { Annotation, EncodedEvent, PartialResult } from './api.js' */
import { spellsNumber } from './json.js';

/** fields is a Map, because a field may be named like a property of Object. The server derives annotation from it.
 * @typedef {{time: string, fields: Map<string, Value>, annotation: Annotation}} TelemetryEvent */

/** @param {EncodedEvent} encoded @returns {TelemetryEvent} */
export function decodeEvent({ _time, event, annotation = {} }) {
  return { time: _time, fields: new Map(Object.entries(event)), annotation };
}

/** Returns the events of a SELECT * result, or null for any other result. @param {PartialResult} result */
export function getResultEvents({ columns, rows, annotations }) {
  const hasEventShape = rows.every(
    ([time, event]) => typeof time === 'string' && event instanceof Object && !Array.isArray(event),
  );
  if (columns.join() !== '_time,event' || !hasEventShape) return null;
  return rows.map(([_time, event], index) =>
    decodeEvent(/** @type {EncodedEvent} */ ({ _time, event, annotation: annotations?.[index] })),
  );
}

/** @param {TelemetryEvent} event */
export function getSeverity({ annotation }) {
  return annotation.severity ?? '';
}

/** Unlike getSeverity, it also counts the status of a span that has a level. @param {TelemetryEvent} span */
export function getSpanSeverity(span) {
  return span.annotation.failed ? 'error' : getSeverity(span);
}

/** Returns 0 if span has no usable duration_ms. @param {TelemetryEvent} span */
export function getDurationMs({ fields }) {
  const duration = fields.get('duration_ms');
  return spellsNumber(duration) ? Math.max(Number(duration), 0) : 0;
}
