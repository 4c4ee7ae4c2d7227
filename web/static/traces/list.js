/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
/** @import { ListedSpan } from './summaries.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, createErrorNotice } from '../components/notice.js';
import { createTable, renderValue } from '../components/table.js';
import { createTableSelect } from '../components/table-select.js';
import { createTimePicker } from '../components/time-picker.js';
import { getTrace } from '../lib/api.js';
import { bindShortcuts, createElement, createSelect, setChildren, setMeter } from '../lib/dom.js';
import { getDurationMs, getSpanSeverity } from '../lib/event.js';
import { formatDuration, formatQuantity, formatValue } from '../lib/format.js';
import { restoreListPosition, takeListPosition, trackListPosition } from '../lib/list-position.js';
import { formatChangedRoute, formatRoute, getRouteRange, getTraceTables, navigateTo, updateParameters } from '../lib/route.js';
import { convertToBounds, formatTime, resolveRange } from '../lib/time.js';
import { getDraft, saveDraft } from '../lib/views.js';
import { createFieldCache } from '../search/field-cache.js';
import { createQueryBox } from '../search/query-box.js';
import { relocateError } from '../search/run.js';
import { getSearchPosition } from '../search/statement.js';
import { buildSpansSql, listRequests, listSpans } from './summaries.js';

const missingRootTitle = 'This trace has no root span in the time range, so its slowest span is listed';

/** @param {ListedSpan[]} spans */
function createSpanTable(spans) {
  const maxDurationMs = Math.max(...spans.map(getDurationMs));
  /** @type {Column<ListedSpan>[]} */
  const columns = [
    { title: 'Start', getValue: ({ time }) => time, renderCell: ({ time }) => formatTime(Date.parse(time)) },
    { title: 'Service', getValue: ({ fields }) => fields.get('service') ?? null },
    { title: 'Span', getValue: ({ fields }) => formatValue(fields.get('name'), 100) },
    {
      title: 'Status',
      getValue: getSpanSeverity,
      renderCell: (span) =>
        createElement(
          'span',
          'row',
          getSpanSeverity(span) === 'error' && createElement('span', 'badge error', 'error'),
          span.isRootMissing && createElement('span', { class: 'badge warn', title: missingRootTitle }, 'no root'),
        ),
    },
    {
      title: 'Duration',
      getValue: getDurationMs,
      renderCell: (span) =>
        setMeter(createElement('div', 'wide-meter', formatDuration(getDurationMs(span))), getDurationMs(span) / maxDurationMs),
    },
    {
      title: 'Trace',
      getValue: ({ annotation }) => annotation.trace_id ?? null,
      renderCell({ fields, annotation }) {
        const name = annotation.trace_id_field ?? 'trace_id';
        return renderValue(name, fields.get(name) ?? annotation.trace_id, { ...annotation, trace_id_field: name });
      },
    },
  ];
  const { element } = createTable(columns, spans);
  element.classList.add('result');
  return element;
}

/** Lists traces, or the spans that match a search. @type {MountPage} */
export function mountTraceList(container, route, signal) {
  const { q: text = '', order, spans_table: table = 'spans', service = '', requests } = route.parameters;
  const tableSelect = createTableSelect(signal);
  const range = getRouteRange(route);
  const timePicker = createTimePicker((changes) => updateParameters({ q: queryBox.getText().trim(), ...changes }), signal);
  const orderSelect = createSelect(
    'Order',
    [
      ['', 'Slowest'],
      ['newest', 'Newest'],
    ],
    order === 'newest' ? order : '',
  );
  const getFilter = () => ({ table, ...convertToBounds(resolveRange(range)) });
  const queryBox = createQueryBox(
    createFieldCache(getFilter, signal),
    submitQuery,
    'A trace ID, or a search of spans: service:checkout duration_ms:>500',
  );
  const status = createElement('div', 'status-line muted');
  const caveats = createElement('div');
  const body = createElement('div', 'scroll');

  /** Opens the trace if the box holds its ID, alone or in a UUID or a traceparent. Text that only resembles an ID, such as the UUID of
   * a user, is searched for. */
  async function submitQuery() {
    const query = queryBox.getText().trim();
    const [, id] = /^(?:traceparent\s*[:=]\s*)?["']?(?:0x)?([\da-f-]{8,55})["']?$/i.exec(query) ?? [];
    const isTrace = id && (/^([\da-f]{16}){1,2}$|^[\da-f-]{55}$/i.test(id) || (await hasTrace(id)));
    if (signal.aborted) return;
    if (isTrace) navigateTo(formatRoute('traces', id, getTraceTables(route)));
    else updateParameters({ q: query, order: orderSelect.value });
  }

  /** A failure is reported by the search that then runs. @param {string} id */
  function hasTrace(id) {
    return getTrace(id, getTraceTables(route), signal).then(
      ({ spans, logs }) => spans.length + logs.length > 0,
      () => false,
    );
  }

  async function loadSpans() {
    const isNewestFirst = orderSelect.value !== '';
    const sql = buildSpansSql(table, text, isNewestFirst);
    try {
      const position = takeListPosition();
      const interval = position?.interval ?? resolveRange(range);
      const [bounds, isFailedOnly] = [convertToBounds(interval), requests === 'failed'];
      const { spans, result, requestCount } = requests
        ? await listRequests({ table, search: text, service, isFailedOnly }, isNewestFirst, bounds, signal)
        : { ...(await listSpans(table, text, isNewestFirst, bounds, signal)), requestCount: 0 };
      status.textContent = `${spans.length} ${orderSelect.value || 'slowest'} ${text || requests ? 'matching spans' : 'traces'}`;
      if (requests) {
        status.append(
          `, of ${formatQuantity(requestCount, isFailedOnly ? 'failed request' : 'request')} to ${formatValue(service, 80)}`,
          createElement('a', { href: formatChangedRoute({ service: '', requests: '' }) }, 'Remove this filter'),
        );
      }
      setChildren(caveats, listCaveats(result).map(createCaveatNotice));
      setChildren(body, [spans.length > 0 ? createSpanTable(spans) : createEmptyState('No spans match in this time range')]);
      trackListPosition(body, () => interval);
      if (position) await restoreListPosition(body, position);
    } catch (error) {
      if (!signal.aborted)
        setChildren(body, [
          createErrorNotice(
            relocateError(error, (position) => (requests ? 0 : getSearchPosition(sql, position))),
            text,
          ),
        ]);
    }
  }

  orderSelect.addEventListener('change', submitQuery);
  tableSelect.selectTable(table);
  tableSelect.element.addEventListener('change', () =>
    updateParameters({ q: queryBox.getText().trim(), spans_table: tableSelect.element.value }),
  );
  bindShortcuts({ '/': queryBox.focusInput, r: submitQuery }, signal);
  container.append(
    createElement('div', 'toolbar', orderSelect, queryBox.element, tableSelect.element, timePicker.element),
    status,
    caveats,
    body,
  );
  timePicker.setRange(range);
  queryBox.setText(getDraft('traces', text));
  signal.addEventListener('abort', () => saveDraft('traces', text, queryBox.getText()));
  loadSpans();
}
