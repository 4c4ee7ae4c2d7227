/** @import { Value } from './json.js' */
import { convertToText } from './json.js';

// Spreadsheets skip leading white space and control characters, and some accept the full-width signs.
const formulaPattern = /^[\t\r\n]|^[\s\p{Cc}]*[=+\-@＝＋－＠]/u;

/** Quotes all text, and puts an apostrophe before text that a spreadsheet would evaluate. @param {Value | undefined} value */
function formatCell(value) {
  const text = convertToText(value);
  if (value === null || (typeof value !== 'string' && typeof value !== 'object')) return text;
  return `"${formulaPattern.test(text) ? "'" : ''}${text.replaceAll('"', '""')}"`;
}

/** Returns one RFC 4180 line. @param {(Value | undefined)[]} values */
export function formatCsvLine(values) {
  return `${values.map(formatCell).join(',')}\r\n`;
}
