/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { TenantStatus } from './common.js' */
import { createCaveatNotice, maxLagSeconds } from '../components/caveats.js';
import { getErrorMessage } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { requestJson } from '../lib/api.js';
import { createButton, createElement, setChildren, setMeter, showToast } from '../lib/dom.js';
import { formatBytes, formatCount, formatDuration, formatMeasurement, formatQuantity, formatValue } from '../lib/format.js';
import {
  countThrottles,
  createCard,
  createMissingGatewayNotice,
  createPolledBody,
  createThrottleTracker,
  createTile,
  formatPercentage,
  formatShard,
  getQuotaFraction,
} from './common.js';
import { createUsageHistoryCard } from './usage-history.js';

/** @typedef {{name: string, role: string, url: string, live: boolean, draining: boolean, ready: boolean, reason?: string}} ClusterNode */
/** @typedef {{name: string, role: string, state: 'ready' | 'not ready' | 'down' | 'stopped', isDraining: boolean, detail: string}} NodeRow */
/** @typedef {{id: number, kind: string, state: string, members: string[], writer?: string, reserved_for?: string,
 *   end_offset: number, lag_records: number, lag_bytes: number, lag_seconds: number | null, error?: string}} Partition */
/** @typedef {{code: string, severity: 'error' | 'warning', message: string}} Problem */
/** @typedef {{stale: boolean, problems: Problem[], nodes: ClusterNode[], partitions: Partition[], tenants: TenantStatus[],
 *   unreachable_gateways?: string[], stopped_nodes?: ClusterNode[], object_stores?: string[],
 *   unready_object_stores?: Record<string, string>}} ClusterStatus */
/** @typedef {TenantStatus & {isThrottledNow: boolean}} TenantRow */

/** @template Row @param {string} title @param {(row: Row) => number} getValue @returns {Column<Row>} */
function defineNumberColumn(title, getValue, formatNumber = /** @type {(value: number) => string} */ (formatCount)) {
  return { title, getValue, renderCell: (row) => formatNumber(getValue(row)) };
}

/** Claims stay in their partitions for the whole deduplication window, which is not lag. @param {Partition} partition */
function holdsEvents({ kind }) {
  return kind !== 'claims';
}

/** Returns the age of the oldest uncommitted record, or Infinity if it is unknown. @param {Partition} partition */
function getLagSeconds({ error, lag_seconds }) {
  return error ? Infinity : (lag_seconds ?? Infinity);
}

/** @param {number} lagSeconds */
function describeLag(lagSeconds) {
  if (lagSeconds === Infinity) return { text: 'unknown', severity: 'error' };
  return { text: lagSeconds > 0 ? formatDuration(lagSeconds * 1000) : '0 s', severity: lagSeconds > maxLagSeconds ? 'warn' : '' };
}

/** @param {string} title @param {(partition: Partition) => number} getLag @param {(lag: number) => string} formatLag @returns {Column<Partition>} */
function defineLagColumn(title, getLag, formatLag) {
  /** @param {Partition} partition */
  const hasLag = (partition) => holdsEvents(partition) && !partition.error;
  return {
    title,
    getValue: (row) => (hasLag(row) ? getLag(row) : null),
    renderCell: (row) => (hasLag(row) ? formatLag(getLag(row)) : '–'),
  };
}

/** @param {TenantRow} tenant */
async function toggleSuspension({ id, suspended }) {
  if (!suspended && !confirm(`Refuse the ingest and the queries of tenant "${id}"?`)) return;
  try {
    await requestJson(suspended ? 'DELETE' : 'PUT', `admin/v1/tenants/${id}/suspension`);
    showToast(`${suspended ? 'Resumed' : 'Suspended'} tenant ${id}`);
  } catch (error) {
    showToast(getErrorMessage(error));
  }
}

/** @type {Column<TenantRow>[]} */
const tenantColumns = [
  { title: 'Tenant', getValue: ({ id }) => id },
  defineNumberColumn('Events/s', ({ usage }) => Math.round(usage.events_per_second)),
  defineNumberColumn('Bytes/s', ({ usage }) => usage.bytes_per_second, formatBytes),
  {
    title: 'Quota in use',
    getValue: getQuotaFraction,
    renderCell: (tenant) =>
      setMeter(createElement('div', '', formatPercentage(getQuotaFraction(tenant))), getQuotaFraction(tenant)),
  },
  defineNumberColumn('Limit (events/s)', ({ limits }) => limits.ingest_events_per_second),
  defineNumberColumn('Accepted', ({ usage }) => usage.accepted_events),
  defineNumberColumn('Queries', ({ usage }) => usage.queries),
  defineNumberColumn('Invalid', ({ usage }) => usage.invalid_requests),
  defineNumberColumn('Unavailable', ({ usage }) => usage.unavailable_requests),
  {
    title: 'Throttles',
    getValue: ({ usage }) => countThrottles(usage),
    renderCell({ usage, isThrottledNow }) {
      const causes = Object.entries(usage.throttles ?? {}).map(([code, count]) => `${code}: ${formatCount(count)}`);
      return createElement(
        'span',
        { class: isThrottledNow && 'badge warn', title: causes.join('\n') },
        formatCount(countThrottles(usage)),
      );
    },
  },
  { title: 'Shard', getValue: formatShard },
  {
    title: 'Suspension',
    getValue: ({ suspended }) => Boolean(suspended),
    renderCell: (tenant) => createButton(tenant.suspended ? 'Resume' : 'Suspend', () => toggleSuspension(tenant)),
  },
];

