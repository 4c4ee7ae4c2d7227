/** @import { Annotation, PartialResult } from '../lib/api.js' */
/** @import { Child } from '../lib/dom.js' */
/** @import { Value } from '../lib/json.js' */
import { createButton, createElement, setChildren } from '../lib/dom.js';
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

/** Returns a sortable table that shows its rows one page at a time. The sort order survives setRows.
 * @template Row @param {Column<Row>[]} columns @param {Row[]} [rows] */
export function createTable(columns, rows = []) {
  const element = createElement('div', 'table');
  let sortIndex = -1;
  let isDescending = false;
  let visibleCount = pageRowCount;

  function renderTable() {
    const getKey = columns[sortIndex]?.getValue;
    const sorted = getKey ? rows.toSorted((a, b) => compareValues(getKey(a), getKey(b)) * (isDescending ? -1 : 1)) : rows;
    const visible = sorted.slice(0, visibleCount);
    const classNames = columns.map(({ getValue }) => (visible.some((row) => isNumeric(getValue(row))) ? 'number' : ''));
    const headers = columns.map(({ title }, index) => {
      const button = createButton(formatValue(title), () => {
        isDescending = index === sortIndex ? !isDescending : classNames[index] === 'number';
        sortIndex = index;
        renderTable();
      });
      return createElement(
        'th',
        { class: classNames[index], 'aria-sort': index === sortIndex && (isDescending ? 'descending' : 'ascending') },
        button,
      );
    });
    const lines = visible.map((row) =>
      createElement(
        'tr',
        '',
        ...columns.map(({ getValue, renderCell }, index) =>
          createElement('td', classNames[index], renderCell ? renderCell(row) : formatValue(getValue(row))),
        ),
      ),
    );
    function showMoreRows() {
      visibleCount += pageRowCount;
      renderTable();
    }
    setChildren(element, [
      createElement(
        'table',
        '',
        createElement('thead', '', createElement('tr', '', ...headers)),
        createElement('tbody', '', ...lines),
      ),
      rows.length > visibleCount &&
        createButton(`Show more (${formatCount(rows.length - visibleCount)} left)`, showMoreRows, { class: 'more' }),
    ]);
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
  const { element, setRows } = createTable(columns);
  element.classList.add('result');
  return {
    element,
    /** @param {PartialResult} result */
    setResult: ({ rows, annotations }) => setRows(rows.map((values, index) => ({ values, annotation: annotations?.[index] }))),
  };
}
