/** @import { Caveat } from '../components/caveats.js' */
/** @import { MountPage, Route } from '../lib/route.js' */
/** @import { Interval, TimeRange } from '../lib/time.js' */
/** @import { Parameters } from '../search/run.js' */
/** @import { Dashboard, Panel } from './store.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, getErrorMessage, reportErrors } from '../components/notice.js';
import { loadTables } from '../components/table-select.js';
import { createTimePicker, zoomTo } from '../components/time-picker.js';
import {
  bindShortcuts,
  createButton,
  createElement,
  createIconButton,
  createSelect,
  setChildren,
  showToast,
} from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { copyLink, formatRoute, getRouteRange, navigateTo, updateParameters } from '../lib/route.js';
import { createSignalSource, runPeriodically, waitFor } from '../lib/schedule.js';
import { canEditDashboards } from '../lib/session.js';
import { tables } from '../lib/tables.js';
import { convertToRange, formatRange, formatTime, getRelativeStart, parseDuration } from '../lib/time.js';
import { resolveAlignedRange } from '../search/run.js';
import { buildCountSql, inlineParameters } from '../search/statement.js';
import { listComparisonChoices } from './comparison.js';
import { createRefreshSelect, openPanelEditor, openSettingsEditor } from './editor.js';
import { createPanel } from './panel.js';
import { createPanelInserter, deleteDashboard, findPanel, listDashboards, updateDashboard } from './store.js';
import { createVariableControl, getParameters, pinFirstChoices, resolveVariables } from './variables.js';

const reloadIntervalMs = 5000;
const maxRefreshSeconds = 86_400;

/** Saves changes and loads the page again.
 * @param {Dashboard} dashboard @param {(stored: Dashboard) => Partial<Dashboard>} getChanges */
async function applyChanges(dashboard, getChanges) {
  await updateDashboard(dashboard.id, getChanges);
  updateParameters({});
}

/** @param {Promise<unknown>} promise */
function reportFailure(promise) {
  promise.catch((error) => showToast(getErrorMessage(error)));
}

/** @param {Dashboard} dashboard @param {number} index @param {TimeRange} range @param {Parameters} parameters
 * @param {() => Interval | undefined} getShownInterval */
function createPanelButtons(dashboard, index, range, parameters, getShownInterval) {
  const panel = dashboard.panels[index];
  const conflictMessage = `panel "${panel.title}" was changed or deleted elsewhere`;

  /** @param {(others: Panel[], storedIndex: number) => Panel[]} arrangePanels */
  function rearrangePanels(arrangePanels) {
    const saving = applyChanges(dashboard, ({ panels }) => {
      const storedIndex = findPanel(panels, panel, index);
      if (storedIndex < 0) throw new Error(`${conflictMessage}: refresh the dashboard and repeat the change`);
      return { panels: arrangePanels(panels.toSpliced(storedIndex, 1), storedIndex) };
    });
    reportFailure(saving);
  }

  /** @param {number} offset */
  function movePanel(offset) {
    rearrangePanels((others, storedIndex) => others.toSpliced(Math.max(storedIndex + offset, 0), 0, panel));
  }

  function editPanel() {
    let isConflictReported = false;
    const insertPanel = createPanelInserter();
    /** @param {Panel[]} panels */
    function findEditedPanel(panels) {
      const storedIndex = findPanel(panels, panel, index);
      if (storedIndex >= 0 || isConflictReported) return storedIndex;
      isConflictReported = true;
      throw new Error(`${conflictMessage}: save again to add your version as a new panel`);
    }
    openPanelEditor(
      panel,
      range,
      (edited) =>
        applyChanges(dashboard, ({ panels }) => ({ panels: insertPanel(panels, edited, () => findEditedPanel(panels)) })),
      { storedSql: panel.sql, parameters },
    );
  }

  function openInSearch() {
    const shownRange = convertToRange(getShownInterval() ?? resolveAlignedRange(range));
    navigateTo(formatRoute('search', '', { q: inlineParameters(panel.sql, parameters), ...shownRange }));
  }

  const searchButton = createIconButton('↗', 'Open in search', openInSearch);
  if (!canEditDashboards()) return [searchButton];
  return [
    searchButton,
    createIconButton('✎', 'Edit', editPanel),
    index > 0 && createIconButton('‹', 'Move earlier', () => movePanel(-1)),
    index < dashboard.panels.length - 1 && createIconButton('›', 'Move later', () => movePanel(1)),
    createIconButton('×', 'Delete', () => confirm(`Delete the panel "${panel.title}"?`) && rearrangePanels((others) => others)),
  ];
}

