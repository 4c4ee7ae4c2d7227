/** @import { Labels, Rule } from './store.js' */
import { createErrorNotice } from '../components/notice.js';
import { openFormDialog } from '../dashboards/editor.js';
import { ApiError, requestJson } from '../lib/api.js';
import { createButton, createElement, createLabel, createSelect, setChildren, showToast } from '../lib/dom.js';
import { formatQuantity } from '../lib/format.js';
import { formatRoute, navigateTo } from '../lib/route.js';
import { createSignalSource } from '../lib/schedule.js';
import { convertToBounds, parseDuration, resolveRange } from '../lib/time.js';
import { createFieldCache } from '../search/field-cache.js';
import { createQueryBox } from '../search/query-box.js';
import { getSqlTable, isSql } from '../search/statement.js';
import { createInstanceTable, createWarnings, formatLabels } from './instances.js';
import { buildRuleSql } from './statement.js';
import { generateId, getSilencePath, saveRule, testRule } from './store.js';

/** @type {Rule} */
export const defaultRule = { id: '', title: '', sql: '', range: '5m', every: '1m', for: '0s' };

/** Returns the duration in input in the syntax of the API, which has no days. @param {HTMLInputElement} input */
function readDuration(input) {
  const durationMs = parseDuration(input.value.trim());
  if (Number.isNaN(durationMs)) throw new Error(`${input.name} is "${input.value}": expected a duration such as 30s, 5m or 1d`);
  return `${durationMs / 1000}s`;
}

/** Is the inverse of formatLabels for values without commas. @param {string} text @returns {Labels} */
function parseLabels(text) {
  const pairs = text.split(',').filter((pair) => pair.trim());
  return Object.fromEntries(
    pairs.map((pair) => {
      const [, name, value] = /^([^=]+)=(.+)$/.exec(pair.trim()) ?? [];
      if (!name) throw new Error(`the label "${pair.trim()}" is invalid: expected NAME=VALUE`);
      return [name.trim(), value.trim()];
    }),
  );
}

/** @param {string} name @param {string | undefined} value */
function createInput(name, value = '', placeholder = '') {
  return createElement('input', { name, value, placeholder });
}

/** Edits a rule next to a test run of it, and opens its page after a save.
 * @param {Rule} rule Its ID is empty if it is new. @param {string} [entityTag] That of the stored version. */
