/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { Dashboard } from './store.js' */
import { createCaveatNotice } from '../components/caveats.js';
import { createEmptyState, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { createButton, createElement, setChildren } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { formatRoute, navigateTo } from '../lib/route.js';
import { canEditDashboards } from '../lib/session.js';
import { openSettingsEditor } from './editor.js';
import { createDashboardInserter, defaultDashboard, listDashboards } from './store.js';

/** @type {Column<Dashboard>[]} */
const columns = [
  {
    title: 'Title',
    getValue: ({ title }) => title,
    renderCell: ({ id, title }) => createElement('a', { href: formatRoute('dashboards', id) }, formatValue(title)),
  },
  { title: 'Time range', getValue: ({ range }) => range || '15m' },
  { title: 'Refresh', getValue: ({ refresh_seconds }) => (refresh_seconds ? `${refresh_seconds} s` : 'off') },
  { title: 'Panels', getValue: ({ panels }) => panels.length },
];

function openNewDashboard() {
  const insertDashboard = createDashboardInserter();
  openSettingsEditor('New dashboard', defaultDashboard, async (settings) => {
    navigateTo(formatRoute('dashboards', await insertDashboard(settings)));
  });
}

/** @type {MountPage} */
export function mountDashboardList(container, _route, signal) {
  const body = createElement('div', 'page-body');
  container.append(
    createElement(
      'div',
      'toolbar',
      createElement('h1', 'grow', 'Dashboards'),
      canEditDashboards() && createButton('New dashboard', openNewDashboard, { class: 'primary' }),
    ),
    body,
  );
  reportErrors(body, signal, async () => {
    const { dashboards, staleReason } = await listDashboards(signal);
    setChildren(body, [
      staleReason && createCaveatNotice({ kind: 'stale', message: `This list may miss recent changes: ${staleReason}.` }),
      dashboards.length > 0
        ? createElement('div', 'card', createTable(columns, dashboards).element)
        : createEmptyState(
            'No dashboards yet',
            canEditDashboards() && createElement('p', '', 'Create one here, or save a query from the search page.'),
          ),
    ]);
  });
}
