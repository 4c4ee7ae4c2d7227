// What the usage page and the cluster page share.

/** @import { Child } from '../lib/dom.js' */
import { createErrorNotice } from '../components/notice.js';
import { requestJson } from '../lib/api.js';
import { createElement, setChildren } from '../lib/dom.js';
import { runPeriodically } from '../lib/schedule.js';

/** @typedef {{events_per_second: number, bytes_per_second: number, accepted_requests: number, accepted_events: number,
 *   accepted_bytes: number, invalid_requests: number, unavailable_requests: number, queries: number,
 *   throttles: Record<string, number> | null}} Usage */
/** @typedef {{ingest_events_per_second: number, ingest_bytes_per_second: number} & Record<string, number | string | boolean>} Limits */
/** @typedef {{id: string, limits: Limits, usage: Usage, shard: {shared: number[] | null, overflow: number[] | null}}} TenantStatus */

export const pollIntervalMs = 2000;

/** Passes each reply of GET path to onReply. After a failure, notice says that the page shows old values.
 * @param {string} path @param {HTMLElement} notice @param {(reply: any) => void} onReply @param {AbortSignal} signal */
export function pollStatus(path, notice, onReply, signal) {
  async function loadStatus() {
    try {
      const reply = await requestJson('GET', path, { signal, attemptCount: 1 });
      notice.replaceChildren();
      onReply(reply);
    } catch (error) {
      if (signal.aborted) return;
      const errorNotice = createErrorNotice(error);
      errorNotice.append('. The values on this page are not current.');
      setChildren(notice, [errorNotice]);
    }
  }
  runPeriodically(loadStatus, pollIntervalMs, signal);
}

/** @param {string} title @param {string} value @param {Child} detail @param {string} [severity] */
export function createTile(title, value, detail, severity = '') {
  return createElement(
    'section',
    `card tile ${severity}`,
    createElement('h2', '', title),
    createElement('div', 'stat-value', value),
    createElement('div', 'muted', detail),
  );
}

/** @param {string} title @param {Child} content @param {Child} [control] */
export function createCard(title, content, control) {
  return createElement(
    'section',
    'card',
    createElement('div', 'section-title', createElement('h2', '', title), control),
    content,
  );
}

/** @param {Usage} usage */
export function countThrottles({ throttles }) {
  return Object.values(throttles ?? {}).reduce((sum, count) => sum + count, 0);
}

/** Returns the fraction in use of the event quota or the byte quota, whichever is larger. @param {TenantStatus} tenant */
export function getQuotaFraction({ usage, limits }) {
  return Math.max(
    usage.events_per_second / Number(limits.ingest_events_per_second),
    usage.bytes_per_second / Number(limits.ingest_bytes_per_second),
  );
}

/** @param {number} fraction */
export function formatPercentage(fraction) {
  return `${(fraction * 100).toFixed(fraction < 0.1 ? 1 : 0)}%`;
}

/** @param {TenantStatus} tenant */
export function formatShard({ shard }) {
  return `${(shard.shared ?? []).join(', ')}${shard.overflow?.length ? ` + overflow ${shard.overflow.join(', ')}` : ''}`;
}
