/** @import { Column } from '../components/table.js' */
/** @import { RequestSummary, Service, ServiceCall, ServiceMap } from './store.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { Interval } from '../lib/time.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { createTableSelect } from '../components/table-select.js';
import { createTimePicker } from '../components/time-picker.js';
import { bindShortcuts, createElement, setChildren } from '../lib/dom.js';
import { formatCount, formatDuration, formatMeasurement } from '../lib/format.js';
import { formatChangedRoute, formatRoute, getRouteRange, getTraceTables, updateParameters } from '../lib/route.js';
import { convertToBounds, convertToRange, resolveRange } from '../lib/time.js';
import { createFieldCache } from '../search/field-cache.js';
import { createQueryBox } from '../search/query-box.js';
import { createCard } from '../status/common.js';
import { createServiceGraph, formatErrorShare } from './graph.js';
import { getServiceMap } from './store.js';

const maxDrawnServiceCount = 40;

/** @type {Column<RequestSummary & {estimated?: boolean}>[]} */
const summaryColumns = [
  {
    title: 'Requests',
    getValue: ({ requests }) => requests,
    renderCell: (row) => (row.estimated ? '~' : '') + formatCount(row.requests),
  },
  { title: 'Per second', getValue: ({ rate }) => rate, renderCell: ({ rate }) => formatMeasurement(rate) },
  {
    title: 'Errors',
    getValue: ({ errors, requests }) => errors / requests,
    renderCell: (row) => `${formatCount(row.errors)} (${formatErrorShare(row)})`,
  },
  .../** @type {const} */ (['p50_ms', 'p99_ms']).map((key) => ({
    title: key.slice(0, 3),
    getValue: (/** @type {RequestSummary} */ row) => row[key] ?? null,
    renderCell: (/** @type {RequestSummary} */ row) => (row[key] === undefined ? '' : formatDuration(row[key])),
  })),
];

/** @param {string} text @param {string} href */
const createLink = (text, href) => createElement('a', { href }, text);

/** Returns the graph and the tables, of all services or of the selected one and its neighbors.
 * @param {ServiceMap} map @param {import('../lib/route.js').Route} route @param {Interval} interval That of map. */
function renderServiceMap(map, route, interval) {
  const { q: text = '', service: selectedName } = route.parameters;
  const calls = map.calls.filter(({ caller, callee }) => !selectedName || caller === selectedName || callee === selectedName);
  const leadingNames = selectedName ? [selectedName] : map.services.map(({ name }) => name);
  const names = [...new Set([...leadingNames, ...calls.flatMap(({ caller, callee }) => [caller, callee])])];
  /** @param {string} name */
  const formatServiceLink = (name) => formatChangedRoute({ service: name === selectedName ? '' : name });
  /** @param {string | undefined} id */
  const formatTraceLink = (id) => formatRoute('traces', id, getTraceTables(route));
  /** @param {string} service @param {'all' | 'failed'} requests */
  const formatSpansLink = (service, requests) =>
    formatRoute('traces', '', { ...getTraceTables(route), q: text, service, requests, ...convertToRange(interval) });
  /** @type {Column<Service>[]} */
  const serviceColumns = [
    { title: 'Service', getValue: ({ name }) => name, renderCell: ({ name }) => createLink(name, formatServiceLink(name)) },
    ...summaryColumns,
    {
      title: 'Traces',
      getValue: () => '',
      renderCell({ name, errors }) {
        const failedLink = errors > 0 && createLink('Failed', formatSpansLink(name, 'failed'));
        return createElement('span', 'row', createLink('Slowest', formatSpansLink(name, 'all')), failedLink);
      },
    },
  ];
  /** @type {Column<ServiceCall>[]} */
  const callColumns = [
    { title: 'Caller', getValue: ({ caller }) => caller },
    { title: 'Callee', getValue: ({ callee }) => callee },
    ...summaryColumns,
    {
      title: 'Example',
      getValue: () => '',
      renderCell: ({ slow_trace_id: slowId, failed_trace_id: failedId }) =>
        createElement(
          'span',
          'row',
          slowId && createLink('Slow trace', formatTraceLink(slowId)),
          failedId && createLink('Failed trace', formatTraceLink(failedId)),
        ),
    },
  ];
  const graph = createServiceGraph(names.slice(0, maxDrawnServiceCount), map.services, calls, {
    selectedName,
    formatServiceLink,
    formatCallLink: (call) => formatTraceLink(call.failed_trace_id ?? call.slow_trace_id),
  });
  const omission = `The graph has ${maxDrawnServiceCount} of ${names.length} services. Select one to see its neighbors.`;
  const services = map.services.filter(({ name }) => names.includes(name));
  return [
    ...listCaveats(map).map(createCaveatNotice),
    createElement(
      'div',
      'card service-map',
      selectedName && createElement('div', '', createLink('Show all services', formatServiceLink(selectedName))),
      names.length > maxDrawnServiceCount && createElement('p', 'muted', omission),
      graph,
    ),
    createCard('Services', createTable(serviceColumns, services).element),
    createCard('Calls', createTable(callColumns, calls).element),
  ];
}

/** @type {MountPage} */
export function mountServices(container, route, signal) {
  const { q: text = '', spans_table: table = 'spans' } = route.parameters;
  const range = getRouteRange(route);
  const getFilter = () => ({ table, ...convertToBounds(resolveRange(range)) });
  const submitQuery = () => updateParameters({ q: queryBox.getText().trim(), spans_table: tableSelect.element.value });
  const queryBox = createQueryBox(createFieldCache(getFilter, signal), submitQuery, 'A search of spans: env:production');
  const tableSelect = createTableSelect(signal);
  const timePicker = createTimePicker((changes) => updateParameters({ q: queryBox.getText().trim(), ...changes }), signal);
  const body = createElement('div', 'page-body', createElement('p', 'muted', 'Loading…'));
  tableSelect.selectTable(table);
  tableSelect.element.addEventListener('change', submitQuery);
  bindShortcuts({ '/': queryBox.focusInput, r: submitQuery }, signal);
  container.append(createElement('div', 'toolbar', queryBox.element, tableSelect.element, timePicker.element), body);
  timePicker.setRange(range);
  queryBox.setText(text);
  reportErrors(body, signal, async () => {
    const interval = resolveRange(range);
    const map = await getServiceMap({ table, ...convertToBounds(interval), search: text }, signal);
    const emptyState = [...listCaveats(map).map(createCaveatNotice), createEmptyState('No spans match in this time range')];
    setChildren(body, map.services.length > 0 ? renderServiceMap(map, route, interval) : emptyState);
  });
}
