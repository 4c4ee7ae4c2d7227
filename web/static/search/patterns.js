/** @import { Column } from '../components/table.js' */
/** @import { Pattern } from '../lib/api.js' */
/** @import { Interval } from '../lib/time.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { listPatterns } from '../lib/api.js';
import { createElement, createForm, createSelect, openWideDialog, setChildren } from '../lib/dom.js';
import { formatCount, formatMeasurement, formatQuantity, formatValue } from '../lib/format.js';
import { formatChangedRoute } from '../lib/route.js';
import { createSignalSource } from '../lib/schedule.js';
import { convertToBounds, convertToRange, parseDuration } from '../lib/time.js';
import { addFilter } from './statement.js';

const maxPatternCount = 1000;
const maxPatternLength = 1400;

/** @type {Record<string, (row: Pattern) => boolean>} */
const rowFilters = {
  '': () => true,
  new: (row) => row.baseline_count === 0,
  growing: (row) => row.count > row.baseline_count,
  shrinking: (row) => row.count < row.baseline_count,
};

/** @param {Pattern} row */
function renderChange({ count, baseline_count: baselineCount }) {
  if (baselineCount === 0) return createElement('span', 'badge warn', 'new');
  if (count === 0) return createElement('span', 'badge', 'gone');
  const ratio = count / baselineCount;
  if (ratio >= 2) return `×${formatMeasurement(ratio)}`;
  return `${ratio > 1 ? '+' : ''}${formatMeasurement((ratio - 1) * 100, '%')}`;
}

/** Compares the message patterns, or the values of a field, of a search with those of an earlier range.
 * @param {string} table @param {string} search @param {Interval} interval */
export function openPatternsDialog(table, search, interval) {
  const baselineSelect = createSelect(
    'Baseline',
    [
      ['', 'Against the range before'],
      ['1d', 'Against a day earlier'],
      ['7d', 'Against a week earlier'],
    ],
    '',
  );
  const filterSelect = createSelect(
    'Show',
    Object.keys(rowFilters).map((name) => [name, name ? `Only ${name}` : 'All']),
    '',
  );
  const fieldInput = createElement('input', { placeholder: 'Or the values of a field', 'aria-label': 'Field' });
  const totals = createElement('span', 'muted');
  const body = createElement('div', 'scroll');
  const renewSignal = createSignalSource(
    openWideDialog('Patterns', createForm('row', loadPatterns, baselineSelect, filterSelect, fieldInput, totals), body).signal,
  );

  /** @param {Interval} baseline @param {string} field @returns {Column<Pattern>[]} */
  function listColumns(baseline, field) {
    /** Links to the events of a row in range. @param {Pattern} row @param {Interval} range @param {string} text */
    function createEventsLink({ pattern }, range, text) {
      const q = addFilter(search, field ? `_value.${field}` : '_pattern', pattern, false);
      const href = formatChangedRoute({ q, ...convertToRange(range), follow: '' });
      const link = createElement('a', { href, title: 'Show these events' }, text);
      link.addEventListener('click', (event) => event.ctrlKey || event.metaKey || link.closest('dialog')?.close());
      return link;
    }
    return [
      { title: 'Count', getValue: ({ count }) => count },
      {
        title: 'Before',
        getValue: (row) => row.baseline_count,
        renderCell: (row) => (row.baseline_count > 0 ? createEventsLink(row, baseline, String(row.baseline_count)) : '0'),
      },
      { title: 'Change', getValue: (row) => (row.count + 0.5) / (row.baseline_count + 0.5), renderCell: renderChange },
      {
        title: 'Pattern',
        getValue: ({ pattern }) => pattern,
        renderCell: (row) =>
          createEventsLink(row, row.count > 0 ? interval : baseline, formatValue(row.pattern, maxPatternLength) || '(empty)'),
      },
    ];
  }

  function loadPatterns() {
    const signal = renewSignal();
    const shiftMs = baselineSelect.value ? parseDuration(baselineSelect.value) : interval.endMs - interval.startMs;
    const baseline = { startMs: interval.startMs - shiftMs, endMs: interval.endMs - shiftMs };
    const field = fieldInput.value.trim();
    totals.textContent = '';
    setChildren(body, [createElement('p', 'muted', 'Loading…')]);
    return reportErrors(body, signal, async () => {
      const request = { table, search, ...convertToBounds(interval), baseline: convertToBounds(baseline) };
      const reply = await listPatterns({ ...request, field, exact: field !== '', limit: maxPatternCount }, signal);
      const { patterns, pattern_count: patternCount } = reply;
      const omission =
        patternCount > patterns.length ? `, of which the ${formatCount(patterns.length)} that grew most are listed` : '';
      totals.textContent = `${formatQuantity(reply.count, 'event')}, and ${formatCount(reply.baseline_count)} before, in ${formatQuantity(patternCount, field ? 'value' : 'pattern')}${omission}`;
      const { element, setRows } = createTable(listColumns(baseline, field));
      const applyFilter = () => setRows(patterns.filter(rowFilters[filterSelect.value]));
      applyFilter();
      filterSelect.addEventListener('change', applyFilter, { signal });
      element.classList.add('result', 'patterns');
      setChildren(body, [
        ...listCaveats(reply).map(createCaveatNotice),
        patterns.length > 0 ? element : createEmptyState('No event has this field'),
      ]);
    });
  }

  baselineSelect.addEventListener('change', loadPatterns);
  loadPatterns();
}
