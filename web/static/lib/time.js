// Time ranges and their text forms. A number is Unix milliseconds unless its name says otherwise.

/** `from` is a duration before now, such as "15m", or a timestamp. `to` is the same, or empty for now.
 * @typedef {{from: string, to: string}} TimeRange */
/** @typedef {{startMs: number, endMs: number}} Interval */

/** @type {Record<string, number>} */
const unitMs = { s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000, w: 604_800_000 };
const stepsMs = [1, 10, 100, 250].concat(
  '1s 2s 5s 10s 15s 30s 1m 2m 5m 10m 15m 30m 1h 2h 3h 6h 12h 1d 2d 7d 30d 90d 365d 3650d'.split(' ').map(parseDuration),
);
// The range of a signed 64-bit count of nanoseconds, rounded inwards.
const maxTimeMs = 9.2e12;

let isUtc = true;

/** Selects UTC or the browser's zone for all displayed and typed times. @param {boolean} value */
export function setUtc(value) {
  isUtc = value;
}

/** Returns NaN unless text is a duration such as "90m" or "1h30m". @param {string} text */
export function parseDuration(text) {
  if (!/^(\d+[smhdw])+$/.test(text)) return NaN;
  return [...text.matchAll(/(\d+)(\w)/g)].reduce((sum, [, count, unit]) => sum + Number(count) * unitMs[unit], 0);
}

/** Returns 15m for now-15m, as Grafana and Kibana write it. @param {string} text */
export function removeNowPrefix(text) {
  return text.replace(/^now\s*-\s*/, '');
}

/** Returns the duration by which range starts before now, or the empty string if it starts at a timestamp. @param {TimeRange} range */
export function getRelativeStart({ from }) {
  return parseDuration(removeNowPrefix(from)) > 0 ? removeNowPrefix(from) : '';
}

/** Returns the length of a range that moves with the clock and ends now, or else the empty string. @param {TimeRange} range */
export function getTrailingDuration(range) {
  return !range.to || range.to === 'now' ? getRelativeStart(range) : '';
}

/** Parses a duration before now, a time of today or a timestamp, which is in the display zone if it names none.
 * @param {string} text @param {number} nowMs */
function parseBound(text, nowMs) {
  if (text === '' || text === 'now') return nowMs;
  if (/^\d?\d:\d\d(:\d\d)?$/.test(text)) {
    return parseBound(`${formatTime(nowMs).slice(0, 10)} ${text.replace(/^\d:/, '0$&')}`, nowMs);
  }
  const match = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d[\d:.]*))? ?(Z|[+-]\d\d:\d\d)?$/.exec(text);
  if (!match) return nowMs - parseDuration(removeNowPrefix(text));
  // Date.parse moves a day past the end of its month into the next month.
  if (new Date(match[1]).getUTCDate() !== Number(match[1].slice(8))) return NaN;
  return Date.parse(`${match[1]}T${match[2] ?? '00:00'}${match[3] ?? (isUtc ? 'Z' : '')}`);
}

/** Throws an Error if a bound is invalid. @param {TimeRange} range @returns {Interval} */
export function resolveRange({ from, to }, nowMs = Date.now()) {
  const [startMs, endMs] = [from, to].map((text) => {
    const timeMs = parseBound(text, nowMs);
    if (Math.abs(timeMs) <= maxTimeMs) return timeMs;
    throw new Error(`time "${text}" is invalid: expected a duration such as 15m, or a timestamp such as 2027-01-08 04:00:00`);
  });
  if (startMs >= endMs) throw new Error(`start "${from}" is not before end "${to || 'now'}"`);
  return { startMs, endMs };
}

/** @param {Interval} interval */
export function convertToBounds({ startMs, endMs }) {
  return { start: new Date(startMs).toISOString(), end: new Date(endMs).toISOString() };
}

/** @param {Interval} interval @returns {TimeRange} */
export function convertToRange(interval) {
  const { start, end } = convertToBounds(interval);
  return { from: start, to: end };
}

/** Returns the smallest round duration that divides interval into at most maxCount whole steps.
 * @param {Interval} interval @param {number} maxCount */
export function chooseStepMs({ startMs, endMs }, maxCount) {
  return stepsMs.find((stepMs) => Math.floor((endMs - startMs) / stepMs) <= maxCount) ?? stepsMs[stepsMs.length - 1];
}

/** Returns what to add to timeMs to get the wall-clock time of the display zone. @param {number} timeMs */
export function getZoneOffsetMs(timeMs) {
  return isUtc ? 0 : -new Date(timeMs).getTimezoneOffset() * 60_000;
}

/** Returns "2027-01-08 04:00:00.000" in the display zone. @param {number} timeMs */
export function formatTime(timeMs) {
  return new Date(timeMs + getZoneOffsetMs(timeMs)).toISOString().slice(0, 23).replace('T', ' ');
}

/** Returns a timestamp in the display zone without a zero fraction, and a duration as it is. @param {string} bound */
export function formatBound(bound) {
  const timeMs = /^\d{4}-/.test(bound) ? parseBound(bound, 0) : NaN;
  return Number.isNaN(timeMs) ? bound : formatTime(timeMs).replace('.000', '');
}

/** @param {TimeRange} range */
export function formatRange({ from, to }) {
  if (to === '' && parseDuration(removeNowPrefix(from))) return `Last ${removeNowPrefix(from)}`;
  const [start, end] = [formatBound(from), formatBound(to || 'now')];
  return `${start} → ${start.length > 10 && start.slice(0, 10) === end.slice(0, 10) ? end.slice(11) : end}`;
}

/** Reports whether value has the form of a timestamp in a query result. @param {unknown} value @returns {value is string} */
export function isTimestamp(value) {
  return typeof value === 'string' && /^\d{4}-\d\d-\d\dT[\d:.]+Z$/.test(value) && !Number.isNaN(Date.parse(value));
}

/** Returns the Unix nanoseconds of an RFC 3339 timestamp in UTC. @param {string} timestamp */
export function parseNanoseconds(timestamp) {
  const [seconds, fraction = ''] = timestamp.slice(0, -1).split('.');
  return BigInt(Date.parse(`${seconds}Z`)) * 1_000_000n + BigInt(fraction.padEnd(9, '0'));
}

/** Is the inverse of parseNanoseconds. @param {bigint} unixNs */
export function formatNanoseconds(unixNs) {
  const fractionNs = ((unixNs % 1_000_000_000n) + 1_000_000_000n) % 1_000_000_000n;
  const seconds = new Date(Number((unixNs - fractionNs) / 1_000_000n)).toISOString().slice(0, 19);
  return `${seconds}.${String(fractionNs).padStart(9, '0')}Z`;
}
