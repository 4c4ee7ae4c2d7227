// The spans that the service map counts as the requests of a service. The conditions are those of POST /v1/service-map.

/** @import { TimeBounds } from '../lib/api.js' */
import { runQuery } from '../lib/api.js';
import { formatTableName } from '../lib/tables.js';
import { quoteSql } from '../search/statement.js';

const parentIdSql = 'coalesce("parent_span_id", "parentSpanId", "parentSpanID", "ParentSpanId", "ParentSpanID")';
const isEntrySql = `(coalesce(lower(kind::VARCHAR) IN ('server', 'consumer'), false) OR coalesce(${parentIdSql} = '', ${parentIdSql} IS NULL))`;
const hasFailedSql = `(lower("status.code"::VARCHAR) = 'error' OR lower(status::VARCHAR) = 'error')`;

/** Returns the condition that selects the requests of service among the matches of search, and their number. If the service has no
 * root, server or consumer span, each of its spans is a request.
 * @param {{table: string, search: string, service: string, isFailedOnly: boolean}} filter @param {TimeBounds} bounds
 * @param {AbortSignal} signal */
export async function findRequests({ table, search, service, isFailedOnly }, bounds, signal) {
  const spansSql = `${search.trim() && `search(${quoteSql(search)}) AND `}coalesce(service::VARCHAR, 'unknown') = ${quoteSql(service)}`;
  const outcomeSql = isFailedOnly ? hasFailedSql : 'true';
  const sql = `SELECT ${isEntrySql}, count(*) FILTER (WHERE ${outcomeSql}) FROM ${formatTableName(table)} WHERE ${spansSql} GROUP BY 1`;
  const { rows } = await runQuery({ sql, ...bounds }, signal);
  const [hasEntries, count] = rows.find(([isEntry]) => isEntry) ?? rows[0] ?? [false, 0];
  return { condition: `${spansSql} AND ${outcomeSql}${hasEntries ? ` AND ${isEntrySql}` : ''}`, count: Number(count) };
}