/** @type {Column<Partition>[]} */
const partitionColumns = [
  { title: 'ID', getValue: ({ id }) => id },
  { title: 'Kind', getValue: ({ kind, reserved_for }) => (reserved_for ? `${kind} (${reserved_for})` : kind) },
  {
    title: 'State',
    getValue: ({ state, error }) => (error ? 'unreachable' : state),
    renderCell: ({ state, error }) =>
      error ? createElement('span', { class: 'badge error', title: error }, 'unreachable') : state,
  },
  { title: 'Replicas', getValue: ({ members }) => members.join(', ') },
  { title: 'Writer', getValue: ({ writer }) => writer ?? '–' },
  defineNumberColumn('End offset', ({ end_offset }) => end_offset),
  {
    title: 'Lag',
    getValue: (partition) => (holdsEvents(partition) ? getLagSeconds(partition) : null),
    renderCell(partition) {
      if (!holdsEvents(partition)) return '–';
      const { text, severity } = describeLag(getLagSeconds(partition));
      return createElement('span', severity && `badge ${severity}`, text);
    },
  },
  defineLagColumn('Lag (records)', ({ lag_records }) => lag_records, formatCount),
  defineLagColumn('Lag (bytes)', ({ lag_bytes }) => lag_bytes, formatBytes),
];

/** @param {Problem} problem */
function getProblemClass({ severity }) {
  return severity === 'error' ? 'error' : 'warn';
}

/** @param {Problem[]} problems */
function createProblemList(problems) {
  const items = problems.map((problem) =>
    createElement(
      'li',
      '',
      createElement('span', `badge ${getProblemClass(problem)}`, problem.code),
      formatValue(problem.message, 2000),
    ),
  );
  return createCard('Problems', createElement('ul', 'problems', ...items));
}

/** Returns the running and the stopped nodes, and the object stores. @param {ClusterStatus} status @returns {NodeRow[]} */
function listNodeRows({ nodes, stopped_nodes = [], object_stores = [], unready_object_stores = {} }) {
  /** @param {ClusterNode} node @param {NodeRow['state']} state @returns {NodeRow} */
  function createRow({ name, role, url, draining, reason }, state) {
    return { name, role, state, isDraining: draining, detail: reason ? `${url}: ${reason}` : url };
  }
  const storeReasons = new Map(Object.entries(unready_object_stores));
  return [
    ...nodes.map((node) => createRow(node, node.ready ? 'ready' : node.live ? 'not ready' : 'down')),
    ...stopped_nodes.map((node) => createRow(node, 'stopped')),
    ...object_stores.map((name) => {
      const state = /** @type {NodeRow['state']} */ (storeReasons.has(name) ? 'not ready' : 'ready');
      return { name, role: 'object-store', state, isDraining: false, detail: storeReasons.get(name) ?? '' };
    }),
  ];
}

/** @param {NodeRow[]} nodes @param {NodeRow['state']} state */
function countNodes(nodes, state) {
  return nodes.filter((node) => node.state === state).length;
}

/** @param {NodeRow} node */
function createNodeBadge({ name, state, isDraining, detail }) {
  const severity = { ready: isDraining ? 'warn' : 'ok', 'not ready': 'error', down: 'error', stopped: 'warn' }[state];
  const text = [name, isDraining && 'draining', state !== 'ready' && state].filter(Boolean).join(' ');
  return createElement('span', { class: `badge node ${severity}`, title: detail }, text);
}

/** Returns one line for each role. @param {NodeRow[]} nodes */
function renderNodes(nodes) {
  return [...new Set(nodes.map(({ role }) => role))].sort().map((role) => {
    const members = nodes.filter((node) => node.role === role);
    const label = createElement('span', 'muted', `${role} ${countNodes(members, 'ready')}/${members.length}`);
    return createElement('div', 'role', label, createElement('div', 'row', ...members.map(createNodeBadge)));
  });
}

/** Orders tenants by their current rate, and those with equal rates by throttles and totals. @param {TenantRow} a @param {TenantRow} b */
function compareActivity(a, b) {
  return (
    Math.round(b.usage.events_per_second) - Math.round(a.usage.events_per_second) ||
    Number(b.isThrottledNow) - Number(a.isThrottledNow) ||
    b.usage.accepted_events - a.usage.accepted_events
  );
}

