/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { TenantStatus } from './common.js' */
import { createChart } from '../components/chart.js';
import { createTable } from '../components/table.js';
import { createElement, setChildren } from '../lib/dom.js';
import { formatBytes, formatCount, formatMeasurement, getSeriesColor } from '../lib/format.js';
import { isNumeric } from '../lib/json.js';
import {
  countThrottles,
  createCard,
  createMissingGatewayNotice,
  createPolledBody,
  createThrottleTracker,
  createTile,
  formatPercentage,
  formatShard,
  pollIntervalMs,
} from './common.js';

const historyMs = 300_000;

/** @param {string} nameTitle @param {string} valueTitle */
function createPairTable(nameTitle, valueTitle) {
  /** @type {Column<[string, number | string | boolean]>[]} */
  const columns = [
    { title: nameTitle, getValue: ([name]) => name },
    {
      title: valueTitle,
      getValue: ([, value]) => value,
      renderCell: ([name, value]) =>
        isNumeric(value) ? (name.includes('bytes') ? formatBytes(Number(value)) : formatCount(value)) : String(value),
    },
  ];
  return createTable(columns);
}

/** @param {TenantStatus} tenant @param {string[]} throttleCodes Those of the recent 429 replies. */
function createTiles({ usage, limits }, throttleCodes) {
  const eventLimit = Number(limits.ingest_events_per_second);
  const byteLimit = Number(limits.ingest_bytes_per_second);
  const throttleTotal = formatCount(countThrottles(usage));
  return [
    createTile(
      'Events',
      formatMeasurement(Math.round(usage.events_per_second), '/s'),
      `${formatPercentage(usage.events_per_second / eventLimit)} of ${formatMeasurement(eventLimit, '/s')}`,
    ),
    createTile(
      'Bytes',
      `${formatBytes(usage.bytes_per_second)}/s`,
      `${formatPercentage(usage.bytes_per_second / byteLimit)} of ${formatBytes(byteLimit)}/s`,
    ),
    createTile('Accepted events', formatMeasurement(usage.accepted_events), formatBytes(usage.accepted_bytes)),
    throttleCodes.length > 0
      ? createTile('Throttled requests', throttleTotal, `throttled now: ${throttleCodes.join(', ')}`, 'warn')
      : createTile('Throttled requests', throttleTotal, 'answered with 429 so far'),
  ];
}

/** @type {MountPage} */
export function mountUsage(container, _route, signal) {
  const trackThrottles = createThrottleTracker();
  const notice = createElement('div');
  const tiles = createElement('div', 'tiles');
  const shard = createElement('span', 'muted');
  const chart = createChart(signal);
  const [requestTable, limitTable] = [createPairTable('Outcome', 'Requests'), createPairTable('Limit', 'Value')];
  /** @type {Map<number, number>} */
  const points = new Map();

  /** @param {TenantStatus} tenant */
  function showUsage(tenant) {
    const { usage } = tenant;
    const nowMs = Date.now();
    points.set(nowMs - pollIntervalMs, usage.events_per_second);
    for (const time of points.keys()) if (time < nowMs - historyMs) points.delete(time);
    const interval = { startMs: Math.min(nowMs - 60_000, ...points.keys()), endMs: nowMs };
    chart.setData({
      type: 'line',
      series: [{ name: 'events', color: getSeriesColor(0), points }],
      interval,
      stepMs: pollIntervalMs,
      unit: '/s',
    });
    setChildren(notice, [createMissingGatewayNotice(tenant.unreachable_gateways)]);
    setChildren(tiles, createTiles(tenant, trackThrottles(tenant)));
    shard.textContent = `Shard: partitions ${formatShard(tenant)}`;
    limitTable.setRows(Object.entries(tenant.limits));
    requestTable.setRows(
      Object.entries({
        'Ingest accepted': usage.accepted_requests,
        'Ingest refused as invalid (4xx)': usage.invalid_requests,
        'Ingest unavailable (503)': usage.unavailable_requests,
        'Ingest waiting on saturated gateways now': usage.waiting_requests,
        Queries: usage.queries,
        ...Object.fromEntries(Object.entries(usage.throttles ?? {}).map(([code, count]) => [`Throttled: ${code}`, count])),
      }),
    );
  }

  container.append(
    createElement(
      'div',
      'toolbar',
      createElement('h1', '', 'Usage'),
      createElement('span', 'muted grow', 'Each gateway counts from its own start'),
      shard,
    ),
    createPolledBody(
      'v1/usage',
      [
        notice,
        tiles,
        createCard('Admitted events since this page opened', chart.element),
        createElement(
          'div',
          'two-columns',
          createCard('Requests', requestTable.element),
          createCard('Limits', limitTable.element),
        ),
      ],
      showUsage,
      signal,
    ),
  );
}
