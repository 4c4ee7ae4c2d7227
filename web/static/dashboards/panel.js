/** @import { QueryResult } from '../lib/api.js' */
/** @import { Child } from '../lib/dom.js' */
/** @import { Interval } from '../lib/time.js' */
/** @import { Panel } from './store.js' */
import { createChart, createSeriesLegend } from '../components/chart.js';
import { createEventList } from '../components/event-list.js';
import { createEmptyState, createErrorNotice, createStaleBadge, getErrorMessage } from '../components/notice.js';
import { createResultTable, renderValue } from '../components/table.js';
import { ApiError } from '../lib/api.js';
import { createElement, setChildren, setMeter } from '../lib/dom.js';
import { getResultEvents } from '../lib/event.js';
import { formatMeasurement, formatValue } from '../lib/format.js';
import { convertToText, isNumeric } from '../lib/json.js';
import { extractSeries } from '../lib/series.js';
import { formatTime } from '../lib/time.js';
import { getBucketMs, runStatement } from '../search/run.js';

/** @type {[string, string][]} */
export const panelTypes = [
  ['line', 'Lines'],
  ['bar', 'Stacked bars'],
  ['stat', 'Single value'],
  ['top', 'Top list'],
  ['table', 'Table'],
];

const maxListRowCount = 200;

/** The last column is the value, and the others are its label. @param {QueryResult} result @param {string | undefined} unit */
function createTopList({ columns, rows }, unit) {
  const visible = rows.slice(0, maxListRowCount);
  const maximum = Math.max(...visible.map((row) => Number(row.at(-1))));
  return createElement(
    'div',
    'scroll',
    ...visible.map((row) => {
      const label =
        row.length === 2
          ? renderValue(columns[0], row[0])
          : row
              .slice(0, -1)
              .map((value) => formatValue(value))
              .join(' · ');
      const value = createElement('span', { title: convertToText(row.at(-1)) }, formatMeasurement(Number(row.at(-1)), unit));
      return setMeter(
        createElement('div', 'top-value', createElement('span', 'name', label), value),
        Number(row.at(-1)) / maximum,
      );
    }),
  );
}

/** Returns a panel that draws its query's result. A result that does not fit the panel's type is shown as a table.
 * @param {Panel} panel
 * @param {{signal: AbortSignal, buttons?: Child[], onZoom?: (interval: Interval) => void}} options */
export function createPanel({ title, sql, type, unit, width }, { signal, buttons = [], onZoom }) {
  const status = createElement('span', 'panel-status');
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
    body,
  );
  element.dataset.width = String(Math.min(Math.max(width || 2, 1), 4));
  const chart = createChart(signal, onZoom);
  const legend = createElement('div');
  /** @type {ReturnType<typeof createResultTable> | undefined} */
  let table;
  let updatedAtMs = 0;

  /** @param {QueryResult} result @param {Interval} interval @returns {HTMLElement[]} */
  function renderResult(result, interval) {
    if (result.rows.length === 0) return [createEmptyState('No data')];
    if (type === 'stat') {
      const value = result.rows[0].at(-1);
      const text = isNumeric(value) ? formatMeasurement(Number(value), unit) : formatValue(value, 40) || '–';
      return [createElement('div', { class: 'stat-value', title: formatValue(value) }, text)];
    }
    if (type === 'line' || type === 'bar') {
      const plot = extractSeries(result, getBucketMs(interval));
      if (plot) {
        chart.setData({
          type,
          unit,
          interval,
          series: plot.series,
          stepMs: sql.includes('$interval') ? getBucketMs(interval) : plot.stepMs,
        });
        setChildren(legend, [createSeriesLegend(plot)]);
        return [chart.element, legend];
      }
    }
    if (type === 'top' && result.rows.every((row) => isNumeric(row.at(-1)))) return [createTopList(result, unit)];
    const events = getResultEvents(result);
    if (events) {
      // A refresh does not close the event that the user is reading.
      if (body.querySelector('details[open]')) return /** @type {HTMLElement[]} */ ([...body.children]);
      const list = createEventList({ columns: ['service'] });
      list.appendEvents(events.slice(0, maxListRowCount));
      return [createElement('div', 'scroll', list.element)];
    }
    table ??= createResultTable(result.columns);
    table.setRows(result.rows);
    return [table.element];
  }

  /** Marks the result on display with the time at which it was loaded. @param {string} reason */
  function markOutdated(reason) {
    if (updatedAtMs === 0) return;
    setChildren(status, [
      createStaleBadge(reason),
      createElement('span', 'muted', `from ${formatTime(updatedAtMs).slice(11, 19)}`),
    ]);
  }

  return {
    element,
    markOutdated,
    /** Runs the query, and reports whether the snapshot was stale. After a temporary failure the last result stays, marked stale.
     * @param {Interval} interval */
    async refreshPanel(interval) {
      try {
        const result = await runStatement(sql, interval, signal);
        const children = renderResult(result, interval);
        const scrollTop = body.firstElementChild?.scrollTop ?? 0;
        if (children[0] !== body.firstElementChild) setChildren(body, children);
        children[0].scrollTop = scrollTop;
        setChildren(status, [result.stats.stale && createStaleBadge()]);
        updatedAtMs = Date.now();
        return result.stats.stale;
      } catch (error) {
        if (signal.aborted) return false;
        if (updatedAtMs > 0 && error instanceof ApiError && error.isRetryable) {
          markOutdated(getErrorMessage(error));
        } else {
          updatedAtMs = 0;
          status.replaceChildren();
          setChildren(body, [createErrorNotice(error, sql)]);
        }
        return false;
      } finally {
        element.removeAttribute('aria-busy');
      }
    },
  };
}
