// Converts between searches and the statements of rules.

/** @import { Token } from '../lib/sql.js' */
import { listSelects } from '../lib/sql.js';
import { addFilter, formatSource, getSqlTable } from '../search/statement.js';

/** Returns a statement that has a row while any event matches search. @param {string} table @param {string} search */
export function buildRuleSql(table, search) {
  return `SELECT count(*) AS events ${formatSource(table, search)} HAVING events > 0`;
}

/** Returns the search page's parameters for the events behind a row of sql with these labels, or undefined unless sql reads one table
 * directly. A label that is computed selects nothing. @param {string} sql @param {Record<string, string>} labels */
export function buildEventSearch(sql, labels) {
  const [select, ...others] = listSelects(sql);
  const table = getSqlTable(sql);
  if (!table || others.length > 0 || select.from.length !== 1) return undefined;
  /** @param {Token[]} tokens */
  const getText = (tokens) => (tokens.length > 0 ? sql.slice(tokens[0].start, tokens[tokens.length - 1].end) : '');
  /** @param {Token} token */
  const getName = (token) => getText([token]).replace(/^"(.*)"$/s, (_, name) => name.replaceAll('""', '"'));
  const where = getText(select.where);
  const search = where && /^search\(\s*'((?:[^']|'')*)'\s*\)$/is.exec(where)?.[1].replaceAll("''", "'");
  let query = search ?? `SELECT * FROM ${getText(select.from)} WHERE ${where} ORDER BY _time DESC LIMIT 1000`;
  for (const item of select.items) {
    const isField =
      /^["\p{L}_]/u.test(item[0]?.text ?? '') && (item.length === 1 || (item.length === 3 && item[1].text === 'as'));
    const name = isField && getName(item[item.length - 1]);
    if (!name || !Object.hasOwn(labels, name)) continue;
    const text = labels[name];
    const value = text === String(Number(text)) ? Number(text) : text === 'true' || (text !== 'false' && text);
    query = addFilter(query, getName(item[0]), value, false);
  }
  return { q: query, table };
}
