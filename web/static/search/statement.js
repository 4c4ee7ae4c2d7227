// Text operations on the query box's contents, which are either search syntax or SQL.

/** @import { Select } from '../lib/sql.js' */
/** @import { Value } from '../lib/json.js' */
import { convertToText } from '../lib/json.js';
import { isFilteredByQualify, listFilterTargets, listSelects } from '../lib/sql.js';
import { formatTableName, tables } from '../lib/tables.js';

const phrasePattern = /"(?:[^"\\]|\\.)*"/gs;
const lineFields = ['message', 'msg', 'log', 'body'];
const convertedSearchLimit = 1000;
const intervalTokenPattern = /'[^']*'?|"[^"]*"?|--[^\n]*|\$interval\b/g;
const reservedNamePattern =
  /(^|\.)(select|from|where|group|order|by|having|limit|offset|and|or|not|in|is|as|case|when|then|else|end|null|true|false|like|ilike|between|distinct|interval|cast|filter|asc|desc|all|on|join|union|timestamp|date|cross|except|full|inner|intersect|isnull|notnull|qualify|using|window|with|current_date|current_timestamp)($|\.)/i;

/** Tells SQL, also with a mistake in it, from a search that starts with a word such as "select" or "with". @param {string} text */
export function isSql(text) {
  const statement = text.replace(/^(\s|\(|--[^\n]*\n|\/\*.*?\*\/)*(explain\s+(?=select|with))?/is, '');
  return [
    /^(SELECT|WITH|EXPLAIN|DESCRIBE)\s/,
    /^select(\s*\*|\s+\w+\(|\s.*\b(from|form|logs|spans|events|where|limit|(group|order)\s+by)\b)/is,
    /^with\s.*(\bas\s*\(|\(\s*select\b)/is,
    new RegExp(`^describe\\s+"?(${tables.join('|')})\\b`, 'i'),
  ].some((pattern) => pattern.test(statement));
}

/** Reports whether a text that runs as a search may have been meant as SQL. @param {string} search */
export function resemblesSql(search) {
  return /^\s*(select\s|show\s+tables\b)|\bfrom\s+(logs|spans|events)\b/i.test(search.replace(phrasePattern, '_'));
}

/** Returns the selects that read a table instead of a subquery. @param {Select[]} selects */
function listScans(selects) {
  return selects
    .map((select) => ({ ...select, table: select.from[0]?.text.replaceAll('"', '') }))
    .filter(({ table }) => tables.includes(table));
}

/** Returns the first table that sql reads. @param {string} sql @returns {string | undefined} */
export function getSqlTable(sql) {
  return listScans(listSelects(sql))[0]?.table;
}

/** @param {string} text @param {string} quote */
export function quoteSql(text, quote = "'") {
  return quote + text.replaceAll(quote, quote + quote) + quote;
}

/** @param {string} name */
export function formatSqlName(name) {
  return /^[a-z_]\w*(\.[a-z_]\w*)*$/i.test(name) && !reservedNamePattern.test(name) ? name : quoteSql(name, '"');
}

/** Returns a field name or a value as one literal word of the search syntax. @param {string} text */
export function formatSearchWord(text) {
  const isPlain = /^[\p{L}\p{N}_/@][\p{L}\p{N}_./@+-]*$/u.test(text) && !['AND', 'OR', 'NOT'].includes(text);
  return isPlain ? text : `"${text.replace(/["\\]/g, '\\$&')}"`;
}

/** Returns the expression for an event's line. */
function formatLine(qualifier = '') {
  return `coalesce(${lineFields.map((name) => qualifier + name).join(', ')})`;
}

/** Restricts the result's rows. allowsSearch is true where the predicate applies to the events of one table.
 * @param {string} sql @param {(qualifier: string, allowsSearch: boolean) => string} formatPredicate */
function addSqlPredicate(sql, formatPredicate) {
  const insertions = listFilterTargets(sql).flatMap((target) => {
    if ('query' in target) {
      return [
        { index: target.query[0].start, text: 'SELECT * FROM (' },
        { index: target.query[target.query.length - 1].end, text: `) WHERE ${formatPredicate('', false)}` },
      ];
    }
    const { from, where, qualify } = target.select;
    const clause = isFilteredByQualify(target.select) ? qualify : where;
    const readsOneTable =
      tables.includes(from[0].text.replaceAll('"', '')) && !from.some(({ text }) => text === ',' || text === 'join');
    const predicate = formatPredicate(target.qualifier, readsOneTable && clause === where);
    if (clause.length === 0) return [{ index: from[from.length - 1].end, text: ` WHERE ${predicate}` }];
    const [open, close] = clause.some(({ text }) => text === 'or') ? '()' : ['', ''];
    return [
      { index: clause[0].start, text: open },
      { index: clause[clause.length - 1].end, text: `${close} AND ${predicate}` },
    ];
  });
  return insertions
    .sort((a, b) => b.index - a.index)
    .reduce((edited, { index, text }) => edited.slice(0, index) + text + edited.slice(index), sql);
}

/** Returns whether a field of some events hides the field of the same name inside their lines from a search term.
 * @param {string} name @param {Set<string>} eventFieldNames */
export function isLineFieldShadowed(name, eventFieldNames) {
  return name === '_time' || eventFieldNames.has(name);
}

/** Returns text restricted to the events in which a field has value, or to the others. isInLine marks a field inside a
 * line of JSON or logfmt, and isShadowed one for which isLineFieldShadowed is true. No search term reads such a field, so
 * a search then becomes SQL over table.
 * @param {string} text @param {string} name @param {Value} value @param {boolean} isNegated @returns {string} */
export function addFilter(text, name, value, isNegated, isInLine = false, isShadowed = false, table = tables[0]) {
  if (isShadowed && !isSql(text)) {
    return addFilter(buildEventsSql(table, text, convertedSearchLimit), name, value, isNegated, isInLine, isShadowed);
  }
  // A search term reads a line only if the event lacks the field, and every event has a time and the field of its line.
  const isOwnFieldName = name === '_time' || lineFields.includes(name);
  const valueText = convertToText(value);
  // Without "=", the field is searched for words.
  const term = `${isNegated ? '-' : ''}${formatSearchWord(name)}:=${formatSearchWord(valueText)}`;
  if (isSql(text)) {
    return addSqlPredicate(text, (qualifier, allowsSearch) => {
      // Unlike formatLine, a search causes no warning for each of lineFields that the events lack.
      if (isInLine && allowsSearch && !isShadowed && !isOwnFieldName) return `search(${quoteSql(term)})`;
      const subject = isInLine ? `line_field(${formatLine(qualifier)}, ${quoteSql(name)})` : qualifier + formatSqlName(name);
      const comparison = `${subject} = ${typeof value === 'string' ? quoteSql(value) : valueText}`;
      return isNegated ? `(${comparison}) IS NOT TRUE` : comparison;
    });
  }
  return appendTerm(text, term);
}

/** Returns search restricted to the events from start on, and those at earlierTimes.
 * @param {string} search @param {string} start @param {string[]} earlierTimes */
export function addTimeFilter(search, start, earlierTimes) {
  const terms = [`_time:>=${start}`, ...new Set(earlierTimes.map((time) => `_time:=${time}`))];
  return appendTerm(search, `(${terms.join(' OR ')})`);
}

/** Returns the search for the events that match both text and term. @param {string} text @param {string} term */
function appendTerm(text, term) {
  if (` ${text} `.includes(` ${term} `) && !/\bor\b|\|\||\bnot\b|\(/i.test(text.replace(phrasePattern, '_'))) return text;
  let topLevel = text.replace(phrasePattern, '_');
  while (/\([^()]*\)/.test(topLevel)) topLevel = topLevel.replace(/\([^()]*\)/g, ' ');
  // The words of a pasted pattern are no operators.
  if (/<[*#?]>/.test(text.replace(phrasePattern, '_'))) return `${text.trim()} ${term}`;
  // A final "not" or "and" would become an operator of the term.
  const hasFinalKeyword = /\b(not|and)\s*$/i.test(text);
  return `${/\bor\b|\|\|/i.test(topLevel) || hasFinalKeyword ? `(${text.trim()})` : text.trim()} ${term}`.trimStart();
}

/** Returns the search for the logs that GET /v1/traces/ID returns. @param {string} traceId */
export function buildTraceLogsSearch(traceId) {
  return `trace_id:${formatSearchWord(traceId)}`;
}

/** @param {string} table @param {string} search */
export function formatSource(table, search) {
  return `FROM ${formatTableName(table)}${search.trim() && ` WHERE search(${quoteSql(search)})`}`;
}

/** @param {string} table @param {string} search @param {number} limit */
export function buildEventsSql(table, search, limit) {
  return `SELECT * ${formatSource(table, search)} ORDER BY _time DESC LIMIT ${limit}`;
}

/** @param {string} table @param {string} search */
export function buildExtentSql(table, search) {
  return `SELECT min(_time), max(_time) ${formatSource(table, search)}`;
}

/** @param {string} table @param {string} search */
export function buildCountSql(table, search) {
  return `SELECT time_bucket($interval, _time) AS time, count(*) AS events ${formatSource(table, search)} GROUP BY 1 ORDER BY 1`;
}

/** The name of the column level makes the server annotate each row with its severity. @param {string} table @param {string} search */
export function buildHistogramSql(table, search) {
  return `SELECT time_bucket($interval, _time), event_level() AS level, count(*) ${formatSource(table, search)} GROUP BY 1, 2`;
}

/** Replaces $interval outside of strings and comments. getSourcePosition maps a position in sql back to source.
 * @param {string} source @param {number} stepMs */
export function expandInterval(source, stepMs) {
  const literal = `INTERVAL '${stepMs} milliseconds'`;
  return {
    sql: source.replace(intervalTokenPattern, (token) => (token === '$interval' ? literal : token)),
    /** @param {number} position */
    getSourcePosition(position) {
      let sourcePosition = position;
      for (const { 0: token, index } of source.matchAll(intervalTokenPattern)) {
        const tokenPosition = [...source.slice(0, index)].length + 1;
        if (token === '$interval' && tokenPosition < sourcePosition) {
          sourcePosition = Math.max(tokenPosition, sourcePosition - literal.length + token.length);
        }
      }
      return sourcePosition;
    },
  };
}

/** Replaces each parameter outside of strings and comments by the literal of its value.
 * @param {string} source @param {Record<string, string | null>} parameters */
export function inlineParameters(source, parameters) {
  return source.replace(/'[^']*'?|"[^"]*"?|--[^\n]*|\/\*.*?\*\/|(?<![\w$])\$(\w+)/gs, (token, name = '') => {
    if (!Object.hasOwn(parameters, name)) return token;
    return parameters[name] === null ? 'NULL' : quoteSql(parameters[name]);
  });
}

/** Maps a position in a statement from buildEventsSql to a position in its search text. The server counts the decoded
 * characters of the string literal. @param {string} sql @param {number} position */
export function getSearchPosition(sql, position) {
  return Math.max(position - sql.indexOf("'") - 1, 0);
}

/** Returns a pattern with one capture group that matches the words and phrases that search looks for. @param {string} search */
export function buildHighlightPattern(search) {
  // The groups are the negation, the field, the phrase and the word. A list in parentheses after a prefix counts as one word.
  const terms = search.matchAll(/(-|NOT\s+)?(?:([^\s():"]+):)?(?:"((?:[^"\\]|\\.)*)"|((?<=[:-]|NOT\s+)\([^)]*\)|[^\s()]+))/g);
  const words = [...terms]
    .filter(([, negation, field, , word]) => !negation && (!field || field === 'message') && !['AND', 'OR'].includes(word))
    .flatMap(([, , , phrase, word]) => phrase?.replace(/\\(["\\])/g, '$1') ?? word.split('*'))
    .filter(Boolean);
  return words.length > 0 ? new RegExp(`(${words.map((word) => word.replace(/[^\w\s]/g, '\\$&')).join('|')})`, 'i') : undefined;
}

/** Counts the most frequent values of expression, which reads `line`, in the newest lineCount messages that match search.
 * @param {string} table @param {string} search @param {number} lineCount @param {string} expression @param {number} limit */
export function buildLineCountsSql(table, search, lineCount, expression, limit) {
  const lines = `SELECT ${formatLine()} AS line ${formatSource(table, search)} LIMIT ${lineCount}`;
  return `SELECT item, count(*) FROM (SELECT ${expression} AS item FROM (${lines})) WHERE item IS NOT NULL GROUP BY 1 ORDER BY 2 DESC LIMIT ${limit}`;
}
