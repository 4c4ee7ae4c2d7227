/** @import { EventFilter, Stats } from '../lib/api.js' */
import { readNewestSnapshot, requestJson } from '../lib/api.js';

/** @typedef {{requests: number, errors: number, rate: number, p50_ms?: number, p99_ms?: number}} RequestSummary */
/** @typedef {RequestSummary & {name: string}} Service */
/** @typedef {RequestSummary & {caller: string, callee: string, estimated?: boolean, slow_trace_id?: string,
 *   failed_trace_id?: string}} ServiceCall */
/** @typedef {{services: Service[], calls: ServiceCall[], warnings?: string[], stats: Stats}} ServiceMap */

/** @param {EventFilter} filter @param {AbortSignal} signal @returns {Promise<ServiceMap>} */
export function getServiceMap(filter, signal) {
  return readNewestSnapshot(
    (allowStale, options) => requestJson('POST', 'v1/service-map', { ...options, body: { ...filter, allow_stale: allowStale } }),
    signal,
  );
}
