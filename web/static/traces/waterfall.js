/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { Span } from './tree.js' */
import { describeEvent } from '../components/event-list.js';
import { createButton, createElement, createIconButton, setChildren } from '../lib/dom.js';
import { getSeverity, getSpanSeverity } from '../lib/event.js';
import { formatCount, formatDuration, formatValue, getSeriesColor } from '../lib/format.js';

/** @typedef {{event: TelemetryEvent, offsetMs: number}} TraceLog */

const pageSpanCount = 1000;
const maxMarkerCount = 50;
const maxIndentDepth = 16;

/** @param {{spans: Span[], logsBySpan: Map<Span | undefined, TraceLog[]>, totalMs: number, onSelect: (span: Span) => void}} trace */
export function createWaterfall({ spans, logsBySpan, totalMs, onSelect }) {
  const services = [...new Set(spans.map(({ event }) => formatValue(event.fields.get('service'))))];
  const serviceIndexes = new Map(services.map((service, index) => [service, index]));
  const body = createElement('div');
  /** @type {Set<Span>} */
  const collapsed = new Set();
  /** @type {Map<Span, HTMLElement>} */
  const rows = new Map();
  let visibleCount = pageSpanCount;

  /** @param {HTMLElement} element @param {number} offsetMs */
  function setOffset(element, offsetMs) {
    element.style.left = `${(offsetMs / totalMs) * 100}%`;
    return element;
  }

  /** @param {Span} span */
  function createTrack(span) {
    const { offsetMs, durationMs } = span;
    const bar = setOffset(createElement('div', 'span-bar'), offsetMs);
    bar.style.width = `${(durationMs / totalMs) * 100}%`;
    const markers = (logsBySpan.get(span) ?? [])
      .slice(0, maxMarkerCount)
      .map((log) =>
        setOffset(
          createElement('i', { class: `log-marker ${getSeverity(log.event)}`, title: describeEvent(log.event) }),
          log.offsetMs,
        ),
      );
    return createElement('div', 'track', bar, ...markers);
  }

  /** @param {Span} span */
  function createRow(span) {
    const { fields } = span.event;
    const service = formatValue(fields.get('service'));
    const toggle = createIconButton('▾', 'Collapse or expand', () => {
      if (!collapsed.delete(span)) collapsed.add(span);
      toggle.textContent = collapsed.has(span) ? '▸' : '▾';
      renderRows();
      toggle.focus();
    });
    toggle.style.visibility = span.childCount > 0 ? '' : 'hidden';
    const label = createElement(
      'div',
      'span-label',
      toggle,
      createElement('i', 'swatch'),
      createElement('span', { class: 'service muted', title: service }, service),
      createElement('span', { class: 'name', title: formatValue(fields.get('name')) }, formatValue(fields.get('name'))),
      getSpanSeverity(span.event) === 'error' && createElement('span', 'badge error', 'error'),
      span.missingParentId &&
        createElement('span', { class: 'badge warn', title: formatValue(span.missingParentId) }, 'parent missing'),
    );
    label.style.paddingLeft = `${Math.min(span.depth, maxIndentDepth) * 14}px`;
    const line = createElement(
      'div',
      { class: `span-line ${getSpanSeverity(span.event)}`, tabindex: 0 },
      label,
      createElement('span', 'number', formatDuration(span.durationMs)),
      createTrack(span),
    );
    line.style.setProperty('--color', getSeriesColor(serviceIndexes.get(service) ?? 0));
    line.addEventListener('focus', () => {
      body.querySelector('[aria-current]')?.removeAttribute('aria-current');
      line.setAttribute('aria-current', 'true');
      onSelect(span);
    });
    const row = createElement('div', '', line);
    rows.set(span, row);
    return row;
  }

  function renderRows() {
    let collapsedDepth = Infinity;
    const expanded = spans.filter((span) => {
      if (span.depth > collapsedDepth) return false;
      collapsedDepth = collapsed.has(span) ? span.depth : Infinity;
      return true;
    });
    function showMoreSpans() {
      visibleCount += pageSpanCount;
      renderRows();
    }
    setChildren(body, [
      ...expanded.slice(0, visibleCount).map((span) => rows.get(span) ?? createRow(span)),
      expanded.length > visibleCount &&
        createButton(`Show more (${formatCount(expanded.length - visibleCount)} left)`, showMoreSpans, { class: 'more' }),
    ]);
  }

  const ticks = [0, 0.25, 0.5, 0.75].map((fraction) =>
    setOffset(createElement('span', 'tick', formatDuration(totalMs * fraction)), totalMs * fraction),
  );
  const header = createElement(
    'div',
    'span-line header',
    createElement('span', '', 'Service and span'),
    createElement('span', 'number', 'Duration'),
    createElement('div', 'track', ...ticks),
  );
  renderRows();
  return {
    element: createElement('div', 'waterfall', header, body),
    serviceCount: services.length,
    /** @param {Span} span */
    selectSpan(span) {
      visibleCount = Math.max(visibleCount, spans.indexOf(span) + 1);
      renderRows();
      const line = rows.get(span)?.firstElementChild;
      if (!(line instanceof HTMLElement)) return;
      line.focus();
      // A background tab sends no focus event.
      if (!document.hasFocus()) line.dispatchEvent(new FocusEvent('focus'));
    },
  };
}
