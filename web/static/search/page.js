/** @import { FieldActions } from '../components/event-details.js' */
/** @import { QueryResult } from '../lib/api.js' */
/** @import { MountPage, Route } from '../lib/route.js' */
/** @import { Search } from './results.js' */
import { moveFocus } from '../components/event-list.js';
import { getErrorMessage } from '../components/notice.js';
import { createTimePicker } from '../components/time-picker.js';
import { openAddToDashboard } from '../dashboards/editor.js';
import { ApiError } from '../lib/api.js';
import { bindShortcuts, createButton, createElement, createSelect } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { copyLink, getRouteRange, updateParameters } from '../lib/route.js';
import { createSignalSource } from '../lib/schedule.js';
import { convertToBounds, resolveRange } from '../lib/time.js';
import { fetchEventTable, openExportDialog, tabulateResult } from './export.js';
import { createFieldCache } from './field-cache.js';
import { createFieldSidebar } from './field-sidebar.js';
import { createQueryBox } from './query-box.js';
import { createResults } from './results.js';
import { addFilter, buildCountSql, getSqlTable, isSql, tables } from './statement.js';

/** The columns parameter is a JSON array, because a field name can contain any separator.
 * @param {string | undefined} text @returns {string[] | undefined} */
function parseColumns(text) {
  try {
    return JSON.parse(text ?? '').map(String);
  } catch {
    return undefined;
  }
}

/** @type {MountPage} */
export function mountSearch(container, initialRoute, pageSignal) {
  const renewSignal = createSignalSource(pageSignal);
  let range = getRouteRange(initialRoute);
  /** @type {Search} */
  let search = { text: '', table: tables[0], interval: resolveRange({ from: '15m', to: '' }), isFollowing: false };
  /** @type {QueryResult | undefined} */
  let sqlResult;

  /** @type {FieldActions} */
  const fieldActions = {
    addFilter: (name, value, isNegated) => updateParameters({ q: addFilter(search.text, name, value, isNegated) }),
    toggleColumn(name) {
      const columns = results.getColumns();
      updateParameters({
        columns: JSON.stringify(columns.includes(name) ? columns.filter((other) => other !== name) : [...columns, name]),
      });
    },
  };
  /** Completion ignores the current search, so that it also offers what that search excludes. */
  function createCompletionCache() {
    return createFieldCache(
      () => ({ table: getSqlTable(queryBox.getText()) ?? search.table, ...convertToBounds(search.interval) }),
      pageSignal,
    );
  }
  let fieldCache = createCompletionCache();
  const queryBox = createQueryBox(
    { listFields: () => fieldCache.listFields(), listValues: (name) => fieldCache.listValues(name) },
    submitQuery,
    'level:error "timed out" http.status:>=500, or SELECT … FROM logs',
  );
  const tableSelect = createSelect(
    'Table',
    tables.map((name) => [name, name]),
    tables[0],
  );
  const timePicker = createTimePicker(pageSignal);
  const sidebar = createFieldSidebar(fieldActions);
  const results = createResults(fieldActions, pageSignal);
  const followButton = createButton('Follow', toggleFollow, { title: 'Show new events as they arrive (f)' });

  function submitQuery() {
    updateParameters({ q: queryBox.getText() });
  }

  function toggleFollow() {
    if (followButton.disabled) return;
    updateParameters({ q: queryBox.getText(), follow: search.isFollowing ? '' : '1', ...(range.to && { from: '', to: '' }) });
  }

  function exportResult() {
    const result = sqlResult;
    const filter = {
      table: search.table,
      search: search.text,
      ...convertToBounds(search.isFollowing ? resolveRange(range) : search.interval),
    };
    if (result) openExportDialog('Save all rows of this result.', async () => tabulateResult(result));
    else if (!isSql(search.text))
      openExportDialog('Save the matching events with all their fields, newest first.', (signal) =>
        fetchEventTable(filter, signal),
      );
  }

  function addToDashboard() {
    const { text, table } = search;
    const panel = isSql(text)
      ? { title: '', sql: text, type: 'table' }
      : { title: text || table, sql: buildCountSql(table, text), type: 'bar' };
    openAddToDashboard({ ...panel, width: 2 }, range);
  }

  /** @param {Route} route */
  async function runSearch(route) {
    const signal = renewSignal();
    const { q: text = '', table: tableParameter = '', follow, columns } = route.parameters;
    const isSqlText = isSql(text);
    const table = (isSqlText && getSqlTable(text)) || (tables.includes(tableParameter) ? tableParameter : tables[0]);
    range = getRouteRange(route);
    const isFollowing = Boolean(follow) && !isSqlText && !range.to;
    document.title = `${formatValue(text, 60) || 'Search'} · Zorvane`;
    queryBox.setText(text);
    timePicker.setRange(range);
    tableSelect.value = table;
    tableSelect.disabled = followButton.disabled = isSqlText;
    followButton.setAttribute('aria-pressed', String(isFollowing));
    results.setLoading(true);
    sqlResult = undefined;
    try {
      search = { text, table, interval: resolveRange(range), columns: parseColumns(columns), isFollowing };
      fieldCache = createCompletionCache();
      sidebar
        .loadFields({ table, search: isSqlText ? '' : text, ...convertToBounds(search.interval) }, signal)
        .catch((error) => signal.aborted || sidebar.showMessage(getErrorMessage(error)));
      if (isSqlText) sqlResult = await results.showSql(search, signal);
      else await results.showSearch(search, signal);
      if (!signal.aborted) results.setLoading(false);
    } catch (error) {
      if (signal.aborted) return;
      if (!isSqlText) {
        // The histogram and the sidebar would only repeat the error.
        renewSignal();
        sidebar.showMessage('No fields');
      }
      results.setLoading(false);
      results.showError(error, text);
      if (error instanceof ApiError && error.position > 0) queryBox.markError(error.position);
    }
  }

  tableSelect.addEventListener('change', () =>
    updateParameters({ q: queryBox.getText(), table: tableSelect.value, columns: '' }),
  );
  bindShortcuts(
    {
      '/': queryBox.focusInput,
      r: submitQuery,
      f: toggleFollow,
      e: exportResult,
      s: () => copyLink(range),
      j: () => moveFocus(results.element, '.event > summary', 1),
      k: () => moveFocus(results.element, '.event > summary', -1),
    },
    pageSignal,
  );
  container.classList.add('search-page');
  container.append(
    createElement(
      'div',
      'toolbar',
      tableSelect,
      queryBox.element,
      createButton('Run', submitQuery, { class: 'primary', title: 'Run (Enter)' }),
      timePicker.element,
      followButton,
      createElement(
        'div',
        'button-group',
        createButton('Link', () => copyLink(range), { title: 'Copy a link with a fixed time range (s)' }),
        createButton('Export', exportResult, { title: 'Export as CSV or NDJSON (e)' }),
        createButton('Save', addToDashboard, { title: 'Add to a dashboard' }),
      ),
    ),
    sidebar.element,
    results.element,
  );
  runSearch(initialRoute);
  return { update: runSearch };
}
