import { ApiError, requestJson } from '../lib/api.js';
import { getSetting, setSetting } from '../lib/session.js';

/** @typedef {{title: string, sql: string, type?: string, unit?: string, width?: number}} Panel */
/** @typedef {{id: string, title: string, range?: string, refresh_seconds?: number, panels: Panel[]}} Dashboard */

const listTimeoutMs = 4000;

/** Returns the tenant's dashboards, or this browser's last copy if they cannot be loaded. staleReason is empty if they are current.
 * @param {AbortSignal} signal @returns {Promise<{dashboards: Dashboard[], staleReason: string}>} */
export async function listDashboards(signal) {
  const copy = getSetting('dashboards');
  try {
    const options = copy ? { signal, timeoutMs: listTimeoutMs, attemptCount: 1 } : { signal };
    const { dashboards, stale } = await requestJson('GET', 'v1/dashboards', options);
    setSetting('dashboards', JSON.stringify(dashboards));
    return { dashboards, staleReason: stale ? 'the metadata store is unavailable' : '' };
  } catch (error) {
    if (!copy || !(error instanceof ApiError && error.isRetryable)) throw error;
    return { dashboards: JSON.parse(copy), staleReason: error.message };
  }
}

/** @param {string} id */
function getPath(id) {
  return `v1/dashboards/${encodeURIComponent(id)}`;
}

/** @param {Dashboard} dashboard */
export async function saveDashboard(dashboard) {
  await requestJson('PUT', getPath(dashboard.id), { body: dashboard, attemptCount: 1 });
}

/** Applies a change to the stored version of a dashboard, so that it keeps what others have changed since it was loaded.
 * @param {string} id @param {(stored: Dashboard) => Partial<Dashboard>} getChanges */
export async function updateDashboard(id, getChanges) {
  const stored = await requestJson('GET', getPath(id), { attemptCount: 1 });
  await saveDashboard({ ...stored, ...getChanges(stored) });
}

/** Returns the index in stored of the panel that was shown at shownIndex, or -1 if it has been changed or deleted since.
 * @param {Panel[]} stored @param {Panel} shown @param {number} shownIndex */
export function findPanel(stored, shown, shownIndex) {
  const matches = stored.map((panel) => JSON.stringify(panel) === JSON.stringify(shown));
  return matches[shownIndex] ? shownIndex : matches.indexOf(true);
}

/** @param {string} id */
export async function deleteDashboard(id) {
  await requestJson('DELETE', getPath(id), { attemptCount: 1 });
}

/** Returns an unsaved dashboard. The ID has a random suffix, so that equal titles do not collide.
 * @param {string} title @returns {Dashboard} */
export function createDashboard(title) {
  const prefix = (title.toLowerCase().match(/[a-z\d]+/g) ?? ['dashboard']).join('-').slice(0, 40);
  const id = `${prefix}-${crypto.getRandomValues(new Uint32Array(1))[0].toString(36)}`;
  return { id, title, range: '15m', refresh_seconds: 10, panels: [] };
}
