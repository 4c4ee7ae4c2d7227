/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { TenantStatus } from './common.js' */
import { createStaleNotice } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { createElement, setChildren, setMeter } from '../lib/dom.js';
import { formatBytes, formatCount, formatMeasurement, formatQuantity } from '../lib/format.js';
import { countThrottles, createCard, createTile, formatPercentage, formatShard, getQuotaFraction, pollStatus } from './common.js';

/** @typedef {{name: string, role: string, url: string, live: boolean, draining: boolean}} ClusterNode */
/** @typedef {{id: number, kind: string, state: string, members: string[], writer?: string, reserved_for?: string,
 *   end_offset: number, lag_records: number, lag_bytes: number, error?: string}} Partition */
/** @typedef {{stale: boolean, nodes: ClusterNode[], partitions: Partition[], tenants: TenantStatus[], unreachable_gateways?: string[]}} ClusterStatus */
/** @typedef {TenantStatus & {isThrottledNow: boolean}} TenantRow */

/** @template Row @param {string} title @param {(row: Row) => number} getValue @returns {Column<Row>} */
function defineNumberColumn(title, getValue, formatNumber = /** @type {(value: number) => string} */ (formatCount)) {
  return { title, getValue, renderCell: (row) => formatNumber(getValue(row)) };
}

/** Claims stay in their partitions for the whole deduplication window, which is not lag. @param {Partition} partition */
function holdsEvents({ kind }) {
  return kind !== 'claims';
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
  defineLagColumn('Lag (records)', ({ lag_records }) => lag_records, formatCount),
  defineLagColumn('Lag (bytes)', ({ lag_bytes }) => lag_bytes, formatBytes),
];

/** Returns one line for each role. @param {ClusterNode[]} nodes */
function renderNodes(nodes) {
  return [...new Set(nodes.map(({ role }) => role))].sort().map((role) => {
    const members = nodes.filter((node) => node.role === role);
    const badges = members.map(({ name, url, live, draining }) => {
      const [severity, suffix] = live ? (draining ? ['warn', ' draining'] : ['ok', '']) : ['error', ' down'];
      return createElement('span', { class: `badge node ${severity}`, title: url }, name + suffix);
    });
    const label = createElement('span', 'muted', `${role} ${members.filter(({ live }) => live).length}/${members.length}`);
    return createElement('div', 'role', label, createElement('div', 'row', ...badges));
  });
}

/** @param {ClusterStatus} status @param {TenantRow[]} tenants */
function createTiles({ nodes, partitions }, tenants) {
  /** @template T @param {T[]} items @param {(item: T) => number} getValue */
  const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
  const downCount = sumValues(nodes, ({ live }) => Number(!live));
  const unreachableCount = sumValues(partitions, ({ error }) => Number(Boolean(error)));
  const throttledCount = sumValues(tenants, ({ isThrottledNow }) => Number(isThrottledNow));
  const dataPartitions = partitions.filter(holdsEvents);
  return [
    createTile('Live nodes', `${nodes.length - downCount}/${nodes.length}`, `${downCount} down`, downCount > 0 ? 'error' : ''),
    createTile(
      'Partitions',
      formatCount(partitions.length),
      `${unreachableCount} unreachable`,
      unreachableCount > 0 ? 'error' : '',
    ),
    createTile(
      'Lag',
      formatBytes(sumValues(dataPartitions, ({ lag_bytes }) => lag_bytes)),
      `${formatQuantity(
        sumValues(dataPartitions, ({ lag_records }) => lag_records),
        'record',
      )} to commit`,
    ),
    createTile(
      'Ingest',
      formatMeasurement(Math.round(sumValues(tenants, ({ usage }) => usage.events_per_second)), '/s'),
      `${formatBytes(sumValues(tenants, ({ usage }) => usage.bytes_per_second))}/s`,
    ),
    createTile('Tenants', formatCount(tenants.length), `${throttledCount} throttled now`, throttledCount > 0 ? 'warn' : ''),
  ];
}

/** @type {MountPage} */
export function mountCluster(container, _route, signal) {
  const [notice, tiles, nodes] = ['', 'tiles', 'roles'].map((className) => createElement('div', className));
  const [tenantTable, partitionTable] = [createTable(tenantColumns), createTable(partitionColumns)];
  const tenantInput = createElement('input', { type: 'search', placeholder: 'Filter tenants', 'aria-label': 'Filter tenants' });
  /** @type {TenantRow[]} */
  let tenants = [];

  function showTenants() {
    tenantTable.setRows(tenants.filter(({ id }) => id.includes(tenantInput.value)));
  }

  /** @param {ClusterStatus} status */
  function showStatus(status) {
    const previousCounts = new Map(tenants.map(({ id, usage }) => [id, countThrottles(usage)]));
    tenants = status.tenants
      .map((tenant) => ({
        ...tenant,
        isThrottledNow: countThrottles(tenant.usage) > (previousCounts.get(tenant.id) ?? Infinity),
      }))
      .sort((a, b) => Number(b.isThrottledNow) - Number(a.isThrottledNow) || b.usage.accepted_events - a.usage.accepted_events);
    setChildren(notice, [
      status.stale && createStaleNotice('Nodes, partitions and limits are the last known ones.'),
      status.unreachable_gateways &&
        createElement(
          'div',
          'notice warn',
          `Usage omits these gateways, which did not answer: ${status.unreachable_gateways.join(', ')}`,
        ),
    ]);
    setChildren(tiles, createTiles(status, tenants));
    setChildren(nodes, renderNodes(status.nodes));
    partitionTable.setRows([
      ...status.partitions.filter(holdsEvents),
      ...status.partitions.filter((other) => !holdsEvents(other)),
    ]);
    showTenants();
  }

  tenantInput.addEventListener('input', showTenants);
  container.append(
    createElement(
      'div',
      'page-body',
      notice,
      tiles,
      createCard('Nodes', nodes),
      createCard('Tenants', tenantTable.element, tenantInput),
      createCard('Partitions', partitionTable.element),
    ),
  );
  pollStatus('admin/v1/status', notice, showStatus, signal);
}