/** @param {ClusterStatus} status @param {NodeRow[]} nodes @param {TenantRow[]} tenants */
function createTiles({ problems, partitions }, nodes, tenants) {
  /** @template T @param {T[]} items @param {(item: T) => number} getValue */
  const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
  const [readyCount, stoppedCount] = [countNodes(nodes, 'ready'), countNodes(nodes, 'stopped')];
  const errorCount = sumValues(problems, ({ severity }) => Number(severity === 'error'));
  const unreachableCount = sumValues(partitions, ({ error }) => Number(Boolean(error)));
  const throttledIds = tenants.filter(({ isThrottledNow }) => isThrottledNow).map(({ id }) => id);
  const throttledList = throttledIds.length > 0 ? `: ${formatValue(throttledIds.join(', '), 60)}` : '';
  const dataPartitions = partitions.filter(holdsEvents);
  const lag = describeLag(Math.max(0, ...dataPartitions.map(getLagSeconds)));
  const backlog = [
    formatQuantity(
      sumValues(dataPartitions, ({ lag_records }) => lag_records),
      'record',
    ),
    formatBytes(sumValues(dataPartitions, ({ lag_bytes }) => lag_bytes)),
  ].join(', ');
  return [
    createTile(
      'Problems',
      formatCount(problems.length),
      `${formatQuantity(errorCount, 'error')}, ${formatQuantity(problems.length - errorCount, 'warning')}`,
      problems.length > 0 ? getProblemClass(problems[0]) : 'ok',
    ),
    createTile(
      'Ready nodes',
      `${readyCount}/${nodes.length}`,
      `${countNodes(nodes, 'down')} down, ${countNodes(nodes, 'not ready')} not ready, ${stoppedCount} stopped`,
      readyCount + stoppedCount < nodes.length ? 'error' : stoppedCount > 0 ? 'warn' : '',
    ),
    createTile(
      'Partitions',
      formatCount(partitions.length),
      `${unreachableCount} unreachable`,
      unreachableCount > 0 ? 'error' : '',
    ),
    createTile(
      'Lag',
      lag.text,
      dataPartitions.some(({ error }) => error) ? 'some partitions did not answer' : `${backlog} to commit`,
      lag.severity,
    ),
    createTile(
      'Ingest',
      formatMeasurement(Math.round(sumValues(tenants, ({ usage }) => usage.events_per_second)), '/s'),
      `${formatBytes(sumValues(tenants, ({ usage }) => usage.bytes_per_second))}/s`,
    ),
    createTile(
      'Tenants',
      formatCount(tenants.length),
      `${throttledIds.length} throttled now${throttledList}`,
      throttledIds.length > 0 ? 'warn' : '',
    ),
  ];
}

/** @type {MountPage} */
export function mountCluster(container, _route, signal) {
  const trackThrottles = createThrottleTracker();
  const [notice, tiles, problems, nodes] = ['', 'tiles', '', 'roles'].map((className) => createElement('div', className));
  const [tenantTable, partitionTable] = [createTable(tenantColumns, [], ({ id }) => id), createTable(partitionColumns)];
  const tenantInput = createElement('input', { type: 'search', placeholder: 'Filter tenants', 'aria-label': 'Filter tenants' });
  /** @type {TenantRow[]} */
  let tenants = [];

  function showTenants() {
    tenantTable.setRows(tenants.filter(({ id }) => id.includes(tenantInput.value)));
  }

  /** @param {ClusterStatus} status */
  function showStatus(status) {
    tenants = status.tenants
      .map((tenant) => ({ ...tenant, isThrottledNow: trackThrottles(tenant).length > 0 }))
      .sort(compareActivity);
    setChildren(notice, [
      status.stale &&
        createCaveatNotice({
          kind: 'stale',
          message: 'The metadata store is unavailable. Nodes, partitions and limits are the last known ones.',
        }),
      createMissingGatewayNotice(status.unreachable_gateways),
    ]);
    const nodeRows = listNodeRows(status);
    setChildren(tiles, createTiles(status, nodeRows, tenants));
    setChildren(problems, [status.problems.length > 0 && createProblemList(status.problems)]);
    setChildren(nodes, renderNodes(nodeRows));
    partitionTable.setRows([
      ...status.partitions.filter(holdsEvents),
      ...status.partitions.filter((other) => !holdsEvents(other)),
    ]);
    showTenants();
  }

  tenantInput.addEventListener('input', showTenants);
  container.append(
    createPolledBody(
      'admin/v1/status',
      [
        notice,
        tiles,
        problems,
        createCard('Nodes', nodes),
        createCard('Tenants', tenantTable.element, tenantInput),
        createUsageHistoryCard(true, signal),
        createCard('Partitions', partitionTable.element),
      ],
      showStatus,
      signal,
    ),
  );
}
