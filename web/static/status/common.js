// What the usage page and the cluster page share.

/** @import { Child } from '../lib/dom.js' */
import { createErrorNotice } from '../components/notice.js';
import { requestJson } from '../lib/api.js';
import { createElement, setChildren } from '../lib/dom.js';
import { formatMeasurement } from '../lib/format.js';
import { runPeriodically } from '../lib/schedule.js';
import { formatTime } from '../lib/time.js';

/** @typedef {{events_per_second: number, bytes_per_second: number, accepted_requests: number, accepted_events: number,
 *   accepted_bytes: number, invalid_requests: number, unavailable_requests: number, queries: number,
 *   waiting_requests: number, throttles: Record<string, number> | null,
 *   deduplication?: {none: number, request: number, events: number}, omitted_event_keys?: number}} Usage */
/** @typedef {{ingest_events_per_second: number, ingest_bytes_per_second: number,
 *   tables?: Record<string, {retention: string}>}} Limits */
/** @typedef {{id: string, limits: Limits, usage: Usage, shard: {shared: number[] | null, overflow: number[] | null},
 *   unreachable_gateways?: string[], suspended?: boolean, usage_withheld?: boolean}} TenantStatus */

export const pollIntervalMs = 2000;
// A gateway waits a second for each of several rounds of calls to other nodes.
const pollTimeoutMs = 8000;
// A throttled client waits up to 5 s before it is refused again.
const recentThrottleMs = 5000 + pollIntervalMs;

/** Passes each reply of GET path to onReply, and returns the page's body. After a failure, content loses its colors and a notice
 * gives its age.
 * @param {string} path @param {HTMLElement[]} content @param {(reply: any) => void} onReply @param {AbortSignal} signal */
export function createPolledBody(path, content, onReply, signal) {
  const notice = createElement('div');
  const body = createElement('div', 'page-body', notice, ...content);
  let loadedAtMs = 0;
  async function loadStatus() {
    try {
      onReply(await requestJson('GET', path, { signal, attemptCount: 1, timeoutMs: pollTimeoutMs }));
      loadedAtMs = Date.now();
      notice.replaceChildren();
      body.classList.remove('outdated');
    } catch (error) {
      if (signal.aborted) return;
      const errorNotice = createErrorNotice(error);
      if (loadedAtMs > 0)
        errorNotice.append(`. The current state is unknown: this page is from ${formatTime(loadedAtMs).slice(0, 19)}.`);
      setChildren(notice, [errorNotice]);
      body.classList.add('outdated');
    }
  }
  runPeriodically(loadStatus, pollIntervalMs, signal);
  return body;
}

/** @param {string[] | undefined} gatewayNames Those whose usage a reply lacks. */
export function createMissingGatewayNotice(gatewayNames) {
  return (
    gatewayNames &&
    createElement(
      'div',
      'notice warn',
      `The usage counts are too low: they omit these gateways, which are down or did not answer: ${gatewayNames.join(', ')}`,
    )
  );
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

/** Returns a function that takes each status of a tenant, and returns the error codes of its 429 replies in the last
 * recentThrottleMs. */
export function createThrottleTracker() {
  /** @type {Map<string, {counts: Record<string, number>, increasedAtMs: Record<string, number>}>} */
  const histories = new Map();
  /** @param {TenantStatus} tenant */
  return ({ id, usage }) => {
    const counts = usage.throttles ?? {};
    const { counts: previousCounts, increasedAtMs } = histories.get(id) ?? { counts, increasedAtMs: {} };
    for (const [code, count] of Object.entries(counts)) if (count > (previousCounts[code] ?? 0)) increasedAtMs[code] = Date.now();
    histories.set(id, { counts, increasedAtMs });
    return Object.keys(increasedAtMs).filter((code) => Date.now() - increasedAtMs[code] < recentThrottleMs);
  };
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
  return fraction > 0 && fraction < 0.001 ? '<0.1%' : formatMeasurement(fraction * 100, '%');
}

/** @param {TenantStatus} tenant */
export function formatShard({ shard }) {
  return `${(shard.shared ?? []).join(', ')}${shard.overflow?.length ? ` + overflow ${shard.overflow.join(', ')}` : ''}`;
}
