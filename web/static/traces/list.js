/** @import { Column } from '../components/table.js' */
/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { MountPage } from '../lib/route.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, createErrorNotice } from '../components/notice.js';
import { createTable, renderValue } from '../components/table.js';
import { createTimePicker } from '../components/time-picker.js';
import { runQuery } from '../lib/api.js';
import { bindShortcuts, createElement, createSelect, setChildren, setMeter } from '../lib/dom.js';
import { getDurationMs, getResultEvents, getSeverity } from '../lib/event.js';
import { formatDuration, formatValue } from '../lib/format.js';
import { formatRoute, getRouteRange, navigateTo, updateParameters } from '../lib/route.js';
import { convertToBounds, formatTime, resolveRange } from '../lib/time.js';
import { getDraft, saveDraft } from '../lib/views.js';
import { createFieldCache } from '../search/field-cache.js';
import { createQueryBox } from '../search/query-box.js';
import { relocateError } from '../search/run.js';
import { buildSpansSql, getSearchPosition } from '../search/statement.js';

const spanCount = 100;

/** @param {TelemetryEvent[]} spans */
function createSpanTable(spans) {
  const maxDurationMs = Math.max(...spans.map(getDurationMs));
  /** @type {Column<TelemetryEvent>[]} */
  const columns = [
    { title: 'Start', getValue: ({ time }) => time, renderCell: ({ time }) => formatTime(Date.parse(time)) },
    { title: 'Service', getValue: ({ fields }) => fields.get('service') ?? null },
    { title: 'Span', getValue: ({ fields }) => formatValue(fields.get('name'), 100) },
    {
      title: 'Status',
      getValue: getSeverity,
      renderCell: (span) => getSeverity(span) === 'error' && createElement('span', 'badge error', 'error'),
    },
    {
      title: 'Duration',
      getValue: getDurationMs,
      renderCell: (span) =>
        setMeter(createElement('div', 'wide-meter', formatDuration(getDurationMs(span))), getDurationMs(span) / maxDurationMs),
    },
    {
      title: 'Trace',
      getValue: ({ fields }) => fields.get('trace_id') ?? null,
      renderCell: ({ fields }) => renderValue('trace_id', fields.get('trace_id'), fields.get('span_id')),
    },
  ];
  const { element } = createTable(columns, spans);
  element.classList.add('result');
  return element;
}

/** Lists root spans, or the spans that match a search. @type {MountPage} */
export function mountTraceList(container, route, signal) {
  const { q: text = '', order } = route.parameters;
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
  const getFilter = () => ({ table: 'spans', ...convertToBounds(resolveRange(range)) });
  const queryBox = createQueryBox(
    createFieldCache(getFilter, signal),
    submitQuery,
    'A trace ID, or a search of spans: service:checkout duration_ms:>500',
  );
  const status = createElement('div', 'status-line muted');
  const caveats = createElement('div');
  const body = createElement('div', 'scroll');

  function submitQuery() {
    const query = queryBox.getText().trim();
    if (/^([\da-f]{16}){1,2}$/i.test(query)) navigateTo(formatRoute('traces', query));
    else updateParameters({ q: query, order: orderSelect.value });
  }

  async function loadSpans() {
    const sql = buildSpansSql(text, orderSelect.value ? '_time' : 'duration_ms', spanCount);
    try {
      const result = await runQuery({ sql, ...convertToBounds(resolveRange(range)) }, signal);
      const spans = getResultEvents(result) ?? [];
      status.textContent = `${spans.length} ${orderSelect.value || 'slowest'} ${text ? 'matching' : 'root'} spans`;
      // Without a search, a warning could name only fields of the generated statement.
      setChildren(caveats, listCaveats(text ? result : { stats: result.stats }).map(createCaveatNotice));
      setChildren(body, [spans.length > 0 ? createSpanTable(spans) : createEmptyState('No spans match in this time range')]);
    } catch (error) {
      if (!signal.aborted)
        setChildren(body, [
          createErrorNotice(
            relocateError(error, (position) => getSearchPosition(sql, position)),
            text,
          ),
        ]);
    }
  }

  orderSelect.addEventListener('change', submitQuery);
  bindShortcuts({ '/': queryBox.focusInput, r: submitQuery }, signal);
  container.append(createElement('div', 'toolbar', orderSelect, queryBox.element, timePicker.element), status, caveats, body);
  timePicker.setRange(range);
  queryBox.setText(getDraft('traces', text));
  signal.addEventListener('abort', () => saveDraft('traces', text, queryBox.getText()));
  loadSpans();
}
