// The fields of messages that are themselves JSON or logfmt. Parsing every line of a range would make each search slow, so
// these are counted in a sample.

/** @import { EventFilter, Field, FieldValue } from '../lib/api.js' */
import { runQuery } from '../lib/api.js';
import { buildLineCountsSql, quoteSql } from './statement.js';

export const sampledLineCount = 1000;
export const lineFieldKind = 'line';

/** @param {EventFilter} filter @param {string} expression @param {number} limit @param {AbortSignal} signal @returns {Promise<FieldValue[]>} */
async function countInLines({ table, search = '', ...bounds }, expression, limit, signal) {
  const { rows } = await runQuery(
    { sql: buildLineCountsSql(table, search, sampledLineCount, expression, limit), ...bounds },
    signal,
  );
  return rows.map(([value, count]) => ({ value, count: Number(count) }));
}

/** @param {EventFilter} filter @param {number} limit @param {AbortSignal} signal @returns {Promise<Field[]>} */
export async function listLineFields(filter, limit, signal) {
  const counts = await countInLines(filter, 'unnest(line_field_names(line))', limit, signal);
  return counts.map(({ value, count }) => ({ name: String(value), kind: lineFieldKind, count }));
}

/** @param {EventFilter} filter @param {string} name @param {number} limit @param {AbortSignal} signal */
export function listTopLineValues(filter, name, limit, signal) {
  return countInLines(filter, `line_field(line, ${quoteSql(name)})`, limit, signal);
}
