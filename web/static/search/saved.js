// The dialog that lists, opens, saves and deletes a tenant's saved searches.

/** @import { TimeRange } from '../lib/time.js' */
import { createErrorNotice, reportErrors } from '../components/notice.js';
import { generateDocumentId } from '../dashboards/store.js';
import { requestJson } from '../lib/api.js';
import { createElement, createForm, createIconButton, createLabel, openDialog, setChildren } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { formatRoute } from '../lib/route.js';
import { canEditDashboards } from '../lib/session.js';
import { getTrailingDuration } from '../lib/time.js';
import { isSql } from './statement.js';

/** @typedef {{id: string, title: string, table?: string, search?: string, sql?: string, range?: string, columns?: string[]}} SavedSearch */

/** @param {SavedSearch} saved */
function formatSavedRoute({ table, search, sql, range, columns }) {
  return formatRoute('search', '', { q: sql ?? search, table, from: range, columns: columns && JSON.stringify(columns) });
}

/** @param {string} id */
function getPath(id) {
  return `v1/searches/${encodeURIComponent(id)}`;
}

/** Only a range that ends now is saved. @param {{text: string, table: string, range: TimeRange, columns?: string[]}} current */
export function openSavedSearches({ text, table, range, columns }) {
  const controller = new AbortController();
  const [list, notice] = [createElement('div', 'stack saved-searches'), createElement('div')];
  const titleInput = createElement('input', { name: 'title', required: true });
  const newId = generateDocumentId(); // A save that failed may be stored, so its repetition has the same ID.
  /** @type {SavedSearch[]} */
  let searches = [];

  /** @param {() => Promise<unknown>} action */
  function runAction(action) {
    action().catch((error) => setChildren(notice, [createErrorNotice(error)]));
  }

  /** @param {SavedSearch} saved */
  function createRow(saved) {
    async function deleteSearch() {
      if (!confirm(`Delete the saved search "${saved.title}"?`)) return;
      await requestJson('DELETE', getPath(saved.id), { attemptCount: 1 });
      await showList();
    }
    return createElement(
      'div',
      'row',
      createElement('a', { href: formatSavedRoute(saved) }, formatValue(saved.title, 80)),
      createElement('span', 'muted grow', formatValue(saved.sql ?? `${saved.table}: ${saved.search ?? ''}`, 100)),
      canEditDashboards() && createIconButton('×', 'Delete', () => runAction(deleteSearch)),
    );
  }

  async function showList() {
    ({ searches } = await requestJson('GET', 'v1/searches', { signal: controller.signal }));
    searches.sort((a, b) => a.title.localeCompare(b.title));
    setChildren(list, searches.length > 0 ? searches.map(createRow) : [createElement('p', 'muted', 'No saved searches yet.')]);
  }

  async function saveSearch() {
    const title = titleInput.value.trim();
    const namesake = searches.find((saved) => saved.title === title);
    if (namesake && !confirm(`Replace the saved search "${title}"?`)) return;
    const body = {
      title,
      ...(isSql(text) ? { sql: text } : { table, search: text }),
      range: getTrailingDuration(range),
      columns,
    };
    await requestJson('PUT', getPath(namesake?.id ?? newId), { body });
    dialog.close();
  }

  const dialog = openDialog(
    'Saved searches',
    createElement(
      'div',
      'stack',
      list,
      notice,
      canEditDashboards() &&
        createForm(
          'row',
          () => runAction(saveSearch),
          createLabel('Save the current search as', titleInput),
          createElement('button', 'primary', 'Save search'),
        ),
    ),
  );
  dialog.addEventListener('close', () => controller.abort());
  list.addEventListener('click', ({ target }) => target instanceof HTMLAnchorElement && dialog.close());
  reportErrors(list, controller.signal, showList);
}
