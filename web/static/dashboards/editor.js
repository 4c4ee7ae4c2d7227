/** @import { Child } from '../lib/dom.js' */
/** @import { TimeRange } from '../lib/time.js' */
/** @import { Parameters } from '../search/run.js' */
/** @import { Dashboard, Panel } from './store.js' */
import { createErrorNotice, getErrorMessage } from '../components/notice.js';
import { ApiError } from '../lib/api.js';
import {
  createButton,
  createElement,
  createForm,
  createLabel,
  createSelect,
  openDialog,
  setChildren,
  showToast,
} from '../lib/dom.js';
import { formatRoute, navigateTo } from '../lib/route.js';
import { createSignalSource } from '../lib/schedule.js';
import { tables } from '../lib/tables.js';
import { convertToBounds, getTrailingDuration, parseDuration } from '../lib/time.js';
import { createFieldCache } from '../search/field-cache.js';
import { createQueryBox } from '../search/query-box.js';
import { resolveAlignedRange, runStatement } from '../search/run.js';
import { getSqlTable } from '../search/statement.js';
import { listComparisonChoices } from './comparison.js';
import { createPanel, panelTypes } from './panel.js';
import { createDashboardInserter, createPanelInserter, listDashboards, updateDashboard } from './store.js';
import { createVariablesEditor } from './variables.js';

/** @param {number} selectedSeconds */
export function createRefreshSelect(selectedSeconds) {
  const choices = [...new Set([0, 5, 10, 30, 60, 300, selectedSeconds])].sort((a, b) => a - b);
  return createSelect(
    'Refresh interval',
    choices.map((seconds) => [String(seconds), seconds ? `Every ${seconds} s` : 'No refresh']),
    String(selectedSeconds),
  );
}

/** Opens a form that closes once onSave succeeds, and otherwise shows its error.
 * @param {string} title @param {Child[]} children @param {() => Promise<unknown>} onSave @param {...Child} buttons */
export function openFormDialog(title, children, onSave, ...buttons) {
  const notice = createElement('div');
  const saveButton = createElement('button', 'primary', 'Save');
  async function submitForm() {
    saveButton.disabled = true;
    try {
      await onSave();
      dialog.close();
    } catch (error) {
      setChildren(notice, [createErrorNotice(error)]);
    }
    saveButton.disabled = false;
  }
  const dialog = openDialog(
    title,
    createForm('stack', submitForm, ...children, notice, createElement('div', 'row', saveButton, ...buttons)),
  );
  return dialog;
}

/** @param {string} title @param {Dashboard} dashboard
 * @param {(settings: Partial<Dashboard> & {title: string}) => Promise<unknown>} onSave @param {...Child} buttons */
export function openSettingsEditor(title, dashboard, onSave, ...buttons) {
  const titleInput = createElement('input', { name: 'title', value: dashboard.title, required: true });
  const rangeInput = createElement('input', { name: 'range', value: dashboard.range || '15m', required: true });
  const refreshSelect = createRefreshSelect(dashboard.refresh_seconds ?? 0);
  const compareSelect = createSelect('Comparison', listComparisonChoices(dashboard.compare || 'off'), dashboard.compare || 'off');
  const variablesEditor = createVariablesEditor(dashboard.variables ?? []);
  async function saveSettings() {
    if (!(parseDuration(rangeInput.value) > 0))
      throw new Error(`time range is "${rangeInput.value}": expected a duration such as 15m`);
    const variables = variablesEditor.getVariables();
    await onSave({
      title: titleInput.value,
      range: rangeInput.value,
      refresh_seconds: Number(refreshSelect.value),
      compare: compareSelect.value === 'off' ? undefined : compareSelect.value,
      variables: variables.length > 0 ? variables : undefined,
    });
  }
  const defaults = createElement(
    'div',
    'row',
    createLabel('Default time range', rangeInput),
    createLabel('Default refresh', refreshSelect),
    createLabel('Default comparison', compareSelect),
  );
  openFormDialog(title, [createLabel('Title', titleInput), defaults, variablesEditor.element], saveSettings, ...buttons);
}

/** Throws if the gateway refuses the statement. An outage or a throttle does not prevent a save.
 * @param {string} sql @param {number} endMs @param {AbortSignal} signal @param {Parameters} [parameters] */
async function checkStatement(sql, endMs, signal, parameters) {
  try {
    await runStatement(sql, { startMs: endMs - 1, endMs }, signal, undefined, parameters);
  } catch (error) {
    if (signal.aborted || (error instanceof ApiError && error.code === 'invalid_sql')) throw error;
  }
}