export function openRuleEditor(rule, entityTag = '') {
  const controller = new AbortController();
  const renewTestSignal = createSignalSource(controller.signal);
  const titleInput = createElement('input', { name: 'title', value: rule.title, required: true });
  const descriptionInput = createInput('description', rule.description, 'What to do, or a link to a runbook');
  const labelsInput = createInput('labels', formatLabels(rule.labels), 'severity=page, team=payments');
  const [rangeInput, everyInput, forInput] = [
    createInput('range', rule.range),
    createInput('every', rule.every),
    createInput('for', rule.for),
  ];
  const delayInput = createInput('delay', rule.delay ?? '0s');
  const destinationSelect = createSelect(
    'Notify',
    [
      ['webhook', 'A webhook'],
      ['alertmanager', 'An Alertmanager'],
    ],
    rule.alertmanager ? 'alertmanager' : 'webhook',
  );
  const urlInput = createInput('url', rule.alertmanager ?? rule.webhook, 'https://…');
  const testRangeSelect = createSelect(
    'Range of the test',
    ['15m', '1h', '6h', '24h', '7d'].map((from) => [from, `Last ${from}`]),
    '1h',
  );
  const fieldCache = createFieldCache(
    () => ({ table: getSqlTable(queryBox.getText()) ?? 'logs', ...convertToBounds(resolveRange({ from: '15m', to: '' })) }),
    controller.signal,
  );
  /** @type {ReturnType<typeof createQueryBox>} */
  const queryBox = createQueryBox(
    fieldCache,
    runTest,
    "SELECT service, count(*) AS n FROM logs WHERE level = 'error' GROUP BY 1 HAVING n > 10",
  );
  const testResult = createElement('div', 'stack test-result');
  let id = rule.id;

  /** @returns {Rule} */
  function getRule() {
    return {
      ...rule,
      title: titleInput.value,
      description: descriptionInput.value,
      sql: queryBox.getText(),
      labels: labelsInput.value === formatLabels(rule.labels) ? rule.labels : parseLabels(labelsInput.value),
      range: readDuration(rangeInput),
      every: readDuration(everyInput),
      for: readDuration(forInput),
      delay: readDuration(delayInput),
      webhook: '',
      alertmanager: '',
      [destinationSelect.value]: urlInput.value.trim(),
    };
  }

  async function runTest() {
    const signal = renewTestSignal();
    setChildren(testResult, [createElement('div', 'muted', 'Testing…')]);
    try {
      const tested = getRule();
      const { start } = convertToBounds(resolveRange({ from: testRangeSelect.value, to: '' }));
      const { instances, step, window_count: windowCount, warnings = [] } = await testRule(tested, { start }, signal);
      const table = createInstanceTable(() => tested);
      table.setRows(instances);
      const firingCount = instances.filter(({ starts_at }) => starts_at).length;
      setChildren(testResult, [
        ...createWarnings(warnings),
        createElement(
          'div',
          '',
          `It would have fired ${formatQuantity(firingCount, 'time')}, in ${formatQuantity(windowCount, 'window')} ${step} apart.`,
        ),
        instances.length > 0 && table.element,
      ]);
    } catch (error) {
      if (!signal.aborted) setChildren(testResult, [createErrorNotice(error, queryBox.getText())]);
    }
  }

  async function submitRule() {
    id ||= generateId(titleInput.value); // A save that failed may be stored, so the next one has its ID.
    try {
      await saveRule({ ...getRule(), id }, entityTag);
    } catch (error) {
      if (error instanceof ApiError && error.position > 0) queryBox.markError(error.position);
      throw error;
    }
    navigateTo(formatRoute('alerts', id));
  }

  const dialog = openFormDialog(
    rule.id ? 'Edit alert' : 'New alert',
    [
      createLabel('Title', titleInput),
      queryBox.element,
      createElement(
        'div',
        'muted',
        'Each row of the result is one alert, and its group keys are the labels. Put the condition in HAVING.',
      ),
      createElement(
        'div',
        'row',
        createLabel('Over the last', rangeInput),
        createLabel('Every', everyInput),
        createLabel('Fire after', forInput),
        createLabel('Wait for late events', delayInput),
      ),
      createElement(
        'div',
        'row',
        createLabel('Notify', destinationSelect),
        createLabel('URL', urlInput),
        createLabel('Labels', labelsInput),
      ),
      createLabel('Description', descriptionInput),
      testResult,
    ],
    submitRule,
    createButton('Test', runTest, { title: 'Show when it would have fired' }),
    testRangeSelect,
  );
  dialog.addEventListener('close', () => controller.abort());
  queryBox.setText(rule.sql);
}

/** @param {string} text A search or a statement. @param {string} table That of a search. */
export function openRuleEditorForSearch(text, table) {
  openRuleEditor(
    isSql(text) ? { ...defaultRule, sql: text } : { ...defaultRule, title: text || table, sql: buildRuleSql(table, text) },
  );
}

/** @param {Labels} matchers */
export function openSilenceEditor(matchers) {
  const id = generateId('silence');
  const [durationInput, commentInput] = [createInput('duration', '1h'), createInput('comment')];
  async function saveSilence() {
    const body = { matchers, duration: readDuration(durationInput), comment: commentInput.value };
    await requestJson('PUT', getSilencePath(id), { body });
    showToast(`Silenced for ${durationInput.value}`);
  }
  const explanation = createElement('p', '', `Send no new firing that has ${formatLabels(matchers)}.`);
  openFormDialog(
    'Silence',
    [explanation, createLabel('For', durationInput), createLabel('Comment', commentInput)],
    saveSilence,
  ).classList.add('narrow');
}
