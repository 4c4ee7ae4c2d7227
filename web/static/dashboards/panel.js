/** @import { QueryUpdate, Stats } from '../lib/api.js' */
/** @import { Child } from '../lib/dom.js' */
/** @import { Value } from '../lib/json.js' */
/** @import { Interval } from '../lib/time.js' */
/** @import { Parameters, StatementResult } from '../search/run.js' */
/** @import { Comparison } from './comparison.js' */
/** @import { Panel } from './store.js' */
import { createCaveatBadge, createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createChart, createSeriesLegend } from '../components/chart.js';
import { createEventList } from '../components/event-list.js';
import { createEmptyState, createErrorNotice, getErrorMessage } from '../components/notice.js';
import { createProgressBadge } from '../components/progress.js';
import { createResultTable, renderValue } from '../components/table.js';
import { ApiError } from '../lib/api.js';
import { createElement, setChildren, setMeter } from '../lib/dom.js';
import { getResultEvents } from '../lib/event.js';
import { formatCount, formatMeasurement, formatValue } from '../lib/format.js';
import { convertToText, isNumeric, spellsNumber } from '../lib/json.js';
import { extractSeries, listValueIndexes } from '../lib/series.js';
import { shiftCurrentTime } from '../lib/sql.js';
import { formatTime, parseDuration } from '../lib/time.js';
import { getBucketMs, runStatement } from '../search/run.js';
import { addEarlierColumns, describeOffset, formatChange, listEarlierSeries, matchEarlierRows } from './comparison.js';

/** @type {[string, string][]} */
export const panelTypes = [
  ['line', 'Lines'],
  ['bar', 'Stacked bars'],
  ['stat', 'Single value'],
  ['top', 'Top list'],
  ['table', 'Table'],
];

const maxListRowCount = 200;

/** Returns a note if result has more rows than shownCount. @param {number} shownCount @param {StatementResult} result */
function createTruncationNote(shownCount, { rows }) {
  const text = `First ${formatCount(shownCount)} of ${formatCount(rows.length)} rows`;
  return rows.length > shownCount ? [createElement('div', 'truncation muted', text)] : [];
}

/** @param {Value | undefined} value @param {string | undefined} unit */
function formatStat(value, unit) {
  const isMeasurement = unit ? spellsNumber(value) : isNumeric(value);
  return isMeasurement ? formatMeasurement(Number(value), unit) : formatValue(value, 40) || '–';
}

/** The other columns are the value's label. A row without a value exists only in the earlier result.
 * @param {StatementResult} result @param {number} valueIndex @param {string | undefined} unit
 * @param {(Value[] | undefined)[]} [earlierRows] @param {string} [earlierLabel] */
function createTopList({ columns, rows, annotations }, valueIndex, unit, earlierRows, earlierLabel) {
  const visible = rows.slice(0, maxListRowCount);
  const maximum = Math.max(...visible.map((row) => Number(row[valueIndex])));
  const labelNames = columns.toSpliced(valueIndex, 1);
  return createElement(
    'div',
    'scroll',
    ...visible.map((row, index) => {
      const labels = row.toSpliced(valueIndex, 1);
      const label =
        labels.length === 1
          ? renderValue(labelNames[0], labels[0], annotations?.[index])
          : labels.map((part) => formatValue(part)).join(' · ');
      const value = Number(row[valueIndex]);
      const isEnded = row[valueIndex] === null;
      const cell = createElement(
        'span',
        { title: convertToText(row[valueIndex]) },
        isEnded ? '–' : formatMeasurement(value, unit),
      );
      const earlier = earlierRows?.[index]?.[valueIndex];
      const title = `${formatValue(earlier ?? 'Not listed')} ${earlierLabel}`;
      // A row that either result lacks may only lie beyond the statement's LIMIT, so it has no relative change.
      let changeText = earlier === undefined ? '–' : formatChange(value, earlier);
      if (isEnded) changeText = `was ${formatStat(earlier, unit)}`;
      const change = earlierRows && createElement('span', { class: 'muted change', title }, changeText);
      return setMeter(createElement('div', 'top-value', createElement('span', 'name', label), cell, change), value / maximum);
    }),
  );
}

