/** @import { Annotation } from '../lib/api.js' */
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

/** Returns the dotted name and the value of each member of an object. @param {object} object @returns {[string, Value][]} */
function flattenMembers(object, prefix = '') {
  return Object.entries(object).flatMap(([name, value]) =>
    value instanceof Object && !Array.isArray(value) ? flattenMembers(value, `${prefix}${name}.`) : [[prefix + name, value]],
  );
}

/** An array of objects, such as the events of a span, gets a line for each member, so that a stack trace has its line breaks.
 * @param {string} name @param {Value} value @param {Annotation} annotation */
function renderDetailValue(name, value, annotation) {
  const hasObjects =
    Array.isArray(value) && value.length > 0 && value.every((item) => item instanceof Object && !Array.isArray(item));
  if (!hasObjects || convertToText(value).length > maxValueLength) return [renderValue(name, value, annotation, maxValueLength)];
  return value.map((item) =>
    createElement(
      'div',
      'element',
      ...flattenMembers(Object(item)).map(([member, content]) =>
        createElement(
          'div',
          '',
          createElement('span', 'muted', `${formatValue(member)}: `),
          formatValue(content, maxValueLength),
        ),
      ),
    ),
  );
}

/** Lists all fields of event. @param {TelemetryEvent} event @param {FieldActions} [actions] @param {() => void} [showContext] */
export function createEventDetails({ time, fields, annotation }, actions, showContext) {
  const rows = [...fields]
    .sort(([a], [b]) => (a < b ? -1 : 1))
    .map(([name, value]) =>
      createElement(
        'div',
        'detail',
        createElement('span', { class: 'name', title: formatValue(name) }, formatValue(name)),
        createElement('span', `value ${typeof value}`, ...renderDetailValue(name, value, annotation)),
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
  const traceLink = formatTraceLink(annotation, fields.get(annotation.trace_id_field ?? ''));
  return createElement(
    'div',
    'details',
    createElement(
      'div',
      'row',
      createElement('span', 'muted monospace', time),
      traceLink &&
        !location.hash.startsWith('#/traces/') &&
        createElement('a', { class: 'button', href: traceLink }, 'Open trace'),
      showContext && createButton('Context', showContext, { title: 'Show the lines of the same source' }),
      createElement('a', { class: 'button', href: formatRoute('search', '', contextRange) }, 'All logs ±30 s'),
      createButton('Copy JSON', () => copyText(stringifyJson({ _time: time, ...Object.fromEntries(fields) }, 2), 'Event')),
    ),
    createElement('div', 'detail-list', ...rows),
  );
}
