// The billable usage of one month: a tenant's own on the usage page, and that of all tenants on the cluster page.

/** @import { Column } from '../components/table.js' */
import { createChart } from '../components/chart.js';
import { createErrorNotice } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { requestJson, requestText } from '../lib/api.js';
import { createButton, createElement, createSelect, saveFile, setChildren } from '../lib/dom.js';
import { formatBytes, formatCount, formatFraction, getSeriesColor } from '../lib/format.js';
import { createSignalSource } from '../lib/schedule.js';
import { createCard } from './common.js';

/** @typedef {{tenant: string, table: string, hour: string, events: number, ingested_bytes: number, stored_bytes: number,
 *   stored_byte_hours: number, queries: number, read_bytes: number, cpu_seconds: number}} UsageRow */

const monthCount = 14;
const dayMs = 86_400_000;

/** @param {string} title @param {keyof UsageRow} name @param {(value: number) => string} formatNumber @returns {Column<UsageRow>} */
function defineCountColumn(title, name, formatNumber) {
  return { title, getValue: (row) => row[name], renderCell: (row) => formatNumber(Number(row[name])) };
}

/** @type {Column<UsageRow>[]} */
const columns = [
  { title: 'Tenant', getValue: ({ tenant }) => tenant },
  { title: 'Table', getValue: ({ table }) => table || '–' },
  defineCountColumn('Events', 'events', formatCount),
  defineCountColumn('Ingested', 'ingested_bytes', formatBytes),
  defineCountColumn('Stored (peak)', 'stored_bytes', formatBytes),
  defineCountColumn('Stored × hours', 'stored_byte_hours', formatBytes),
  defineCountColumn('Queries', 'queries', formatCount),
  defineCountColumn('Read', 'read_bytes', formatBytes),
  defineCountColumn('CPU seconds', 'cpu_seconds', formatFraction),
];

/** Returns the start of the UTC month that is offset months after that of timeMs. @param {number} timeMs @param {number} offset */
function getMonthStartMs(timeMs, offset) {
  const date = new Date(timeMs);
  return Date.UTC(date.getUTCFullYear(), date.getUTCMonth() + offset);
}

/** @param {number} timeMs */
function formatMonth(timeMs) {
  return new Date(timeMs).toISOString().slice(0, 7);
}

/** Returns one series of events for each table. @param {UsageRow[]} rows */
function createEventSeries(rows) {
  const tables = [...new Set(rows.filter(({ events }) => events > 0).map(({ table }) => table))];
  return tables.map((name, index) => ({
    name,
    color: getSeriesColor(index),
    points: new Map(rows.filter(({ table }) => table === name).map(({ hour, events }) => [Date.parse(hour), Number(events)])),
  }));
}

/** For all tenants, the card has no chart, loads only on request, and downloads monthly rows instead of hourly ones.
 * @param {boolean} isForAllTenants @param {AbortSignal} signal */
export function createUsageHistoryCard(isForAllTenants, signal) {
  const months = Array.from({ length: monthCount }, (_, index) => formatMonth(getMonthStartMs(Date.now(), -index)));
  const monthSelect = createSelect(
    'Month (UTC)',
    months.map((month) => [month, month]),
    months[0],
  );
  const [notice, content] = [createElement('div'), createElement('div')];
  const chart = isForAllTenants ? undefined : createChart(signal);
  const table = createTable(columns.slice(isForAllTenants ? 0 : 1));
  const renewLoadSignal = createSignalSource(signal);

  function getInterval() {
    const startMs = Date.parse(monthSelect.value);
    return { startMs, endMs: getMonthStartMs(startMs, 1) };
  }

  /** @param {string} step */
  function formatPath(step) {
    const path = isForAllTenants ? 'admin/v1/usage' : 'v1/usage/history';
    return `${path}?start=${monthSelect.value}&end=${formatMonth(getInterval().endMs)}&step=${step}`;
  }

  /** @param {AbortSignal} actionSignal @param {() => Promise<void>} runAction */
  async function reportFailure(actionSignal, runAction) {
    notice.replaceChildren();
    try {
      await runAction();
    } catch (error) {
      if (!actionSignal.aborted) setChildren(notice, [createErrorNotice(error)]);
    }
  }

  function loadMonth() {
    const options = { signal: renewLoadSignal() };
    setChildren(content, [createElement('div', 'muted', 'Loading…')]);
    return reportFailure(options.signal, async () => {
      const [totals, days] = await Promise.all([
        requestJson('GET', formatPath('month'), options),
        chart && requestJson('GET', formatPath('day'), options),
      ]).finally(() => options.signal.aborted || content.replaceChildren());
      table.setRows(totals.rows);
      setChildren(content, totals.rows.length > 0 ? [chart?.element, table.element] : ['No usage in this month']);
      chart?.setData({ type: 'bar', series: createEventSeries(days.rows), interval: getInterval(), stepMs: dayMs });
    });
  }

  function downloadMonth() {
    const fileName = `usage-${monthSelect.value}.csv`;
    return reportFailure(signal, async () => {
      const text = await requestText('GET', `${formatPath(isForAllTenants ? 'month' : 'hour')}&format=csv`, { signal });
      saveFile(fileName, 'text/csv', [text]);
    });
  }

  monthSelect.addEventListener('change', loadMonth);
  if (!isForAllTenants) loadMonth();
  const controls = [monthSelect, createButton('Load usage', loadMonth), createButton('Download CSV', downloadMonth)];
  return createCard(
    'Billable usage',
    createElement('div', 'usage-history', notice, content),
    createElement('div', 'row', ...controls),
  );
}
