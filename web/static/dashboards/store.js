import { ApiError, requestJson } from '../lib/api.js';
import { getSetting, setSetting } from '../lib/session.js';

/** @typedef {{title: string, sql: string, type?: string, unit?: string, width?: number}} Panel */
/** @typedef {{id: string, title: string, range?: string, refresh_seconds?: number, panels: Panel[]}} Dashboard */

const listTimeoutMs = 4000;

/** Returns the tenant's dashboards. If no metastore member answers, it returns this browser's last copy as stale.
 * @param {AbortSignal} signal @returns {Promise<{dashboards: Dashboard[], stale: boolean}>} */
export async function listDashboards(signal) {
  const copy = getSetting('dashboards');
  try {
    const options = copy
      ? { signal: AbortSignal.any([signal, AbortSignal.timeout(listTimeoutMs)]), attemptCount: 1 }
      : { signal };
    const list = await requestJson('GET', 'v1/dashboards', options);
    setSetting('dashboards', JSON.stringify(list.dashboards));
    return list;
  } catch (error) {
    if (!copy || signal.aborted || (error instanceof ApiError && !error.isRetryable)) throw error;
    return { dashboards: JSON.parse(copy), stale: true };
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

/** Applies a change to the stored dashboard, unless that differs from the one the user saw.
 * @param {Dashboard} shown @param {Partial<Dashboard>} changes */
export async function updateDashboard(shown, changes) {
  const stored = await requestJson('GET', getPath(shown.id), { attemptCount: 1 });
  if (JSON.stringify(stored) !== JSON.stringify(shown)) {
    throw new Error(`dashboard "${shown.title}" was changed elsewhere: refresh it and repeat the change`);
  }
  await saveDashboard({ ...stored, ...changes });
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
