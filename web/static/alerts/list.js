/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { Alert } from './store.js' */
import { createEmptyState } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { createButton, createElement } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { formatRoute } from '../lib/route.js';
import { canEditDashboards } from '../lib/session.js';
import { createPolledBody } from '../status/common.js';
import { defaultRule, openRuleEditor } from './editor.js';
import { createStateBadge } from './instances.js';
import { createSilenceCard } from './silences.js';

const stateOrder = ['firing', 'error', 'no_data', 'pending', 'ok'];

/** @type {Column<Alert>[]} */
const columns = [
  { title: 'State', getValue: ({ state }) => state, renderCell: ({ state }) => createStateBadge(state) },
  {
    title: 'Title',
    getValue: ({ title }) => title,
    renderCell: ({ id, title }) => createElement('a', { href: formatRoute('alerts', id) }, formatValue(title)),
  },
  { title: 'Firing', getValue: (alert) => alert.firing_count ?? 0 },
  { title: 'Schedule', getValue: ({ range, every }) => `last ${range}, every ${every}` },
  {
    title: 'Notifies',
    getValue: ({ webhook, alertmanager }) => (webhook ? 'webhook' : alertmanager ? 'Alertmanager' : 'nobody'),
  },
  { title: 'Problem', getValue: (alert) => alert.reason ?? alert.delivery_error ?? '' },
];

/** @type {MountPage} */
export function mountAlertList(container, _route, signal) {
  const table = createTable(columns, [], ({ id }) => id);
  const card = createElement('div', { class: 'card', hidden: true }, table.element);
  const emptyState = createEmptyState(
    'No alerts yet',
    canEditDashboards() && createElement('p', '', 'Create one here, or with Alert on the search page.'),
  );
  emptyState.hidden = true;
  /** @param {{alerts: Alert[]}} reply */
  function showAlerts({ alerts }) {
    card.hidden = alerts.length === 0;
    emptyState.hidden = alerts.length > 0;
    table.setRows(alerts.toSorted((a, b) => stateOrder.indexOf(a.state) - stateOrder.indexOf(b.state)));
  }
  container.append(
    createElement(
      'div',
      'toolbar',
      createElement('h1', 'grow', 'Alerts'),
      canEditDashboards() && createButton('New alert', () => openRuleEditor(defaultRule), { class: 'primary' }),
    ),
    createPolledBody('v1/alerts', [card, emptyState, createSilenceCard('', signal)], showAlerts, signal),
  );
}
