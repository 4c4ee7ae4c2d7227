/** @import { FieldActions } from '../components/event-details.js' */
/** @import { MountPage, Route } from '../lib/route.js' */
/** @import { Search } from './results.js' */
import { openRuleEditorForSearch } from '../alerts/editor.js';
import { moveFocus } from '../components/event-list.js';
import { getErrorMessage } from '../components/notice.js';
import { createTableSelect } from '../components/table-select.js';
import { createTimePicker, zoomTo } from '../components/time-picker.js';
import { openAddToDashboard } from '../dashboards/editor.js';
import { ApiError } from '../lib/api.js';
import { bindShortcuts, copyText, createButton, createElement, showToast } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { takeListPosition } from '../lib/list-position.js';
import { copyLink, getRoute, getRouteRange, updateParameters } from '../lib/route.js';
import { createSignalSource } from '../lib/schedule.js';
import { canEditDashboards } from '../lib/session.js';
import { tables } from '../lib/tables.js';
import { convertToBounds, convertToRange, formatTime, resolveRange } from '../lib/time.js';
import { getDraft, saveDraft } from '../lib/views.js';
import { openContextDialog } from './context.js';
import { openDifferencesDialog } from './differences.js';
import { fetchEventTable, openExportDialog, tabulateResult } from './export.js';
import { createFieldCache } from './field-cache.js';
import { createFieldSidebar } from './field-sidebar.js';
import { openPatternsDialog } from './patterns.js';
import { createQueryBox } from './query-box.js';
import { createResults } from './results.js';
import { openSavedSearches } from './saved.js';
import { getPinnedInterval, listDelayedEvents } from './shown-range.js';
import { addFilter, addTimeFilter, buildCountSql, getSqlTable, isSql } from './statement.js';

/** The columns parameter is a JSON array, because a field name can contain any separator.
 * @param {string | undefined} text @returns {string[] | undefined} */
function parseColumns(text) {
  try {
    return JSON.parse(text ?? '').map(String);
  } catch {
    return undefined;
  }
}

/** @param {Route} route */
function findTable({ parameters: { q: text = '', table } }) {
  return (isSql(text) && getSqlTable(text)) || table || tables[0];
}

/** Says what the sidebar counts, unless that is the result of search. @param {Search} search */
function describeFieldScope({ text, table, interval, isFollowing }) {
  if (isSql(text)) return `Counts of all events of ${table} in the time range, not of the statement's result`;
  return isFollowing ? `Counts up to ${formatTime(interval.endMs).slice(11, 19)}` : '';
}