/** Returns a panel that draws its query's result. A result that does not fit the panel's type is shown as a table.
 * offset, such as 7d, also runs the query over the range that lies so much earlier.
 * @param {Panel} panel
 * @param {{signal: AbortSignal, buttons?: Child[], onZoom?: (interval: Interval) => void, parameters?: Parameters,
 *   offset?: string}} options */
export function createPanel({ title, sql, type, unit, width }, { signal, buttons = [], onZoom, parameters, offset }) {
  const status = createElement('span', 'panel-status');
  const warnings = createElement('div', 'panel-warnings');
  const body = createElement('div', 'panel-body');
  const header = createElement(
    'div',
    'section-title',
    createElement('h2', '', formatValue(title)),
    status,
    createElement('span', 'hover-actions', ...buttons),
  );
  const element = createElement(
    'section',
    { class: `card panel ${type === 'stat' ? 'stat' : ''}`, 'aria-busy': 'true' },
    header,
    warnings,
    body,
  );
  element.dataset.width = String(Math.min(Math.max(width || 2, 1), 4));
  const chart = createChart(signal, onZoom);
  const legend = createElement('div');
  /** @type {ReturnType<typeof createResultTable> | undefined} */
  let table;
  let tableColumnCount = 0;
  /** outdatedReason is set once a later refresh has failed or is overdue.
   * @type {{stats: Stats, interval: Interval, loadedAtMs: number, outdatedReason?: string} | undefined} */
  let shownResult;
  /** Unlike shownResult, it is also set for a partial result. @type {Interval | undefined} */
  let shownInterval;

  /** @param {StatementResult} result @param {Interval} interval @param {Comparison} [comparison] @returns {HTMLElement[]} */
  function renderResult(result, interval, comparison) {
    if (result.rows.length === 0 && !comparison?.result.rows.length) return [createEmptyState('No data')];
    const match = comparison && matchEarlierRows(result, comparison);
    const valueIndex = (match?.valueIndexes ?? listValueIndexes(result)).at(-1);
    if (type === 'stat') {
      const statIndex = result.columns.findLastIndex((_, index) => !result.keyIndexes.includes(index));
      const value = result.rows.at(0)?.at(statIndex);
      const children = [createElement('div', { class: 'stat-value', title: formatValue(value) }, formatStat(value, unit))];
      if (comparison) {
        const earlier = (result.rows.length > 0 && match ? match.earlierRows : comparison.result.rows)[0]?.at(statIndex);
        const text = [formatChange(value, earlier), `${formatStat(earlier, unit)} ${comparison.label}`]
          .filter(Boolean)
          .join(' · ');
        children.push(createElement('div', 'muted change', text));
      }
      return [...children, ...createTruncationNote(1, result)];
    }
    if (type === 'line' || type === 'bar') {
      const stepMs = getBucketMs(interval);
      const plot = extractSeries(result, stepMs);
      const earlier = plot && comparison && listEarlierSeries(plot, comparison, stepMs, type === 'bar');
      if (plot && (result.rows.length > 0 || earlier?.earlierSeries.length)) {
        chart.setData({ type, unit, interval, earlierSeries: earlier?.earlierSeries, ...plot });
        const note = earlier?.earlierSeries.length ? `dashed: ${comparison?.label}` : `no data ${comparison?.label}`;
        const seriesLegend = createSeriesLegend({
          ...plot,
          series: [...plot.series, ...(earlier?.endedSeries ?? [])],
          omittedCount: plot.omittedCount + (earlier?.omittedCount ?? 0),
        });
        if (comparison) seriesLegend.append(createElement('span', 'faint', note));
        setChildren(legend, [seriesLegend]);
        return [chart.element, legend];
      }
    }
    const listed = { ...result, rows: match?.rows ?? result.rows };
    if (listed.rows.length === 0) return [createEmptyState('No data')];
    if (type === 'top' && valueIndex !== undefined && result.rows.every((row) => row[valueIndex] !== null)) {
      const topList = createTopList(listed, valueIndex, unit, match?.earlierRows, comparison?.label);
      return [topList, ...createTruncationNote(maxListRowCount, listed)];
    }
    const events = getResultEvents(result);
    if (events) {
      const list = createEventList({ columns: ['service'] });
      list.appendEvents(events.slice(0, maxListRowCount));
      return [createElement('div', 'scroll', list.element), ...createTruncationNote(maxListRowCount, result)];
    }
    const shown = comparison ? addEarlierColumns(result, comparison) : result;
    if (!table || tableColumnCount !== shown.columns.length)
      [table, tableColumnCount] = [createResultTable(shown.columns), shown.columns.length];
    table.setResult(shown);
    return [table.element];
  }

  /** @param {StatementResult} result @param {Interval} interval @param {Comparison} [comparison] */
  function showResult(result, interval, comparison) {
    const children = renderResult(result, interval, comparison);
    shownInterval = interval;
    const scrollTop = body.firstElementChild?.scrollTop ?? 0;
    if (children[0] !== body.firstElementChild) setChildren(body, children);
    children[0].scrollTop = scrollTop;
  }

  /** Shows a first load as it arrives. @param {Interval} interval @param {QueryUpdate} update @param {StatementResult} [partial] */
  function showUpdate(interval, update, partial) {
    setChildren(status, [createProgressBadge(update)]);
    if (partial?.rows.length) showResult(partial, interval);
  }

  /** A failure leaves the panel without a comparison. @param {Interval} interval @returns {Promise<Comparison | string | undefined>} */
  async function runComparison({ startMs, endMs }) {
    if (!offset) return undefined;
    const [offsetMs, label] = [parseDuration(offset), describeOffset(offset)];
    try {
      const earlierInterval = { startMs: startMs - offsetMs, endMs: endMs - offsetMs };
      return {
        result: await runStatement(shiftCurrentTime(sql, offsetMs), earlierInterval, signal, undefined, parameters),
        offsetMs,
        label,
      };
    } catch (error) {
      return `The comparison with ${label} failed: ${getErrorMessage(error)}.`;
    }
  }

  /** Marks the result on display with the time at which it was loaded. @param {string} reason */
  function markOutdated(reason) {
    if (!shownResult) return;
    shownResult.outdatedReason = reason;
    setChildren(status, [
      createCaveatBadge({ kind: 'stale', message: reason }),
      createElement('span', 'muted', `from ${formatTime(shownResult.loadedAtMs).slice(11, 19)}`),
    ]);
  }

  return {
    element,
    getShownResult: () => shownResult,
    getShownInterval: () => shownInterval,
    markOutdated,
    /** Keeps the error of an earlier refresh, which says more. */
    markOverdue: () => markOutdated(shownResult?.outdatedReason ?? 'the gateway has not answered the previous refresh yet'),
    /** Runs the query. After a temporary failure the last result stays, marked stale. @param {Interval} interval */
    async refreshPanel(interval) {
      try {
        const pendingComparison = runComparison(interval);
        const result = await runStatement(
          sql,
          interval,
          signal,
          shownResult ? undefined : showUpdate.bind(null, interval),
          parameters,
        );
        if (offset && !shownResult) showResult(result, interval);
        const comparison = await pendingComparison;
        signal.throwIfAborted();
        if (shownResult && body.querySelector('details[open]')) {
          setChildren(status, [createElement('span', 'badge', 'paused while an event is open')]);
          return;
        }
        // A column without an alias is named by its expression, which the shift of now() changes.
        if (typeof comparison === 'object') comparison.result.columns = result.columns;
        showResult(result, interval, typeof comparison === 'string' ? undefined : comparison);
        const caveats = listCaveats(result);
        if (typeof comparison === 'string') caveats.push({ kind: 'warning', message: comparison });
        setChildren(status, caveats.filter(({ kind }) => kind !== 'warning').map(createCaveatBadge));
        setChildren(warnings, caveats.filter(({ kind }) => kind === 'warning').map(createCaveatNotice));
        shownResult = { stats: result.stats, interval, loadedAtMs: Date.now() };
      } catch (error) {
        if (signal.aborted) return;
        if (shownResult && error instanceof ApiError && error.isRetryable) {
          markOutdated(getErrorMessage(error));
        } else {
          shownResult = shownInterval = undefined;
          for (const part of [status, warnings]) part.replaceChildren();
          setChildren(body, [createErrorNotice(error, sql)]);
        }
      } finally {
        element.removeAttribute('aria-busy');
      }
    },
  };
}
