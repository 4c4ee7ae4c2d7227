// The area under the query box: a status line, a chart, and events or a table.

/** @import { FieldActions } from '../components/event-details.js' */
/** @import { QueryResult, QueryUpdate, Stats } from '../lib/api.js' */
/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { ListPosition } from '../lib/list-position.js' */
/** @import { Interval } from '../lib/time.js' */
/** @import { StatementResult } from './run.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createChart, createLegend, createSeriesLegend } from '../components/chart.js';
import { createEventList } from '../components/event-list.js';
import { createEmptyState, createErrorNotice, reportErrors } from '../components/notice.js';
import { createProgressNotice } from '../components/progress.js';
import { createResultTable } from '../components/table.js';
import { runQuery } from '../lib/api.js';
import { createButton, createElement, setChildren, showToast } from '../lib/dom.js';
import { getResultEvents } from '../lib/event.js';
import { formatBytes, formatCount, formatDuration, formatQuantity } from '../lib/format.js';
import { stringifyJson } from '../lib/json.js';
import { restoreListPosition, trackListPosition } from '../lib/list-position.js';
import { runPeriodically, waitFor } from '../lib/schedule.js';
import { extractSeries, findPartialTimes } from '../lib/series.js';
import { hasAscendingTimeOrder, hasIndependentRows } from '../lib/sql.js';
import { convertToBounds, formatTime, isTimestamp } from '../lib/time.js';
import { followEvents } from './follow.js';
import { getBucketMs, relocateError, runStatement } from './run.js';
import { getPinnedInterval } from './shown-range.js';
import {
  buildEventsSql,
  buildExtentSql,
  buildHighlightPattern,
  buildHistogramSql,
  expandInterval,
  getSearchPosition,
  isSql,
  resemblesSql,
} from './statement.js';

/** @typedef {{text: string, table: string, interval: Interval, columns?: string[], isFollowing: boolean, position?: ListPosition}} Search */
/** What is on the screen: the result of SQL, or the loaded events of a search, newest first.
 * @typedef {{search: Search, sqlResult?: QueryResult, events: TelemetryEvent[], hasOlderEvents: boolean}} ShownResult */

const pageEventCount = 200;
const maxRowCount = 5000;
const maxFollowedRowCount = 1000;
const histogramRefreshMs = 5000;

/** Returns the usual columns that at least one of events has. @param {TelemetryEvent[]} events */
function chooseColumns(events) {
  const names = ['level', 'service', ...(events.some(({ fields }) => fields.has('message')) ? [] : ['duration_ms', 'trace_id'])];
  /** @param {TelemetryEvent} event @param {string} name */
  const hasColumn = ({ fields, annotation }, name) => fields.has(name) || Object.hasOwn(annotation, name);
  return names.filter((name) => events.some((event) => hasColumn(event, name)));
}

/** @param {Stats} stats */
function describeStats({ elapsed_ms, rows_scanned, bytes_read }) {
  return `${formatDuration(elapsed_ms)} · scanned ${formatQuantity(rows_scanned, 'row')}, ${formatBytes(bytes_read)}`;
}