/** Edits a panel next to a preview of it. storedSql may be saved again although it is invalid.
 * @param {Panel} panel @param {TimeRange} range @param {(panel: Panel) => Promise<unknown>} onSave
 * @param {{extraControl?: Child, storedSql?: string, parameters?: Parameters}} [options] */
export function openPanelEditor(panel, range, onSave, { extraControl, storedSql, parameters } = {}) {
  const controller = new AbortController();
  const renewPreviewSignal = createSignalSource(controller.signal);
  const interval = resolveAlignedRange(range);
  const titleInput = createElement('input', { name: 'title', value: panel.title, required: true });
  const unitInput = createElement('input', { name: 'unit', value: panel.unit ?? '', placeholder: 'ms, bytes, %' });
  const typeSelect = createSelect('Type', panelTypes, panelTypes.find(([type]) => type === panel.type)?.[0] ?? 'table');
  const widthSelect = createSelect(
    'Width',
    ['1', '2', '3', '4'].map((width) => [width, `${width}/4`]),
    String(Math.min(panel.width || 2, 4)),
  );
  const fieldCache = createFieldCache(
    () => ({ table: getSqlTable(queryBox.getText()) ?? tables[0], ...convertToBounds(interval) }),
    controller.signal,
  );
  /** @type {ReturnType<typeof createQueryBox>} */
  const queryBox = createQueryBox(fieldCache, showPreview, 'SELECT time_bucket($interval, _time), count(*) FROM logs GROUP BY 1');
  const preview = createElement('div');

  /** @returns {Panel} */
  function getPanel() {
    return {
      title: titleInput.value,
      sql: queryBox.getText(),
      type: typeSelect.value,
      unit: unitInput.value,
      width: Number(widthSelect.value),
    };
  }

  function showPreview() {
    const { element, refreshPanel } = createPanel(
      { ...getPanel(), title: 'Preview' },
      { signal: renewPreviewSignal(), parameters },
    );
    setChildren(preview, [element]);
    refreshPanel(interval);
  }

  async function savePanel() {
    const edited = getPanel();
    if (!edited.title.trim()) throw new Error('title is blank');
    if (edited.sql !== storedSql) await checkStatement(edited.sql, interval.endMs, controller.signal, parameters);
    await onSave(edited);
  }

  const dialog = openFormDialog(
    'Panel',
    [
      extraControl,
      createElement(
        'div',
        'row',
        createLabel('Title', titleInput),
        createLabel('Type', typeSelect),
        createLabel('Unit', unitInput),
        createLabel('Width', widthSelect),
      ),
      queryBox.element,
      createElement(
        'div',
        'muted',
        'The dashboard sets the time range. $interval is a bucket width that suits it. A chart needs a time as its first column.',
      ),
      preview,
    ],
    savePanel,
    createButton('Preview', showPreview),
  );
  dialog.addEventListener('close', () => controller.abort());
  for (const control of [typeSelect, unitInput]) control.addEventListener('change', showPreview);
  queryBox.setText(panel.sql);
  showPreview();
}

/** Lets the user add panel to an existing dashboard or a new one. @param {Panel} panel @param {TimeRange} range */
export async function openAddToDashboard(panel, range) {
  try {
    const { dashboards } = await listDashboards(new AbortController().signal);
    /** @type {[string, string][]} */
    const options = dashboards.map(({ id, title }) => [id, title]);
    const select = createSelect('Dashboard', [...options, ['', 'New dashboard']], dashboards[0]?.id ?? '');
    const duration = getTrailingDuration(range);
    const insertDashboard = createDashboardInserter();
    const panelInserters = new Map(dashboards.map(({ id }) => [id, createPanelInserter()]));
    /** @param {Panel} edited */
    async function savePanel(edited) {
      let id = select.value;
      const insertPanel = panelInserters.get(id);
      if (insertPanel) await updateDashboard(id, ({ panels }) => ({ panels: insertPanel(panels, edited) }));
      else id = await insertDashboard({ title: edited.title, panels: [edited], ...(duration && { range: duration }) });
      // A dashboard cannot store an absolute range, so a new one is only opened with it.
      navigateTo(formatRoute('dashboards', id, insertPanel || duration ? {} : range));
    }
    openPanelEditor(panel, range, savePanel, { extraControl: createLabel('Dashboard', select) });
  } catch (error) {
    showToast(getErrorMessage(error));
  }
}
