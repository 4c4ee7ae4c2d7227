// The queries behind the list of traces.

/** @import { QueryResult, TimeBounds } from '../lib/api.js' */
/** @import { TelemetryEvent } from '../lib/event.js' */
import { getErrorMessage } from '../components/notice.js';
import { runQuery } from '../lib/api.js';
import { groupItems } from '../lib/collections.js';
import { decodeEvent, getDurationMs, getResultEvents } from '../lib/event.js';
import { formatTableName } from '../lib/tables.js';
import { quoteSql } from '../search/statement.js';
import { findRequests } from './requests.js';

/** The span that stands for a trace in the list. @typedef {TelemetryEvent & {isRootMissing?: boolean}} ListedSpan */

const listedSpanCount = 100;
/** Bounds the traces whose roots one statement looks up. */
const candidateTraceCount = 10_000;
const isRootSql = 'event_parent_span_id() IS NULL';

/** Selects the spans that match search, or root spans if it is empty.
 * @param {string} table @param {string} search @param {boolean} isNewestFirst */
export function buildSpansSql(table, search, isNewestFirst) {
  return buildListSql(table, search.trim() ? `search(${quoteSql(search)})` : isRootSql, isNewestFirst);
}

/** @param {string} table @param {string} predicate @param {boolean} isNewestFirst */
function buildListSql(table, predicate, isNewestFirst) {
  return `SELECT * FROM ${formatTableName(table)} WHERE ${predicate} ORDER BY ${isNewestFirst ? '_time' : 'duration_ms'} DESC LIMIT ${listedSpanCount}`;
}

/** Selects the slowest span of each trace that has no root in the range.
 * @param {TelemetryEvent | undefined} lastRoot The last of a full list. No span that sorts after it can enter that list.
 * @param {boolean} isNewestFirst @param {string} table */
function buildRootlessSql(lastRoot, isNewestFirst, table) {
  const source = `${formatTableName(table)} AS spans`;
  const key = isNewestFirst ? '_time' : 'duration_ms';
  const bound = lastRoot ? ` AND spans.${key} >= ${isNewestFirst ? quoteSql(lastRoot.time) : getDurationMs(lastRoot)}` : '';
  const columns = ['_time', 'service', 'name', 'duration_ms', 'status.code'].map(
    (name) => `arg_max(spans.${name}, coalesce(duration_ms, 0)) AS ${quoteSql(name === '_time' ? 'start' : name, '"')}`,
  );
  return `WITH candidates AS (
      SELECT event_trace_id() AS trace_id, ${columns.join(', ')}, max(spans.${key}) AS sort_key FROM ${source}
      WHERE NOT ${isRootSql}${bound} GROUP BY 1 ORDER BY sort_key DESC LIMIT ${candidateTraceCount})
    SELECT * FROM candidates WHERE trace_id IS NOT NULL AND trace_id NOT IN (
      SELECT DISTINCT event_trace_id() FROM ${source} WHERE ${isRootSql} AND event_trace_id() IN (SELECT trace_id FROM candidates))
    ORDER BY sort_key DESC LIMIT ${listedSpanCount}`;
}

/** @param {string} sql From buildRootlessSql. @param {TimeBounds} bounds @param {AbortSignal} signal @returns {Promise<ListedSpan[]>} */
async function listRootlessSpans(sql, bounds, signal) {
  const { columns, rows, annotations } = await runQuery({ sql, ...bounds }, signal);
  return rows.map((row, index) => {
    const event = Object.fromEntries(columns.map((name, column) => [name, row[column]]));
    return { ...decodeEvent({ _time: String(event.start), event, annotation: annotations?.[index] }), isRootMissing: true };
  });
}

/** Returns the spans that match search or, if it is empty, one span of each trace: its root, or else its slowest.
 * @param {string} table @param {string} search @param {boolean} isNewestFirst @param {TimeBounds} bounds @param {AbortSignal} signal
 * @returns {Promise<{spans: ListedSpan[], result: QueryResult}>} */
export async function listSpans(table, search, isNewestFirst, bounds, signal) {
  const result = await runQuery({ sql: buildSpansSql(table, search, isNewestFirst), ...bounds }, signal);
  const spans = getResultEvents(result) ?? [];
  if (search.trim()) return { spans, result };

  /** @type {string[]} */
  const warnings = [];
  const rootless = await listRootlessSpans(
    buildRootlessSql(spans[listedSpanCount - 1], isNewestFirst, table),
    bounds,
    signal,
  ).catch((error) => {
    signal.throwIfAborted();
    warnings.push(`Traces without a root span are not listed: ${getErrorMessage(error)}`);
    return [];
  });
  /** @type {(span: TelemetryEvent) => number} */
  const getKey = isNewestFirst ? ({ time }) => Date.parse(time) : getDurationMs;
  const sorted = [...spans, ...rootless].sort((a, b) => getKey(b) - getKey(a));
  // Both sides of a call that share an ID can be roots.
  const traces = [...groupItems(sorted, (span) => span.annotation.trace_id ?? span).values()];
  // The statement's own warnings could name only fields that the user did not ask for.
  return { spans: traces.map(([span]) => span).slice(0, listedSpanCount), result: { ...result, warnings } };
}

/** Returns the first requests of a service, and the number of all.
 * @param {Parameters<typeof findRequests>[0]} filter @param {boolean} isNewestFirst @param {TimeBounds} bounds @param {AbortSignal} signal */
export async function listRequests(filter, isNewestFirst, bounds, signal) {
  const { condition, count } = await findRequests(filter, bounds, signal);
  const result = await runQuery({ sql: buildListSql(filter.table, condition, isNewestFirst), ...bounds }, signal);
  // The warnings would name the conventional fields that the spans do not use.
  return { spans: getResultEvents(result) ?? [], result: { ...result, warnings: [] }, requestCount: count };
}
