import { ApiError, requestJson, sendRequest } from '../lib/api.js';
import { parseJson } from '../lib/json.js';
import { getSetting, setSetting } from '../lib/session.js';

/** @typedef {{title: string, sql: string, type?: string, unit?: string, width?: number}} Panel */
/** @typedef {{name: string, values?: string[], sql?: string, all?: boolean, default?: string}} Variable */
/** @typedef {{id: string, title: string, range?: string, refresh_seconds?: number, compare?: string, variables?: Variable[],
 *   panels: Panel[]}} Dashboard */

/** @type {(keyof Panel)[]} */
const panelMemberNames = ['title', 'sql', 'type', 'unit', 'width'];
const listTimeoutMs = 4000;
const maxUpdateAttemptCount = 10;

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

/** @param {Dashboard} dashboard @param {Record<string, string>} [headers] */
async function saveDashboard(dashboard, headers) {
  await requestJson('PUT', getPath(dashboard.id), { body: dashboard, attemptCount: 1, headers });
}

/** Applies a change to the stored version of a dashboard, so that it keeps what others have changed since it was loaded.
 * @param {string} id @param {(stored: Dashboard) => Partial<Dashboard>} getChanges */
export async function updateDashboard(id, getChanges) {
  for (let attempt = 1; ; attempt++) {
    const { text, headers } = await sendRequest('GET', getPath(id), { attemptCount: 1 });
    const [stored, entityTag] = [parseJson(text), headers.get('ETag')];
    try {
      return await saveDashboard({ ...stored, ...getChanges(stored) }, entityTag ? { 'If-Match': entityTag } : {});
    } catch (error) {
      if (!(error instanceof ApiError && error.code === 'dashboard_changed') || attempt >= maxUpdateAttemptCount) throw error;
    }
  }
}

/** Returns a function for the saves of one dialog. It returns the stored panels with the edited one at index, or appended if that
 * is -1. An earlier save of the dialog may be stored although it failed, and then its panel is replaced instead.
 * @returns {(stored: Panel[], edited: Panel, getIndex?: () => number) => Panel[]} */
export function createPanelInserter() {
  /** The panels of earlier saves, each with the number of equal panels before that save. @type {{panel: Panel, previousCount: number}[]} */
  const attempts = [];
  return (stored, edited, getIndex = () => -1) => {
    const saved = attempts.findLast(({ panel, previousCount }) => listEqualIndexes(stored, panel).length > previousCount);
    const index = saved ? Number(listEqualIndexes(stored, saved.panel).at(-1)) : getIndex();
    attempts.push({ panel: edited, previousCount: listEqualIndexes(stored, edited).length });
    return index < 0 ? [...stored, edited] : stored.with(index, edited);
  };
}

/** The server omits the members of a panel that are empty. @param {Panel[]} panels @param {Panel} panel */
function listEqualIndexes(panels, panel) {
  /** @param {Panel} candidate */
  const isEqual = (candidate) => panelMemberNames.every((name) => (candidate[name] || '') === (panel[name] || ''));
  return panels.flatMap((candidate, index) => (isEqual(candidate) ? [index] : []));
}

/** Returns the index in stored of the panel that was shown at shownIndex, or -1 if it has been changed or deleted since.
 * @param {Panel[]} stored @param {Panel} shown @param {number} shownIndex */
export function findPanel(stored, shown, shownIndex) {
  const indexes = listEqualIndexes(stored, shown);
  return indexes.includes(shownIndex) ? shownIndex : (indexes[0] ?? -1);
}

/** @param {string} id */
export async function deleteDashboard(id) {
  await requestJson('DELETE', getPath(id), { attemptCount: 1 });
}

/** @type {Dashboard} */
export const defaultDashboard = { id: '', title: '', range: '15m', refresh_seconds: 10, panels: [] };

/** The ID has none of the user's text, because IDs are not erased with their tenant. */
export function generateDocumentId() {
  return [...crypto.getRandomValues(new Uint32Array(2))].map((part) => part.toString(36)).join('');
}

/** Returns a function for the saves of one dialog, which stores a new dashboard and returns its ID. All its saves use one ID, because
 * one that failed may be stored. */
export function createDashboardInserter() {
  const id = generateDocumentId();
  /** @param {Partial<Dashboard> & {title: string}} members */
  return async (members) => {
    await saveDashboard({ ...defaultDashboard, ...members, id });
    return id;
  };
}