/** @type {MountPage} */
export function mountSearch(container, initialRoute, pageSignal) {
  const renewSignal = createSignalSource(pageSignal);
  let range = getRouteRange(initialRoute);
  /** @type {Search} */
  let search = { text: '', table: tables[0], interval: resolveRange({ from: '15m', to: '' }), isFollowing: false };

  /** @type {FieldActions} */
  const fieldActions = {
    addFilter(name, value, isNegated, isInLine, isShadowed) {
      try {
        updateParameters({ q: addFilter(queryBox.getText(), name, value, isNegated, isInLine, isShadowed, search.table) });
      } catch (error) {
        showToast(getErrorMessage(error));
      }
    },
    showContext: (event, occurrence) => openContextDialog(search.table, event, occurrence),
    toggleColumn(name) {
      const columns = results.getColumns();
      submitQuery({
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
  const tableSelect = createTableSelect(pageSignal, () => {
    if (findTable(getRoute()) !== search.table) runSearch(getRoute());
  });
  const timePicker = createTimePicker(submitQuery, pageSignal);
  const sidebar = createFieldSidebar(fieldActions);
  const results = createResults(fieldActions, (interval) => zoomTo(interval, submitQuery), pageSignal);
  const followButton = createButton('Follow', toggleFollow, { title: 'Show new events as they arrive (f)' });
  const differencesButton = createButton(
    'Differences',
    () => openDifferencesDialog(search.table, search.text, getShownInterval()),
    { title: 'List the values that distinguish these events from the others' },
  );
  const patternsButton = createButton('Patterns', () => openPatternsDialog(search.table, search.text, getShownInterval()), {
    title: 'Group the messages, and compare them with an earlier range',
  });

  /** Every control runs the text in the query box, so that none discards it. @param {Route['parameters']} [changes] */
  function submitQuery(changes) {
    updateParameters({ q: queryBox.getText(), ...changes });
  }

  function getShownInterval() {
    return search.isFollowing ? { startMs: search.interval.startMs, endMs: Date.now() } : search.interval;
  }

  function toggleFollow() {
    if (followButton.disabled) return;
    submitQuery({ follow: search.isFollowing ? '' : '1', ...(range.to && { from: '', to: '' }) });
  }

  /** A range in the past is kept as the user chose it. */
  function copyResultLink() {
    const shown = results.getShownResult();
    if (!shown) return copyText(location.href, 'Link');
    const interval = getPinnedInterval(shown);
    const delayedTimes = listDelayedEvents(shown).map(({ time }) => time);
    if (delayedTimes.length > 0) {
      const startMs = Math.min(...delayedTimes.map(Date.parse));
      return copyLink({ ...interval, startMs }, { q: addTimeFilter(search.text, convertToBounds(interval).start, delayedTimes) });
    }
    const reachesPresent = !range.to || range.to === 'now' || search.interval.endMs > Date.now();
    return copyLink(reachesPresent ? interval : search.interval);
  }

  function exportResult() {
    const shown = results.getShownResult();
    const sqlResult = shown?.sqlResult;
    if (!shown) showToast('There is no result to export: the query has failed, or is still running');
    else if (sqlResult) openExportDialog('Save all rows of this result.', async () => tabulateResult(sqlResult));
    else
      openExportDialog('Save the events of this list and the older matches, with all their fields.', (signal) =>
        fetchEventTable(shown, signal),
      );
  }

  function showSavedSearches() {
    openSavedSearches({
      text: queryBox.getText(),
      table: search.table,
      range,
      columns: parseColumns(getRoute().parameters.columns),
    });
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
    const { q: text = '', follow, columns } = route.parameters;
    const isSqlText = isSql(text);
    const table = findTable(route);
    range = getRouteRange(route);
    const isFollowing = Boolean(follow) && !isSqlText && !range.to;
    document.title = `${formatValue(text, 60) || 'Search'} · Zorvane`;
    queryBox.setText(text);
    timePicker.setRange(range);
    tableSelect.selectTable(table);
    tableSelect.element.disabled = followButton.disabled = patternsButton.disabled = differencesButton.disabled = isSqlText;
    followButton.setAttribute('aria-pressed', String(isFollowing));
    results.setLoading(true);
    sidebar.markOutdated();
    try {
      const position = takeListPosition();
      const interval = position?.interval ?? resolveRange(range);
      search = { text, table, interval, columns: parseColumns(columns), isFollowing, position };
      // The range of a followed search keeps its start, and grows.
      if (isFollowing) timePicker.setRange({ ...convertToRange(interval), to: '' });
      fieldCache = createCompletionCache();
      sidebar
        .loadFields(
          { table, search: isSqlText ? '' : text, ...convertToBounds(search.interval) },
          describeFieldScope(search),
          signal,
        )
        .catch((error) => signal.aborted || sidebar.showMessage(getErrorMessage(error)));
      if (isSqlText) await results.showSql(search, signal);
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

  tableSelect.element.addEventListener('change', () => submitQuery({ table: tableSelect.element.value, columns: '' }));
  bindShortcuts(
    {
      '/': queryBox.focusInput,
      r: submitQuery,
      f: toggleFollow,
      e: exportResult,
      s: copyResultLink,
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
      tableSelect.element,
      queryBox.element,
      createButton('Run', submitQuery, { class: 'primary', title: 'Run (Enter)' }),
      timePicker.element,
      followButton,
      patternsButton,
      differencesButton,
      createElement(
        'div',
        'button-group',
        createButton('Link', copyResultLink, { title: 'Copy a link with a fixed time range (s)' }),
        createButton('Export', exportResult, { title: 'Export as CSV or NDJSON (e)' }),
        createButton('Searches', showSavedSearches, { title: 'Open a saved search, or save this one' }),
        canEditDashboards() && createButton('Save', addToDashboard, { title: 'Add to a dashboard' }),
        canEditDashboards() &&
          createButton('Alert', () => openRuleEditorForSearch(queryBox.getText(), search.table), {
            title: 'Be notified when it matches',
          }),
      ),
    ),
    sidebar.element,
    results.element,
  );
  runSearch(initialRoute);
  queryBox.setText(getDraft('search', queryBox.getText()));
  pageSignal.addEventListener('abort', () => saveDraft('search', search.text, queryBox.getText()));
  return { update: runSearch };
}
