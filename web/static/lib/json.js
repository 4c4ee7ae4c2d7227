// JSON in which an integer outside the range of a double is a bigint.

/** @typedef {string | number | bigint | boolean | null | unknown[] | {[name: string]: unknown}} Value */

const tokenPattern = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
// The marker is random, so that no string in an event can imitate it.
const integerMarker = `integer:${crypto.getRandomValues(new Uint32Array(4)).join('-')}:`;
const markedIntegerPattern = new RegExp(`"${integerMarker}(-?\\d+)"`, 'g');

/** @param {string} text @returns {any} */
export function parseJson(text) {
  if (!/[:,[\s-]\d{16}/.test(text)) return JSON.parse(text);
  const marked = text.replace(tokenPattern, (token) =>
    /^-?\d{16,}$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${integerMarker}${token}"` : token,
  );
  return JSON.parse(marked, (_, value) =>
    typeof value === 'string' && value.startsWith(integerMarker) ? BigInt(value.slice(integerMarker.length)) : value,
  );
}

/** @param {unknown} value @param {number} [indent] */
export function stringifyJson(value, indent) {
  const marked = JSON.stringify(value, (_, item) => (typeof item === 'bigint' ? integerMarker + item : item), indent);
  return marked.replace(markedIntegerPattern, '$1');
}

/** Returns a string as it is, null as the empty string, and anything else as JSON. @param {Value | undefined} value */
export function convertToText(value) {
  if (value === null || value === undefined) return '';
  return typeof value === 'object' ? stringifyJson(value) : String(value);
}

/** @param {unknown} value @returns {value is number | bigint} */
export function isNumeric(value) {
  return typeof value === 'number' || typeof value === 'bigint';
}

/** Also accepts text that spells a number, which min and max return as it was sent. @param {unknown} value */
export function spellsNumber(value) {
  return isNumeric(value) || (typeof value === 'string' && /^ *[+-]?(\d+(\.\d*)?|\.\d+)(e[+-]?\d\d?)? *$/i.test(value));
}
