/** @import { TimeBounds } from '../lib/api.js' */
import { requestJson, sendRequest } from '../lib/api.js';
import { parseJson } from '../lib/json.js';

/** @typedef {Record<string, string>} Labels */
/** @typedef {{id: string, title: string, description?: string, sql: string, params?: object, range: string, every: string, for: string,
 *   delay?: string, labels?: Labels, webhook?: string, alertmanager?: string}} Rule */
/** @typedef {{state: string, labels?: Labels, values?: Labels, active_at: string, starts_at?: string, ends_at?: string,
 *   notification?: string, erased?: boolean}} Instance */
/** @typedef {Rule & {state: string, reason?: string, evaluated_through?: string, firing_count?: number, truncated_count?: number,
 *   undelivered_count?: number, delivery_error?: string, instances?: Instance[], warnings?: string[]}} Alert */
/** @typedef {{id: string, matchers: Labels, starts_at: string, ends_at: string, comment?: string}} Silence */

/** @param {string} id */
export function getAlertPath(id) {
  return `v1/alerts/${encodeURIComponent(id)}`;
}

/** Returns an ID that starts with the words of title. Its random suffix keeps equal titles apart. @param {string} title */
export function generateId(title) {
  const prefix = (title.toLowerCase().match(/[a-z\d]+/g) ?? ['alert']).join('-').slice(0, 40);
  return `${prefix}-${crypto.getRandomValues(new Uint32Array(1))[0].toString(36)}`;
}

/** @param {string} id @returns {Promise<{rule: Rule, entityTag: string}>} */
export async function readRule(id) {
  const { text, headers } = await sendRequest('GET', getAlertPath(id), {});
  return { rule: { ...parseJson(text), instances: undefined }, entityTag: headers.get('ETag') ?? '' };
}

/** @param {Rule} rule @param {string} entityTag That of the version to replace, or the empty string. */
export async function saveRule(rule, entityTag) {
  await requestJson('PUT', getAlertPath(rule.id), { body: rule, headers: entityTag ? { 'If-Match': entityTag } : {} });
}

/** @param {Rule} rule @param {TimeBounds} bounds @param {AbortSignal} signal
 * @returns {Promise<{instances: Instance[], step: string, window_count: number, warnings?: string[]}>} */
export function testRule(rule, bounds, signal) {
  return requestJson('POST', 'v1/alerts/test', { body: { ...rule, ...bounds }, signal });
}

/** @param {string} id */
export function getSilencePath(id) {
  return `v1/silences/${encodeURIComponent(id)}`;
}