/** @param {FieldActions} actions @param {(interval: Interval) => void} onZoom @param {AbortSignal} pageSignal */
export function createResults(actions, onZoom, pageSignal) {
  const [total, legend, live, statistics] = ['total', '', 'row', 'statistics muted'].map((className) =>
    createElement('div', className),
  );
  const chart = createChart(pageSignal, onZoom);
  const [caveats, overflowNotice, notice] = [createElement('div'), createElement('div'), createElement('div')];
  const progress = createElement('div');
  /** The JSON of the partial rows on the screen. */
  let shownPartialRows = '';
  /** The latest reply behind each part of the page. @type {Map<string, {stats: Stats, warnings?: string[]}>} */
  const replies = new Map();
  const body = createElement('div', 'result-body');
  const element = createElement(
    'section',
    'results',
    createElement('div', 'status-line', total, legend, live, statistics),
    chart.element,
    progress,
    caveats,
    overflowNotice,
    notice,
    body,
  );
  /** @type {string[]} */
  let columns = [];
  /** Unset while a search loads, and after an error. @type {(() => ShownResult) | undefined} */
  let describeShownResult;

  /** The latest count of a search's events, which covers interval. @type {{count: number, interval: Interval} | undefined} */
  let counted;

  trackListPosition(body, () => {
    const shown = describeShownResult?.();
    return shown && !shown.search.isFollowing ? getPinnedInterval(shown) : undefined;
  });

  /** Adds the events that following has put on the screen outside the counted interval. */
  function showTotal() {
    if (!counted) return;
    const { startMs, endMs } = counted.interval;
    const times = (describeShownResult?.().events ?? []).map(({ time }) => Date.parse(time));
    total.textContent = formatQuantity(counted.count + times.filter((time) => time < startMs || time >= endMs).length, 'event');
  }

  function resetBody() {
    progress.replaceChildren();
    body.scrollTop = 0;
    body.classList.remove('outdated');
  }

  /** @param {Stats} stats */
  function showStats(stats) {
    statistics.textContent = describeStats(stats);
  }

  /** @param {'histogram' | 'rows' | 'next page'} part @param {{stats: Stats, warnings?: string[]}} reply */
  function showCaveats(part, { stats, warnings = replies.get(part)?.warnings }) {
    replies.set(part, { stats, warnings });
    setChildren(caveats, listCaveats(...replies.values()).map(createCaveatNotice));
  }

  /** Shows the progress of the rows' query, and the rows so far. While one is open, they stay.
   * @param {Search} search @param {RegExp | undefined} highlight @param {QueryUpdate} update */
  function showUpdate(search, highlight, update) {
    setChildren(progress, [createProgressNotice(update)]);
    const rows = update.result?.rows.length ? stringifyJson(update.result.rows) : shownPartialRows;
    if (!update.result || rows === shownPartialRows || (shownPartialRows && body.querySelector('details[open]'))) return;
    shownPartialRows = rows;
    body.classList.remove('outdated');
    const events = getResultEvents(update.result);
    if (events) {
      const list = createEventList({ columns: search.columns ?? chooseColumns(events), highlight, actions });
      list.appendEvents(events.slice(0, pageEventCount));
      setChildren(body, [list.element]);
    } else {
      const table = createResultTable(update.result.columns);
      table.setResult(update.result);
      setChildren(body, [table.element]);
    }
  }

  /** While following, the chart extends to the present, and the count to the newest event on the screen.
   * @param {Search} search @param {AbortSignal} signal */
  async function loadHistogram(search, signal) {
    const interval = search.isFollowing
      ? { ...search.interval, endMs: Math.max(Date.now(), search.interval.endMs) }
      : search.interval;
    const shown = search.isFollowing && describeShownResult?.();
    const countedInterval = shown ? { ...interval, endMs: Math.min(getPinnedInterval(shown).endMs, interval.endMs) } : interval;
    const { sql } = expandInterval(buildHistogramSql(search.table, search.text), getBucketMs(interval));
    const result = await runStatement(sql, countedInterval, signal, (_, partial) => {
      if (partial && !replies.has('histogram'))
        total.textContent = `${formatQuantity(drawHistogram(partial, interval), 'event')} so far`;
    });
    counted = { count: drawHistogram(result, interval), interval: countedInterval };
    showTotal();
    showStats(result.stats);
    // Its warnings would repeat those of the rows.
    showCaveats('histogram', { stats: result.stats });
  }

  /** Returns the number of events. @param {StatementResult} result @param {Interval} interval */
  function drawHistogram({ rows, annotations, wholeInterval }, interval) {
    const counts = rows.map(([time, , count], index) => ({
      timeMs: Date.parse(String(time)),
      count: Number(count),
      severity: annotations?.[index].severity ?? 'other',
    }));
    const series = Object.entries({ error: 'var(--error)', warn: 'var(--warn)', other: 'var(--bar)' })
      .map(([name, color]) => {
        const points = new Map();
        for (const { timeMs, count, severity } of counts) {
          if (severity === name) points.set(timeMs, (points.get(timeMs) ?? 0) + count);
        }
        return { name, color, points };
      })
      .filter(({ points }) => points.size > 0);
    const stepMs = getBucketMs(interval);
    const times = counts.map(({ timeMs }) => timeMs);
    const partialTimes = findPartialTimes(times, stepMs, wholeInterval);
    chart.setData({ type: 'bar', series, interval, stepMs, partialTimes });
    setChildren(legend, [series.length > 0 && createLegend({ series, partialTimes }, `per ${formatDuration(stepMs)}`)]);
    return counts.reduce((sum, { count }) => sum + count, 0);
  }

  /** Shows events, and more of them as the list scrolls.
   * @param {QueryResult} firstPage @param {((cursor: string) => Promise<QueryResult>) | undefined} loadPage Without it, nothing more is loaded.
   * @param {Search} search @param {RegExp | undefined} highlight @param {AbortSignal} signal */
  function showEvents(firstPage, loadPage, search, highlight, signal) {
    let pending = getResultEvents(firstPage) ?? [];
    let cursor = loadPage && firstPage.next_cursor;
    columns = search.columns ?? chooseColumns(pending);
    const isOldestFirst = isSql(search.text) && hasAscendingTimeOrder(search.text);
    const list = createEventList({ columns, highlight, isOldestFirst, actions });
    const moreButton = createButton('Load more', () => reportErrors(notice, signal, showNextPage), { class: 'more' });
    const footer = createElement('div', 'list-footer muted', moreButton);
    const observer = new IntersectionObserver((entries) => entries.at(-1)?.isIntersecting && moreButton.click(), {
      root: body,
      rootMargin: '400px',
    });

    let endText = loadPage ? 'End of results' : '';
    if (search.isFollowing && firstPage.next_cursor) endText = 'Stop following to see older events.';

    async function showNextPage() {
      moreButton.disabled = true;
      try {
        if (pending.length === 0 && cursor && loadPage) {
          const page = await loadPage(cursor);
          [pending, cursor] = [getResultEvents(page) ?? [], page.next_cursor];
          showCaveats('next page', { stats: page.stats });
        }
        list.appendEvents(pending.splice(0, pageEventCount));
      } finally {
        moreButton.disabled = false;
      }
      if (pending.length === 0 && !cursor) footer.textContent = endText;
      else if (list.getRowCount() >= maxRowCount)
        footer.textContent = `The list ends at ${formatCount(maxRowCount)} events. Narrow the search, or export it.`;
      // An observer reports changes only, and moreButton can still be in view. Observing it again reports its present state.
      observer.disconnect();
      if (!signal.aborted) observer.observe(moreButton);
    }

    describeShownResult = () => ({
      search,
      events: [...list.listEvents(), ...pending],
      hasOlderEvents: Boolean(cursor) || search.isFollowing,
    });
    setChildren(body, [list.element, footer]);
    reportErrors(notice, signal, async () => {
      do await showNextPage();
      while (list.getRowCount() < (search.position?.rowCount ?? 0) && (pending.length > 0 || cursor));
      if (search.position) await restoreListPosition(body, search.position);
    });
    signal.addEventListener('abort', () => observer.disconnect());
    return list;
  }

  /** @param {Search} search @param {AbortSignal} signal */
  function showEmptySearch({ table, text }, signal) {
    async function zoomToAllMatches() {
      const [[first, last]] = (await runQuery({ sql: buildExtentSql(table, text) }, signal)).rows;
      if (first === null) showToast(`No event in ${table} matches at any time`);
      else onZoom({ startMs: Date.parse(String(first)), endMs: Date.parse(String(last)) + 1000 });
    }
    setChildren(body, [
      createEmptyState(
        `No ${table} match in this time range`,
        createElement('p', '', 'New events take a few seconds to appear.'),
        createButton('Search all time', () => reportErrors(notice, signal, zoomToAllMatches)),
      ),
    ]);
  }

  /** While a row is open, new events are held back so that it does not move.
   * @param {ReturnType<typeof createEventList>} list @param {Search} search @param {number} snapshot @param {AbortSignal} signal */
  function startFollowing(list, { table, text }, snapshot, signal) {
    /** @type {TelemetryEvent[]} */
    let held = [];
    let receivedCount = list.getRowCount();
    /** @type {Parameters<typeof followEvents>[2]} */
    const handlers = {
      onEvents(events, stats) {
        receivedCount += events.length;
        held = [...events.reverse(), ...held].slice(0, maxFollowedRowCount);
        if (!list.hasOpenRow()) list.prependEvents(held.splice(0), maxFollowedRowCount);
        showTotal();
        const droppedCount = receivedCount - list.getRowCount() - held.length;
        const message = `Following keeps the latest ${formatCount(maxFollowedRowCount)} events, and has dropped ${formatCount(droppedCount)} from this list. Stop following to see them.`;
        setChildren(overflowNotice, [droppedCount > 0 && createCaveatNotice({ kind: 'warning', message })]);
        showCaveats('rows', { stats });
        let [severity, state] = listCaveats({ stats }).length > 0 ? ['warn', 'delayed'] : ['ok', 'live'];
        if (list.hasOpenRow()) [severity, state] = ['', 'paused while an event is open'];
        setChildren(live, [createElement('span', `badge ${severity}`, state)]);
      },
      onError: (error) =>
        setChildren(live, [createElement('span', { class: 'badge error', title: error.message }, 'reconnecting')]),
      onGap: () =>
        setChildren(notice, [
          createErrorNotice(`Following fell behind, and skipped events before ${formatTime(Date.now())}. Refresh to see them.`),
        ]),
    };
    reportErrors(notice, signal, () =>
      followEvents({ table, search: text }, snapshot, handlers, signal).finally(() => signal.aborted || live.replaceChildren()),
    );
  }

  /** Shows the result of search syntax. @param {Search} search @param {AbortSignal} signal */
  async function showSearch(search, signal) {
    const { table, text, interval, isFollowing } = search;
    const sql = buildEventsSql(table, text, pageEventCount);
    const { start, end } = convertToBounds(interval);
    /** @param {string} [cursor] */
    const loadPage = (cursor) =>
      runQuery(
        { sql, start, end: isFollowing ? undefined : end, cursor },
        signal,
        cursor ? undefined : showUpdate.bind(null, search, buildHighlightPattern(text)),
      );
    function refreshHistogram() {
      return loadHistogram(search, signal).catch((error) => {
        if (signal.aborted) return;
        counted = undefined;
        chart.setData(undefined);
        legend.replaceChildren();
        total.textContent = `No count: ${error.message}`;
      });
    }
    chart.element.hidden = false;
    const firstHistogram = refreshHistogram();
    const firstPage = await loadPage().catch((error) => {
      throw relocateError(error, (position) => getSearchPosition(sql, position));
    });
    const warnings = firstPage.warnings ?? [];
    if (resemblesSql(text)) warnings.push('This ran as a text search. An SQL statement has the form SELECT … FROM logs.');
    showCaveats('rows', { stats: firstPage.stats, warnings });
    resetBody();
    if (firstPage.rows.length === 0 && !isFollowing) {
      describeShownResult = () => ({ search, events: [], hasOlderEvents: false });
      showEmptySearch(search, signal);
    } else {
      const list = showEvents(firstPage, isFollowing ? undefined : loadPage, search, buildHighlightPattern(text), signal);
      if (isFollowing) startFollowing(list, search, firstPage.stats.snapshot, signal);
    }
    await firstHistogram;
    if (!isFollowing) return;
    showTotal();
    waitFor(histogramRefreshMs, signal).then(
      () => runPeriodically(refreshHistogram, histogramRefreshMs, signal),
      () => {},
    );
  }

  /** @param {Search} search @param {AbortSignal} signal */
  async function showSql(search, signal) {
    const { text, interval } = search;
    const result = await runStatement(text, interval, signal, (update) => showUpdate(search, undefined, update));
    const plot = result.rows.length > 1 ? extractSeries(result, getBucketMs(interval)) : null;
    chart.element.hidden = !plot;
    chart.setData(plot ? { type: 'line', interval, ...plot } : undefined);
    total.textContent = formatQuantity(result.rows.length, 'row');
    const isChartable = result.rows.length > 1 && result.keyIndexes.length > 0 && !isTimestamp(result.rows[0][0]);
    const hint = 'For a chart, select time_bucket($interval, _time) first, and group by it';
    setChildren(legend, [plot ? createSeriesLegend(plot) : isChartable && createElement('span', 'faint', hint)]);
    showStats(result.stats);
    showCaveats('rows', result);
    resetBody();
    if (result.rows.length === 0) {
      setChildren(body, [createEmptyState('No rows in this time range')]);
    } else if (getResultEvents(result)) {
      // The statement's own LIMIT ends the list.
      showEvents(result, undefined, search, undefined, signal);
    } else {
      const table = createResultTable(result.columns);
      table.setResult(result);
      setChildren(body, [table.element]);
      if (search.position) await restoreListPosition(body, search.position);
    }
    // Rows that may depend on later events must not shorten the range.
    const events = (hasIndependentRows(text) && getResultEvents(result)) || [];
    describeShownResult = () => ({ search, sqlResult: result, events, hasOlderEvents: false });
  }

  return {
    element,
    showSearch,
    showSql,
    getColumns: () => columns,
    getShownResult: () => describeShownResult?.(),
    /** Dims the previous result until the next one replaces it. @param {boolean} isLoading */
    setLoading(isLoading) {
      element.setAttribute('aria-busy', String(isLoading));
      body.classList.toggle('outdated', isLoading);
      if (!isLoading) return;
      describeShownResult = counted = undefined;
      shownPartialRows = '';
      replies.clear();
      for (const part of [progress, caveats, overflowNotice, notice, live]) part.replaceChildren();
    },
    /** @param {unknown} error @param {string} source */
    showError(error, source) {
      describeShownResult = undefined;
      for (const part of [total, legend, statistics, progress, caveats, body]) part.replaceChildren();
      chart.element.hidden = true;
      setChildren(notice, [createErrorNotice(error, source)]);
    },
  };
}
