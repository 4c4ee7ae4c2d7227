/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { MountPage, Route } from '../lib/route.js' */
/** @import { Span } from './tree.js' */
/** @import { TraceLog } from './waterfall.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEventDetails } from '../components/event-details.js';
import { createEventList, describeEvent, moveFocus } from '../components/event-list.js';
import { createEmptyState, reportErrors } from '../components/notice.js';
import { getTrace } from '../lib/api.js';
import { groupItems } from '../lib/collections.js';
import { bindShortcuts, copyText, createButton, createElement, setChildren } from '../lib/dom.js';
import { decodeEvent, getSeverity, getSpanSeverity } from '../lib/event.js';
import { formatDuration, formatQuantity, formatValue } from '../lib/format.js';
import { convertToText } from '../lib/json.js';
import { formatChangedRoute, formatRoute, getRoute, getTraceTables, updateParameters } from '../lib/route.js';
import { convertToRange, formatTime, parseNanoseconds } from '../lib/time.js';
import { openContextDialog } from '../search/context.js';
import { buildTraceLogsSearch } from '../search/statement.js';
import { arrangeSpans, findOwner, getOffsetMs, indexSpans } from './tree.js';
import { createWaterfall } from './waterfall.js';

const maxLogCount = 1000;

/** @param {TelemetryEvent[]} logs */
function createLogList(logs) {
  const list = createEventList({
    columns: ['level', 'service'],
    isOldestFirst: true,
    showContext: (event, occurrence) => openContextDialog(getRoute().parameters.logs_table ?? 'logs', event, occurrence),
  });
  list.appendEvents(logs.slice(0, maxLogCount));
  return list.element;
}

/** @param {string} traceId @param {TelemetryEvent[]} logs In time order. */
function createLogSection(traceId, logs) {
  if (logs.length === 0) return createElement('section', 'trace-logs', createEmptyState('No logs have this trace ID'));
  const range = convertToRange({
    startMs: Date.parse(logs[0].time) - 1000,
    endMs: Date.parse(logs[logs.length - 1].time) + 1000,
  });
  const href = formatRoute('search', '', { q: buildTraceLogsSearch(traceId), table: getRoute().parameters.logs_table, ...range });
  const title = createElement('h2', '', logs.length > maxLogCount ? `First ${maxLogCount} logs` : 'Logs');
  return createElement(
    'section',
    'trace-logs',
    createElement('div', 'section-title', title, createElement('a', { href }, 'Open in search')),
    createLogList(logs),
  );
}

/** @param {Span} span @param {TraceLog[]} logs */
function renderSpanDetails({ event, offsetMs, durationMs }, logs) {
  const logLines = logs
    .slice(0, maxLogCount)
    .map((log) =>
      createElement(
        'div',
        `span-log ${getSeverity(log.event)}`,
        createElement('span', 'muted', `+${formatDuration(log.offsetMs)}`),
        describeEvent(log.event),
      ),
    );
  return [
    createElement('h2', '', formatValue(event.fields.get('name')) || 'Span'),
    createElement('p', 'muted', `${formatDuration(durationMs)}, starting at +${formatDuration(offsetMs)}`),
    createEventDetails(event),
    logs.length > 0 &&
      createElement('h3', '', logs.length > maxLogCount ? `First ${maxLogCount} logs of this span` : 'Logs of this span'),
    ...logLines,
  ];
}

