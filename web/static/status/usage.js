/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { TenantStatus, Usage } from './common.js' */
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
import { createUsageHistoryCard } from './usage-history.js';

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
  return createTable(columns, [], ([name]) => name);
}

/** Compares a rate with its limit. The rate is that of the last seconds, which is zero between bursts, so refusals take precedence.
 * @param {Usage} usage @param {string} throttleCode @param {number} usedFraction @param {string} limitText */
function describeLimit({ throttles, accepted_requests }, throttleCode, usedFraction, limitText) {
  if (!throttles?.[throttleCode]) return `${formatPercentage(usedFraction)} of ${limitText}`;
  const requestCount = accepted_requests + (throttles.event_rate_exceeded ?? 0) + (throttles.byte_rate_exceeded ?? 0);
  return `the limit of ${limitText} has refused ${formatPercentage(throttles[throttleCode] / requestCount)} of requests so far`;
}

/** Returns a notice for each kind of accepted data that a retry would store twice. @param {Usage} usage */
function createDeduplicationNotices({ deduplication, omitted_event_keys }) {
  /** @type {[number | undefined, string, string][]} */
  const causes = [
    [
      deduplication?.none,
      'Requests accepted without an identity',
      'A retry of one is stored twice. Send an Idempotency-Key header or event IDs.',
    ],
    [
      omitted_event_keys,
      'Events stored without their content keys',
      'A regrouped retry of one is stored twice. The tenant exceeded ingest_event_ids_per_second or its share of claims.',
    ],
  ];
  return causes.flatMap(([count, subject, effect]) =>
    count ? [createElement('div', 'notice warn', `${subject}: ${formatCount(count)}. ${effect}`)] : [],
  );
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
      describeLimit(usage, 'event_rate_exceeded', usage.events_per_second / eventLimit, formatMeasurement(eventLimit, '/s')),
    ),
    createTile(
      'Bytes',
      `${formatBytes(usage.bytes_per_second)}/s`,
      describeLimit(usage, 'byte_rate_exceeded', usage.bytes_per_second / byteLimit, `${formatBytes(byteLimit)}/s`),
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
  const rateCard = createCard('Admitted events since this page opened', chart.element);
  const requestCard = createCard('Requests', requestTable.element);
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
    setChildren(notice, [
      tenant.suspended && createElement('div', 'notice error', 'This tenant is suspended: its ingest and queries are refused.'),
      tenant.usage_withheld &&
        createElement('div', 'notice', 'Live counts cover all tables, so a key that is limited to some does not get them.'),
      createMissingGatewayNotice(tenant.unreachable_gateways),
      ...createDeduplicationNotices(usage),
    ]);
    for (const part of [tiles, rateCard, requestCard]) part.hidden = Boolean(tenant.usage_withheld);
    setChildren(tiles, createTiles(tenant, trackThrottles(tenant)));
    shard.textContent = `Shard: partitions ${formatShard(tenant)}`;
    const { tables = {}, ...limits } = tenant.limits;
    /** @type {[string, string][]} */
    const retentions = Object.entries(tables).map(([name, { retention }]) => [`retention of ${name}`, retention]);
    limitTable.setRows([...Object.entries(limits), ...retentions]);
    requestTable.setRows(
      Object.entries({
        'Ingest accepted': usage.accepted_requests,
        ...Object.fromEntries(
          Object.entries({
            'Accepted with a key on every event': usage.deduplication?.events ?? 0,
            'Accepted with a request identity only': usage.deduplication?.request ?? 0,
            'Accepted without an identity': usage.deduplication?.none ?? 0,
          }).filter(([, count]) => count > 0),
        ),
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
        rateCard,
        createUsageHistoryCard(false, signal),
        createElement('div', 'two-columns', requestCard, createCard('Limits', limitTable.element)),
      ],
      showUsage,
      signal,
    ),
  );
}
