/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { FieldActions } from './event-details.js' */
import { createElement, createIconButton, setChildren } from '../lib/dom.js';
import { getSeverity } from '../lib/event.js';
import { formatValue } from '../lib/format.js';
import { stringifyJson } from '../lib/json.js';
import { formatTime } from '../lib/time.js';
import { createEventDetails } from './event-details.js';
import { renderValue } from './table.js';

const titleFields = ['message', 'msg', 'log', 'body', 'name', 'event'];
const maxSummaryLength = 300;
const maxCellLength = 60;

/** @param {string} text @param {RegExp | undefined} pattern It has exactly one capture group. */
function highlightText(text, pattern) {
  return pattern ? text.split(pattern).map((part, index) => (index % 2 === 1 ? createElement('mark', '', part) : part)) : [text];
}

/** Returns the event's message, followed by the fields that have no column.
 * @param {TelemetryEvent} event @param {string[]} columns @param {RegExp | undefined} pattern */
function createSummary({ fields }, columns, pattern) {
  const titleField = titleFields.find((name) => fields.has(name) && !columns.includes(name));
  const title = titleField ? `${formatValue(fields.get(titleField), maxSummaryLength)}  ` : '';
  let others = '';
  for (const [name, value] of fields) {
    if (title.length + others.length > maxSummaryLength) break;
    if (name !== titleField && !columns.includes(name)) others += `${formatValue(name, 60)}=${formatValue(value, 100)} `;
  }
  return createElement(
    'span',
    'summary',
    ...highlightText(title, pattern),
    createElement('span', title && 'faint', ...highlightText(others, pattern)),
  );
}

/** The columns level and trace_id show an event's level and trace, whichever field has them.
 * @param {string} name @param {TelemetryEvent} event */
function renderColumn(name, { fields, annotation }) {
  const value = fields.get(name);
  if (name === 'level' && typeof value !== 'string' && annotation.level) return annotation.level;
  if (name === 'trace_id' && value === undefined) {
    return renderValue(name, annotation.trace_id, { ...annotation, trace_id_field: name }, maxCellLength);
  }
  return renderValue(name, value, annotation, maxCellLength);
}

/** Returns the event's message, or its fields if it has none. @param {TelemetryEvent} event */
export function describeEvent(event) {
  const titleField = titleFields.find((name) => event.fields.has(name));
  return titleField
    ? formatValue(event.fields.get(titleField))
    : createSummary(event, [event.annotation.trace_id_field ?? '', 'span_id'], undefined).textContent;
}

/** Moves the focus among the elements of container that match selector.
 * @param {HTMLElement} container @param {string} selector @param {1 | -1} direction */
export function moveFocus(container, selector, direction) {
  const items = /** @type {HTMLElement[]} */ ([...container.querySelectorAll(selector)]);
  const index = items.findIndex((item) => item.parentElement?.contains(document.activeElement));
  const item = items[index < 0 ? 0 : index + direction];
  item?.focus({ preventScroll: true });
  item?.scrollIntoView({ block: 'nearest' });
  return item;
}

/** Returns a list with one line for each event, which expands to the event's details.
 * @param {{columns: string[], highlight?: RegExp, isOldestFirst?: boolean, actions?: FieldActions,
 *   showContext?: FieldActions['showContext']}} options */
export function createEventList({ columns, highlight, isOldestFirst, actions, showContext = actions?.showContext }) {
  const body = createElement('div');
  const header = createElement('div', 'event-line header');
  const element = createElement('div', 'events', header, body);
  /** The length of the longest value in each column, in characters. */
  const columnLengths = columns.map((name) => name.length + 3);
  setChildren(header, [
    createElement('span', '', 'time'),
    ...columns.map((name) =>
      createElement(
        'span',
        '',
        formatValue(name),
        actions && createIconButton('×', 'Hide this column', () => actions.toggleColumn(name)),
      ),
    ),
    createElement('span', '', 'event'),
  ]);

  /** @type {WeakMap<Element, TelemetryEvent>} */
  const eventsByRow = new WeakMap();

  /** Returns the index of event among identical ones. It is negative if the list starts with the last one.
   * @param {Element} row @param {TelemetryEvent} event */
  function findOccurrence(row, event) {
    const fieldsText = stringifyJson([...event.fields]);
    let identicalCount = 0;
    for (let sibling = row.previousElementSibling; sibling; sibling = sibling.previousElementSibling) {
      const other = eventsByRow.get(sibling);
      if (other?.time === event.time && stringifyJson([...other.fields]) === fieldsText) identicalCount++;
    }
    return isOldestFirst ? identicalCount : -1 - identicalCount;
  }

  /** @param {TelemetryEvent} event */
  function createRow(event) {
    const cells = columns.map((name, index) => {
      const cell = createElement('span', name === 'level' ? 'level' : '', renderColumn(name, event));
      columnLengths[index] = Math.max(columnLengths[index], cell.textContent?.length ?? 0);
      return cell;
    });
    const time = createElement('span', 'muted', formatTime(Date.parse(event.time)));
    const summary = createElement('summary', 'event-line', time, ...cells, createSummary(event, columns, highlight));
    const row = createElement('details', `event ${getSeverity(event)}`, summary);
    eventsByRow.set(row, event);
    const showRowContext = showContext && (() => showContext(event, findOccurrence(row, event)));
    row.addEventListener('toggle', () => row.append(createEventDetails(event, actions, showRowContext)), { once: true });
    return row;
  }

  /** @param {TelemetryEvent[]} events */
  function createRows(events) {
    const rows = events.map(createRow);
    const widths = columnLengths.map((length) => `${Math.min(length, 36)}ch`);
    element.style.setProperty('--columns', ['23ch', ...widths, 'minmax(20ch, 1fr)'].join(' '));
    return rows;
  }

  return {
    element,
    getRowCount: () => body.childElementCount,
    listEvents: () => [...body.children].flatMap((row) => eventsByRow.get(row) ?? []),
    hasOpenRow: () => body.querySelector('details[open]') !== null,
    /** @param {TelemetryEvent[]} events */
    appendEvents: (events) => body.append(...createRows(events)),
    /** Inserts events at the top, and drops the rows after maxRowCount. @param {TelemetryEvent[]} events @param {number} maxRowCount */
    prependEvents(events, maxRowCount) {
      const rows = createRows(events);
      for (const row of rows) row.classList.add('new');
      body.prepend(...rows);
      while (body.childElementCount > maxRowCount) body.lastElementChild?.remove();
    },
  };
}
