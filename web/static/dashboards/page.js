/** @import { MountPage, Route } from '../lib/route.js' */
/** @import { TimeRange } from '../lib/time.js' */
/** @import { Dashboard, Panel } from './store.js' */
import { createEmptyState, createStaleNotice, getErrorMessage, reportErrors } from '../components/notice.js';
import { createTimePicker, zoomTo } from '../components/time-picker.js';
import { bindShortcuts, createButton, createElement, createIconButton, setChildren, showToast } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { copyLink, formatRoute, getRouteRange, navigateTo, updateParameters } from '../lib/route.js';
import { createSignalSource, runPeriodically, waitFor } from '../lib/schedule.js';
import { formatTime, resolveRange } from '../lib/time.js';
import { buildCountSql } from '../search/statement.js';
import { createRefreshSelect, openPanelEditor, openSettingsEditor } from './editor.js';
import { createPanel } from './panel.js';
import { deleteDashboard, listDashboards, updateDashboard } from './store.js';

const reloadIntervalMs = 5000;
const maxRefreshSeconds = 86_400;

/** Saves changes and loads the page again. @param {Dashboard} dashboard @param {Partial<Dashboard>} changes */
async function applyChanges(dashboard, changes) {
  await updateDashboard(dashboard, changes);
  updateParameters({});
}

/** @param {Promise<unknown>} promise */
function reportFailure(promise) {
  promise.catch((error) => showToast(getErrorMessage(error)));
}

/** @param {Dashboard} dashboard @param {number} index @param {TimeRange} range */
function createPanelButtons(dashboard, index, range) {
  const { panels } = dashboard;
  const panel = panels[index];
  const others = panels.toSpliced(index, 1);
  /** @param {Panel[]} changed */
  const savePanels = (changed) => applyChanges(dashboard, { panels: changed });
  return [
    createIconButton('↗', 'Open in search', () => navigateTo(formatRoute('search', '', { q: panel.sql, ...range }))),
    createIconButton('✎', 'Edit', () => openPanelEditor(panel, range, (edited) => savePanels(panels.with(index, edited)))),
    index > 0 && createIconButton('‹', 'Move earlier', () => reportFailure(savePanels(others.toSpliced(index - 1, 0, panel)))),
    index < others.length &&
      createIconButton('›', 'Move later', () => reportFailure(savePanels(others.toSpliced(index + 1, 0, panel)))),
    createIconButton('×', 'Delete', () => confirm(`Delete the panel "${panel.title}"?`) && reportFailure(savePanels(others))),
  ];
}

/** @param {Dashboard} dashboard */
function editSettings(dashboard) {
  function confirmDeletion() {
    if (!confirm(`Delete the dashboard "${dashboard.title}"?`)) return;
    reportFailure(deleteDashboard(dashboard.id).then(() => navigateTo(formatRoute('dashboards'))));
  }
  const deleteButton = createButton('Delete dashboard', confirmDeletion, { class: 'danger' });
  openSettingsEditor('Dashboard settings', dashboard, (settings) => applyChanges(dashboard, settings), deleteButton);
}

/** @param {HTMLElement} container @param {Dashboard} dashboard @param {boolean} isDefinitionStale @param {Route} route @param {AbortSignal} signal */
function showDashboard(container, dashboard, isDefinitionStale, route, signal) {
  const range = getRouteRange(route, dashboard.range || '15m');
  const requestedSeconds = Math.ceil(Number(route.parameters.refresh ?? dashboard.refresh_seconds)) || 0;
  const refreshSeconds = Math.min(Math.max(requestedSeconds, 0), maxRefreshSeconds);
  const timePicker = createTimePicker(signal);
  const refreshSelect = createRefreshSelect(refreshSeconds);
  const updatedAt = createElement('span', 'muted grow');
  const notice = createElement('div');
  const panels = dashboard.panels.map((panel, index) =>
    createPanel(panel, { signal, onZoom: zoomTo, buttons: createPanelButtons(dashboard, index, range) }),
  );
  /** @type {Set<object>} */
  const runningPanels = new Set();
  /** @type {Set<object>} */
  const stalePanels = new Set();

  /** Starts every panel that is not still running, so that a slow one does not delay the others. */
  async function refreshPanels() {
    const interval = resolveRange(range);
    for (const panel of panels) {
      if (runningPanels.has(panel)) {
        panel.markOutdated('The previous refresh has not finished.');
        continue;
      }
      runningPanels.add(panel);
      panel.refreshPanel(interval).then((isStale) => {
        runningPanels.delete(panel);
        stalePanels[isStale ? 'add' : 'delete'](panel);
        updatedAt.textContent = `Refreshed at ${formatTime(Date.now()).slice(11, 19)}`;
        const consequence = 'Panels show the newest known snapshot. Acknowledged events are safe, and appear when it returns.';
        setChildren(notice, [(isDefinitionStale || stalePanels.size > 0) && createStaleNotice(consequence)]);
      });
    }
  }

  function addPanel() {
    const panel = { title: '', sql: buildCountSql('logs', ''), type: 'line', width: 2 };
    openPanelEditor(panel, range, (edited) => applyChanges(dashboard, { panels: [...dashboard.panels, edited] }));
  }

  document.title = `${formatValue(dashboard.title, 60)} · Zorvane`;
  timePicker.setRange(range);
  refreshSelect.addEventListener('change', () => updateParameters({ refresh: refreshSelect.value }));
  bindShortcuts({ r: () => updateParameters({}), s: () => copyLink(range) }, signal);
  setChildren(container, [
    createElement(
      'div',
      'toolbar',
      createElement('h1', '', formatValue(dashboard.title, 100)),
      updatedAt,
      timePicker.element,
      refreshSelect,
      createElement(
        'div',
        'button-group',
        createButton('Link', () => copyLink(range), { title: 'Copy a link with a fixed time range (s)' }),
        createButton('Add panel', addPanel),
        createButton('Settings', () => editSettings(dashboard)),
      ),
    ),
    createElement(
      'div',
      'page-body',
      notice,
      panels.length === 0 &&
        createEmptyState('This dashboard has no panels', createButton('Add a panel', addPanel, { class: 'primary' })),
      createElement('div', 'panels', ...panels.map(({ element }) => element)),
    ),
  ]);
  runPeriodically(() => reportErrors(notice, signal, refreshPanels), refreshSeconds * 1000, signal);
}

/** @type {MountPage} */
export function mountDashboard(container, initialRoute, pageSignal) {
  const renewSignal = createSignalSource(pageSignal);

  /** @param {Route} route */
  function loadDashboard(route) {
    const signal = renewSignal();
    reportErrors(container, signal, async () => {
      const { dashboards, stale } = await listDashboards(signal);
      const dashboard = dashboards.find(({ id }) => id === route.id);
      if (!dashboard) throw new Error(`dashboard "${route.id}" does not exist${stale ? ' in the last known list' : ''}`);
      showDashboard(container, dashboard, stale, route, signal);
      if (!stale) return;
      // A stale definition is replaced as soon as the metadata store returns.
      do await waitFor(reloadIntervalMs, signal);
      while ((await listDashboards(signal)).stale);
      loadDashboard(route);
    });
  }

  loadDashboard(initialRoute);
  return { update: loadDashboard };
}
