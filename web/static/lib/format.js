/** @import { Value } from './json.js' */
import { convertToText } from './json.js';

// Further digits of a double are mostly rounding error.
const maxDigitCount = 12;
const countFormat = new Intl.NumberFormat('en-US');
const compactFormat = new Intl.NumberFormat('en-US', { notation: 'compact', maximumSignificantDigits: maxDigitCount });
// Control characters other than tab and line feed, and the characters that reorder the text around them.
const invisiblePattern = /(?![\t\n])[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu;

/** @param {number | bigint} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/** Returns "1 event" or "2 events". @param {number} count @param {string} noun */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
}

/** Rounds to three digits, or to more where that would reach the next power of ten: 99.958% is not 100%. @param {number} value */
function roundForDisplay(value) {
  /** @param {number} digitCount */
  const getExponent = (digitCount) => value.toExponential(digitCount - 1).split('e')[1];
  let digitCount = 3;
  while (getExponent(digitCount) !== getExponent(maxDigitCount)) digitCount++;
  return Number(value.toPrecision(digitCount));
}

/** Keeps the integer part of value, and at least six digits in all. @param {number} value */
export function formatFraction(value) {
  return String(Math.abs(value) >= 1000 ? Number(value.toFixed(3)) : Number(value.toPrecision(6)));
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(Math.abs(byteCount), 1)) / 10), 5);
  return `${roundForDisplay(byteCount / 1024 ** exponent)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][exponent]}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  /** @type {[number, string][]} */
  const units = [
    [86_400_000, 'd'],
    [3_600_000, 'h'],
    [60_000, 'min'],
    [1000, 's'],
    [1, 'ms'],
  ];
  const [sizeMs, name] = units.find(([unitMs]) => Math.abs(durationMs) >= unitMs) ?? [0.001, 'µs'];
  return durationMs === 0 ? '0' : `${roundForDisplay(durationMs / sizeMs)} ${name}`;
}

/** Rounds value. The units "ms" and "bytes" are scaled, and others are appended.
 * @param {number} value @param {string} [unit] */
export function formatMeasurement(value, unit = '') {
  if (unit === 'ms') return formatDuration(value);
  if (unit === 'bytes') return formatBytes(value);
  return compactFormat.format(roundForDisplay(value)) + (/^\p{L}/u.test(unit) ? ' ' : '') + unit;
}

/** Returns value as text for display, with invisible characters escaped and at most maxLength characters kept.
 * @param {Value | undefined} value */
export function formatValue(value, maxLength = 500) {
  const text = convertToText(value);
  const visible = text
    .slice(0, maxLength)
    .replace(invisiblePattern, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, '0')}`);
  return text.length > maxLength ? `${visible}…` : visible;
}

/** Returns the CSS color of a chart series or a service. @param {number} index */
export function getSeriesColor(index) {
  return `var(--series-${index % 8})`;
}
