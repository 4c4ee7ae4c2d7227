/** @import { Field, FieldValue } from '../lib/api.js' */
import { formatCount } from '../lib/format.js';
import { convertToText } from '../lib/json.js';
import { formatSearchWord, formatSqlName, isSql } from './statement.js';
import { tables } from '../lib/tables.js';

/** @typedef {{label: string, detail: string, insertion: string}} Suggestion */
/** @typedef {{listFields: () => Promise<Field[]>, listValues: (name: string) => Promise<FieldValue[]>}} CompletionSource */

const maxSuggestionCount = 10;
const sqlKeywords = 'FROM,WHERE,GROUP BY,HAVING,ORDER BY,LIMIT,DISTINCT,BETWEEN,ILIKE,IS NULL,INTERVAL,FILTER,DESC'.split(',');
const sqlFunctions =
  'count sum avg min max round approx_quantile approx_count_distinct time_bucket has_token regexp_matches search'.split(' ');

/** Keeps the suggestions that contain prefix, with those that start with it first. @param {Suggestion[]} suggestions @param {string} prefix */
function rankSuggestions(suggestions, prefix) {
  /** @param {Suggestion} suggestion */
  const getMatchIndex = ({ label }) => label.toLowerCase().indexOf(prefix.toLowerCase());
  return suggestions
    .filter((suggestion) => getMatchIndex(suggestion) >= 0)
    .sort((a, b) => Math.sign(getMatchIndex(a)) - Math.sign(getMatchIndex(b)))
    .slice(0, maxSuggestionCount);
}

/** Returns suggestions that replace the prefixLength characters before the cursor.
 * @param {string} text @param {number} cursorIndex @param {CompletionSource} source */
export async function getSuggestions(text, cursorIndex, source) {
  const before = text.slice(0, cursorIndex);
  const isSqlText = isSql(text);
  const isInsideQuotes = isSqlText
    ? /['"]/.test(before.replace(/'[^']*'|"[^"]*"/g, ''))
    : before.replace(/"(?:[^"\\]|\\.)*"/g, '').includes('"');
  const [, fieldName, prefix = ''] =
    (isSqlText ? /()([\w.]*)$/.exec(before) : /(?:^|[\s(])-?(?:([^\s():"]+):)?([^\s():"]*)$/.exec(before)) ?? [];
  /** @type {Suggestion[]} */
  let candidates;
  if (isInsideQuotes || (!fieldName && !prefix)) {
    candidates = [];
  } else if (fieldName) {
    candidates = (await source.listValues(fieldName))
      .filter(({ value }) => typeof value !== 'object')
      .map(({ value, count }) => ({
        label: convertToText(value),
        detail: formatCount(count),
        insertion: `${formatSearchWord(convertToText(value))} `,
      }));
  } else if (isSqlText && /\bfrom\s+\w*$/i.test(before)) {
    candidates = tables.map((label) => ({ label, detail: 'table', insertion: `${formatSqlName(label)} ` }));
  } else {
    candidates = (await source.listFields()).map(({ name, kind }) => ({
      label: name,
      detail: kind,
      insertion: isSqlText ? formatSqlName(name) : `${formatSearchWord(name)}:`,
    }));
    if (isSqlText) {
      candidates.push(
        { label: '_time', detail: 'time', insertion: '_time' },
        ...sqlFunctions.map((label) => ({ label, detail: 'function', insertion: `${label}(` })),
        ...sqlKeywords.map((label) => ({ label, detail: 'keyword', insertion: `${label} ` })),
      );
    }
  }
  return { suggestions: rankSuggestions(candidates, prefix), prefixLength: prefix.length };
}