/** @param {HTMLElement} container @param {Route} route @param {AbortSignal} signal */
async function loadTrace(container, route, signal) {
  const { id: traceId, parameters } = route;
  const reply = await getTrace(traceId, getTraceTables(route), signal);
  const [spanEvents, logs] = [reply.spans.map(decodeEvent), reply.logs.map(decodeEvent)];
  const caveats = listCaveats(reply).map(createCaveatNotice);
  const refreshButton = createButton('Refresh', () => updateParameters({}), { title: 'Refresh (r)' });
  if (spanEvents.length === 0) {
    const explanation = createElement('p', '', 'Its spans may not be visible yet, or may not have been sampled.');
    setChildren(container, [
      createElement(
        'div',
        'trace-main',
        ...caveats,
        createEmptyState(`No spans have the trace ID ${formatValue(traceId, 80)}`, explanation, refreshButton),
        createLogSection(traceId, logs),
      ),
    ]);
    return;
  }

  const originNs = parseNanoseconds(spanEvents[0].time);
  const spans = arrangeSpans(spanEvents, originNs);
  const totalMs = spans.reduce((maximum, span) => Math.max(maximum, span.offsetMs + span.durationMs), 0);
  const spansById = indexSpans(spans.toSorted((a, b) => a.offsetMs - b.offsetMs));
  const logsBySpan = groupItems(
    logs.map((event) => ({ event, offsetMs: getOffsetMs(event, originNs) })),
    ({ event, offsetMs }) => {
      const owners = spansById.get(event.annotation.span_id ?? '');
      return owners && findOwner(event, offsetMs, owners);
    },
  );
  const missingIds = new Set(spans.flatMap((span) => span.missingParentId ?? []));
  if (missingIds.size > 0) {
    const message = `This trace is incomplete: at least ${formatQuantity(missingIds.size, 'parent span')} ${missingIds.size === 1 ? 'is' : 'are'} missing. A span may still be running, or may have been dropped or not sampled.`;
    caveats.push(createCaveatNotice({ kind: 'warning', message }));
  }
  const details = createElement('aside', 'span-details');
  const waterfall = createWaterfall({
    spans,
    logsBySpan,
    totalMs: totalMs || 1,
    onSelect(span) {
      history.replaceState(history.state, '', formatChangedRoute({ span: span.id }));
      setChildren(details, renderSpanDetails(span, logsBySpan.get(span) ?? []));
    },
  });
  const failedSpans = spans.filter(({ event }) => getSpanSeverity(event) === 'error');
  const title = formatValue(spans[0].event.fields.get('name'), 80) || 'Trace';
  const counts = [
    formatQuantity(spans.length, 'span'),
    formatQuantity(waterfall.serviceCount, 'service'),
    formatQuantity(logs.length, 'log'),
  ];
  const linkedSpan = spans.find(
    ({ id, event }) => id && (id === parameters.span || convertToText(event.fields.get('span_id')) === parameters.span),
  );
  if (parameters.span && !linkedSpan) {
    const message = `The trace has no span with the ID ${parameters.span}, so another one is selected.`;
    caveats.push(createCaveatNotice({ kind: 'warning', message }));
  }
  document.title = `${title} · Zorvane`;
  setChildren(container, [
    createElement(
      'div',
      'toolbar',
      createElement('h1', '', title),
      failedSpans.length > 0 && createElement('span', 'badge error', formatQuantity(failedSpans.length, 'error')),
      createElement(
        'span',
        'muted grow',
        [formatTime(Date.parse(spanEvents[0].time)), formatDuration(totalMs), ...counts].join(' · '),
      ),
      createButton(formatValue(traceId, 64), () => copyText(traceId, 'Trace ID'), {
        class: 'monospace',
        title: 'Copy the trace ID',
      }),
      createButton('Link', () => copyText(location.href, 'Link'), { title: 'Copy a link (s)' }),
      refreshButton,
    ),
    createElement('div', 'trace-main', ...caveats, waterfall.element, createLogSection(traceId, logs)),
    details,
  ]);
  waterfall.selectSpan(linkedSpan ?? failedSpans.at(-1) ?? spans[0]);
}

/** @type {MountPage} */
export function mountTrace(container, route, signal) {
  container.classList.add('trace-page');
  container.append(createEmptyState('Loading the trace…'));
  bindShortcuts(
    {
      j: () => moveFocus(container, '.span-line[tabindex]', 1),
      k: () => moveFocus(container, '.span-line[tabindex]', -1),
      r: () => updateParameters({}),
      s: () => copyText(location.href, 'Link'),
    },
    signal,
  );
  reportErrors(container, signal, () => loadTrace(container, route, signal));
}