/** @param {Dashboard} dashboard */
function editSettings(dashboard) {
  function confirmDeletion() {
    if (!confirm(`Delete the dashboard "${dashboard.title}"?`)) return;
    reportFailure(deleteDashboard(dashboard.id).then(() => navigateTo(formatRoute('dashboards'))));
  }
  const deleteButton = createButton('Delete dashboard', confirmDeletion, { class: 'danger' });
  /** @type {Record<string, unknown>} */
  const shown = { range: '15m', refresh_seconds: 0, ...dashboard };
  /** @param {[string, unknown]} setting */
  const isChanged = ([name, value]) => JSON.stringify(value) !== JSON.stringify(shown[name]);
  /** @param {Partial<Dashboard>} settings */
  const saveSettings = (settings) =>
    applyChanges(dashboard, () => Object.fromEntries(Object.entries(settings).filter(isChanged)));
  openSettingsEditor('Dashboard settings', dashboard, saveSettings, deleteButton);
}

/** @param {HTMLElement} container @param {Dashboard} dashboard @param {string} staleReason @param {Route} route @param {AbortSignal} signal */
async function showDashboard(container, dashboard, staleReason, route, signal) {
  const range = getRouteRange(route, dashboard.range || '15m');
  const variables = dashboard.variables
    ? await resolveVariables(dashboard.variables, route, resolveAlignedRange(range), signal)
    : [];
  signal.throwIfAborted();
  pinFirstChoices(variables);
  const parameters = getParameters(variables);
  const requestedOffset = route.parameters.compare ?? dashboard.compare ?? '';
  const offset = parseDuration(requestedOffset) > 0 ? requestedOffset : '';
  const compareSelect = createSelect('Comparison', listComparisonChoices(offset || 'off'), offset || 'off');
  const requestedSeconds = Math.ceil(Number(route.parameters.refresh ?? dashboard.refresh_seconds)) || 0;
  const refreshSeconds = Math.min(Math.max(requestedSeconds, 0), maxRefreshSeconds);
  const timePicker = createTimePicker(updateParameters, signal);
  const refreshSelect = createRefreshSelect(refreshSeconds);
  const updatedAt = createElement('span', 'muted grow');
  const shownRange = createElement('span', { class: 'muted shown-range', title: 'The time range of the panels' });
  const notice = createElement('div');
  /** @type {ReturnType<typeof createPanel>[]} */
  const panels = dashboard.panels.map((panel, index) =>
    createPanel(panel, {
      signal,
      parameters,
      offset,
      onZoom: (interval) => zoomTo(interval, updateParameters),
      buttons: createPanelButtons(dashboard, index, range, parameters, () => panels[index].getShownInterval()),
    }),
  );
  const panelGrid = createElement('div', 'panels', ...panels.map(({ element }) => element));
  /** @type {Set<object>} */
  const runningPanels = new Set();

  /** Returns the results on display, oldest first. */
  function listShownResults() {
    return panels.flatMap((panel) => panel.getShownResult() ?? []).sort((a, b) => a.loadedAtMs - b.loadedAtMs);
  }

  function getShownInterval() {
    return listShownResults().at(-1)?.interval ?? resolveAlignedRange(range);
  }

  /** The page stays on the screen while the one that replaces it loads. */
  function markReplaced() {
    for (const panel of panels) panel.markOutdated('this result is for the previous selection, and the new one is loading');
    panelGrid.classList.add('outdated');
  }

  function showRefreshStatus() {
    if (signal.aborted) return;
    const results = listShownResults();
    // The picker shows an absolute range in full.
    if (!range.to || getRelativeStart(range))
      shownRange.textContent = formatRange(convertToRange(getShownInterval())).replace(/\.\d+$/, '');
    updatedAt.textContent = results.length > 0 ? `Refreshed at ${formatTime(results[0].loadedAtMs).slice(11, 19)}` : '';
    const reasons = new Set(results.map(({ outdatedReason }) => outdatedReason).filter(Boolean));
    const messages = [...reasons].map((reason) => `Some panels show an earlier result: ${reason}.`);
    if (staleReason) messages.push(`The dashboard's definition may miss recent changes: ${staleReason}.`);
    /** @type {Caveat[]} */
    const caveats = messages.map((message) => ({ kind: 'stale', message }));
    for (const { variable, error } of variables)
      if (error) caveats.push({ kind: 'warning', message: `The choices of $${variable.name} could not be loaded: ${error}.` });
    setChildren(notice, [...caveats, ...listCaveats(...results)].map(createCaveatNotice));
  }

  /** Starts every panel that is not still running, so that a slow one does not delay the others. */
  async function refreshPanels() {
    const interval = resolveAlignedRange(range);
    for (const panel of panels) {
      if (runningPanels.has(panel)) {
        panel.markOverdue();
        continue;
      }
      runningPanels.add(panel);
      panel.refreshPanel(interval).then(() => {
        runningPanels.delete(panel);
        showRefreshStatus();
      });
    }
    showRefreshStatus();
  }

  function copyShownLink() {
    copyLink(getShownInterval());
  }

  function addPanel() {
    const panel = { title: '', sql: buildCountSql(tables[0], ''), type: 'line', width: 2 };
    const insertPanel = createPanelInserter();
    openPanelEditor(
      panel,
      range,
      (edited) => applyChanges(dashboard, (stored) => ({ panels: insertPanel(stored.panels, edited) })),
      { parameters },
    );
  }

  document.title = `${formatValue(dashboard.title, 60)} · Zorvane`;
  timePicker.setRange(range);
  signal.addEventListener('abort', markReplaced);
  refreshSelect.addEventListener('change', () => updateParameters({ refresh: refreshSelect.value }));
  compareSelect.addEventListener('change', () => updateParameters({ compare: compareSelect.value }));
  bindShortcuts({ r: () => updateParameters({}), s: copyShownLink }, signal);
  setChildren(container, [
    createElement(
      'div',
      'toolbar',
      createElement('h1', '', formatValue(dashboard.title, 100)),
      updatedAt,
      shownRange,
      timePicker.element,
      compareSelect,
      refreshSelect,
      createElement(
        'div',
        'button-group',
        createButton('Link', copyShownLink, { title: 'Copy a link with a fixed time range (s)' }),
        canEditDashboards() && createButton('Add panel', addPanel),
        canEditDashboards() && createButton('Settings', () => editSettings(dashboard)),
      ),
    ),
    createElement(
      'div',
      'page-body',
      variables.length > 0 &&
        createElement('div', 'row variables', ...variables.map((resolved) => createVariableControl(resolved, variables))),
      notice,
      panels.length === 0 &&
        createEmptyState(
          'This dashboard has no panels',
          canEditDashboards() && createButton('Add a panel', addPanel, { class: 'primary' }),
        ),
      panelGrid,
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
      const { dashboards, staleReason } = await listDashboards(signal);
      const dashboard = dashboards.find(({ id }) => id === route.id);
      if (!dashboard) throw new Error(`dashboard "${route.id}" does not exist${staleReason ? ' in the last known list' : ''}`);
      await showDashboard(container, dashboard, staleReason, route, signal);
      if (!staleReason) return;
      // A stale definition is replaced as soon as the current one can be loaded.
      do await waitFor(reloadIntervalMs, signal);
      while ((await listDashboards(signal)).staleReason);
      loadDashboard(route);
    });
  }

  loadTables(pageSignal);
  loadDashboard(initialRoute);
  return { update: loadDashboard };
}
