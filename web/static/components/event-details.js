/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { Value } from '../lib/json.js' */
import { copyText, createButton, createElement, createIconButton } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { convertToText, stringifyJson } from '../lib/json.js';
import { formatRoute } from '../lib/route.js';
import { convertToRange } from '../lib/time.js';
import { formatTraceLink, renderValue } from './table.js';

/** @typedef {{addFilter: (name: string, value: Value, isNegated: boolean, isInLine: boolean, isShadowed: boolean) => void,
 *   toggleColumn: (name: string) => void, showContext: (event: TelemetryEvent, occurrence: number) => void}} FieldActions */

const maxValueLength = 20_000;
const contextMs = 30_000;

/** Returns no buttons for an array, which the search syntax cannot spell.
 * @param {string} name @param {Value} value @param {FieldActions} actions */
export function createFilterButtons(name, value, actions, isInLine = false, isShadowed = false) {
  if (typeof value === 'object') return [];
  return [
    createIconButton('+', 'Filter for this value', () => actions.addFilter(name, value, false, isInLine, isShadowed)),
    createIconButton('−', 'Exclude this value', () => actions.addFilter(name, value, true, isInLine, isShadowed)),
  ];
}

/** Lists all fields of event. @param {TelemetryEvent} event @param {FieldActions} [actions] @param {() => void} [showContext] */
export function createEventDetails({ time, fields }, actions, showContext) {
  const rows = [...fields]
    .sort(([a], [b]) => (a < b ? -1 : 1))
    .map(([name, value]) =>
      createElement(
        'div',
        'detail',
        createElement('span', { class: 'name', title: formatValue(name) }, formatValue(name)),
        createElement('span', `value ${typeof value}`, renderValue(name, value, fields.get('span_id'), maxValueLength)),
        createElement(
          'span',
          'hover-actions',
          ...(actions ? createFilterButtons(name, value, actions) : []),
          actions && createIconButton('▥', 'Show or hide as a column', () => actions.toggleColumn(name)),
          createIconButton('❐', 'Copy the value', () => copyText(convertToText(value), 'Value')),
        ),
      ),
    );
  const timeMs = Date.parse(time);
  const contextRange = convertToRange({ startMs: timeMs - contextMs, endMs: timeMs + contextMs });
  const traceLink = formatTraceLink(fields.get('trace_id'), fields.get('span_id'));
  return createElement(
    'div',
    'details',
    createElement(
      'div',
      'row',
      createElement('span', 'muted monospace', time),
      actions && traceLink && createElement('a', { class: 'button', href: traceLink }, 'Open trace'),
      showContext && createButton('Context', showContext, { title: 'Show the lines of the same source' }),
      createElement('a', { class: 'button', href: formatRoute('search', '', contextRange) }, 'All logs ±30 s'),
      createButton('Copy JSON', () => copyText(stringifyJson({ _time: time, ...Object.fromEntries(fields) }, 2), 'Event')),
    ),
    createElement('div', 'detail-list', ...rows),
  );
}
