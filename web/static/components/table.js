/** @import { Annotation, PartialResult } from '../lib/api.js' */
/** @import { Child } from '../lib/dom.js' */
/** @import { Value } from '../lib/json.js' */
import { createButton, createElement, reconcileChildren } from '../lib/dom.js';
import { formatCount, formatFraction, formatValue } from '../lib/format.js';
import { convertToText, isNumeric } from '../lib/json.js';
import { formatRoute, getRoute, getTraceTables } from '../lib/route.js';
import { formatTime, isTimestamp } from '../lib/time.js';

/** getValue gives the sort key, and the cell unless there is renderCell.
 * @template Row @typedef {{title: string, getValue: (row: Row) => Value, renderCell?: (row: Row) => Child}} Column */

const pageRowCount = 200;

/** Sorts null first, then numbers, then text. @param {Value} a @param {Value} b */
function compareValues(a, b) {
  if (isNumeric(a) && isNumeric(b)) return Number(a > b) - Number(a < b);
  if (isTimestamp(a) && isTimestamp(b)) return Date.parse(a) - Date.parse(b);
  /** @param {Value} value */
  const getRank = (value) => (value === null ? 0 : isNumeric(value) ? 1 : 2);
  return getRank(a) - getRank(b) || convertToText(a).localeCompare(convertToText(b), 'en', { numeric: true });
}

/** Returns a sortable table that shows its rows one page at a time. The sort order survives setRows, and so does each unchanged cell of
 * a row with the same key. The listeners of such a cell may therefore depend only on that key and on what the cell shows.
 * @template Row @param {Column<Row>[]} columns @param {Row[]} [rows] @param {(row: Row, index: number) => unknown} [getRowKey] */
export function createTable(columns, rows = [], getRowKey = (row) => row) {
  let sortIndex = -1;
  let isDescending = false;
  let visibleCount = pageRowCount;
  /** @type {Map<unknown, HTMLElement>} */
  let linesByKey = new Map();
  const headers = columns.map(({ title }, index) =>
    createElement(
      'th',
      '',
      createButton(formatValue(title), () => sortRows(index)),
    ),
  );
  const body = createElement('tbody');
  const table = createElement('table', '', createElement('thead', '', createElement('tr', '', ...headers)), body);
  const moreButton = createButton('', showMoreRows, { class: 'more' });
  const element = createElement('div', 'table');

  /** @param {number} index */
  function sortRows(index) {
    isDescending = index === sortIndex ? !isDescending : headers[index].className === 'number';
    headers[sortIndex]?.removeAttribute('aria-sort');
    headers[index].setAttribute('aria-sort', isDescending ? 'descending' : 'ascending');
    sortIndex = index;
    renderTable();
  }

  function showMoreRows() {
    visibleCount += pageRowCount;
    renderTable();
  }

  /** @param {Row} row @param {Element} line */
  function renderCells(row, line) {
    const cells = columns.map(({ getValue, renderCell }, index) => {
      const cell = createElement('td', headers[index].className, renderCell ? renderCell(row) : formatValue(getValue(row)));
      return cell.isEqualNode(line.children[index] ?? null) ? line.children[index] : cell;
    });
    reconcileChildren(line, cells);
  }

  function renderTable() {
    const getKey = columns[sortIndex]?.getValue;
    const sorted = getKey ? rows.toSorted((a, b) => compareValues(getKey(a), getKey(b)) * (isDescending ? -1 : 1)) : rows;
    const visible = sorted.slice(0, visibleCount);
    for (const [index, { getValue }] of columns.entries())
      headers[index].classList.toggle(
        'number',
        visible.some((row) => isNumeric(getValue(row))),
      );
    const previousLines = linesByKey;
    linesByKey = new Map();
    const lines = visible.map((row, index) => {
      const key = getRowKey(row, index);
      const line = (!linesByKey.has(key) && previousLines.get(key)) || createElement('tr');
      linesByKey.set(key, line);
      renderCells(row, line);
      return line;
    });
    reconcileChildren(body, lines);
    moreButton.textContent = `Show more (${formatCount(rows.length - visibleCount)} left)`;
    reconcileChildren(element, rows.length > visibleCount ? [table, moreButton] : [table]);
  }

  renderTable();
  return {
    element,
    /** @param {Row[]} value */
    setRows(value) {
      rows = value;
      renderTable();
    },
  };
}

/** Returns the link to the annotated trace with the annotated span selected, or undefined if there is no trace.
 * @param {Annotation} annotation @param {Value} [writtenId] The value of the field with the trace ID, which the link keeps. */
export function formatTraceLink({ trace_id: traceId, span_id: span }, writtenId) {
  return traceId && formatRoute('traces', convertToText(writtenId) || traceId, { span, ...getTraceTables(getRoute()) });
}

/** Returns the exact text of a field's value. The field with the trace ID links to its trace.
 * @param {string} name @param {Value | undefined} value @param {Annotation} annotation That of the event or the row. */
export function renderValue(name, value, annotation = {}, maxLength = 500) {
  if (value === null) return createElement('span', 'muted', 'NULL');
  const text = formatValue(value, maxLength);
  const href = name === annotation.trace_id_field && formatTraceLink(annotation, value);
  return href ? createElement('a', { href }, text) : text;
}

/** @param {Value} value */
function isFraction(value) {
  return typeof value === 'number' && !Number.isInteger(value);
}

/** @param {string[]} names */
export function createResultTable(names) {
  /** @type {Column<{values: Value[], annotation?: Annotation}>[]} */
  const columns = names.map((title, index) => ({
    title,
    getValue: ({ values }) => values[index],
    renderCell({ values: { [index]: value }, annotation }) {
      if (isTimestamp(value)) return createElement('span', { title: value }, formatTime(Date.parse(value)));
      if (isFraction(value)) return createElement('span', { title: String(value) }, formatFraction(Number(value)));
      return renderValue(title, value, annotation);
    },
  }));
  const { element, setRows } = createTable(columns, [], (_, index) => index);
  element.classList.add('result');
  return {
    element,
    /** @param {PartialResult} result */
    setResult: ({ rows, annotations }) => setRows(rows.map((values, index) => ({ values, annotation: annotations?.[index] }))),
  };
}
