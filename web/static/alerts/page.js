/** @import { MountPage } from '../lib/route.js' */
/** @import { Alert, Instance } from './store.js' */
import { getErrorMessage } from '../components/notice.js';
import { requestJson } from '../lib/api.js';
import { createButton, createElement, setChildren, showToast } from '../lib/dom.js';
import { formatQuantity, formatValue } from '../lib/format.js';
import { formatRoute, navigateTo } from '../lib/route.js';
import { canEditDashboards } from '../lib/session.js';
import { createCard, createPolledBody } from '../status/common.js';
import { defaultRule, openRuleEditor, openSilenceEditor } from './editor.js';
import { createInstanceTable, createStateBadge, createWarnings, formatSeconds } from './instances.js';
import { createSilenceCard } from './silences.js';
import { getAlertPath, readRule } from './store.js';

/** @param {Alert} alert */
function listProblems(alert) {
  return [
    alert.reason && `Not evaluated: ${alert.reason}. Firing alerts stay firing.`,
    alert.delivery_error &&
      `${formatQuantity(alert.undelivered_count ?? 0, 'notification')} not delivered yet: ${alert.delivery_error}.`,
    !alert.webhook && !alert.alertmanager && 'This alert notifies nobody.',
    Boolean(alert.truncated_count) &&
      `${formatQuantity(Number(alert.truncated_count), 'further row')} not tracked: group by fewer values.`,
    ...(alert.warnings ?? []),
  ];
}

/** @param {() => Promise<unknown>} action */
function reportFailure(action) {
  return () => action().catch((error) => showToast(getErrorMessage(error)));
}

/** @type {MountPage} */
export function mountAlert(container, { id }, signal) {
  let rule = defaultRule;
  const [heading, notices, definition] = [
    createElement('h1', 'grow row'),
    createElement('div', 'stack'),
    createElement('div', 'stack rule'),
  ];
  /** @param {Instance} instance */
  function createSilenceButton({ state, labels, erased }) {
    return (
      canEditDashboards() &&
      state !== 'resolved' &&
      !erased &&
      createButton('Silence', () => openSilenceEditor({ alertname: id, ...labels }))
    );
  }
  const [activeTable, historyTable] = [0, 1].map(() => createInstanceTable(() => rule, createSilenceButton));
  const cards = [
    createCard('Active', activeTable.element),
    createCard('History', historyTable.element),
    createCard('Rule', definition),
  ];
  const [activeCard, historyCard, ruleCard] = cards;
  for (const card of cards) card.hidden = true;
  let shownDefinition = '';

  /** @param {Alert} alert */
  function showAlert(alert) {
    if (rule === defaultRule) createPolledBody(`${getAlertPath(id)}/history`, [], showHistory, signal);
    rule = alert;
    document.title = `${formatValue(alert.title, 60)} · Zorvane`;
    const evaluated =
      alert.evaluated_through && createElement('span', 'muted', `as of ${formatSeconds(alert.evaluated_through)}`);
    setChildren(heading, [formatValue(alert.title), createStateBadge(alert.state), evaluated]);
    setChildren(notices, createWarnings(listProblems(alert)));
    activeTable.setRows(alert.instances ?? []);
    [activeCard.hidden, ruleCard.hidden] = [!alert.instances, false];
    const schedule = `Over the last ${alert.range}, every ${alert.every}${alert.for === '0s' ? '' : `, firing after ${alert.for}`}.`;
    // Replacing equal text would clear the user's selection.
    if (shownDefinition === (shownDefinition = JSON.stringify([alert.description, alert.sql, schedule]))) return;
    setChildren(definition, [
      alert.description && createElement('p', '', alert.description),
      createElement('div', 'monospace', alert.sql),
      createElement('p', 'muted', schedule),
    ]);
  }

  /** @param {{instances: Instance[]}} reply */
  function showHistory({ instances }) {
    const resolved = instances.filter(({ state }) => state === 'resolved');
    historyTable.setRows(resolved);
    historyCard.hidden = resolved.length === 0;
  }

  async function editRule() {
    const stored = await readRule(id);
    openRuleEditor(stored.rule, stored.entityTag);
  }

  async function deleteRule() {
    if (!confirm(`Delete the alert "${rule.title}" and its history?`)) return;
    await requestJson('DELETE', getAlertPath(id), { attemptCount: 1 });
    navigateTo(formatRoute('alerts'));
  }

  const buttons = [
    createButton('Silence', () => openSilenceEditor({ alertname: id })),
    createButton('Edit', reportFailure(editRule)),
    createButton('Delete', reportFailure(deleteRule), { class: 'danger' }),
  ];
  container.append(
    createElement('div', 'toolbar', heading, ...(canEditDashboards() ? buttons : [])),
    createPolledBody(
      getAlertPath(id),
      [notices, ruleCard, activeCard, createSilenceCard(id, signal), historyCard],
      showAlert,
      signal,
    ),
  );
}
