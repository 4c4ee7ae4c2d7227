/** @import { Column } from '../components/table.js' */
/** @import { Pattern } from '../lib/api.js' */
/** @import { Interval } from '../lib/time.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { listPatterns } from '../lib/api.js';
import { createElement, createForm, createSelect, openWideDialog, setChildren } from '../lib/dom.js';
import { formatCount, formatQuantity, formatValue } from '../lib/format.js';
import { createSignalSource } from '../lib/schedule.js';
import { convertToBounds, parseDuration } from '../lib/time.js';

/** @type {Column<Pattern>[]} */
const columns = [
  { title: 'Count', getValue: ({ count }) => count },
  {
    title: 'Before',
    getValue: (row) => row.baseline_count,
    renderCell: (row) => (row.baseline_count > 0 ? formatValue(row.baseline_count) : createElement('span', 'badge warn', 'new')),
  },
  { title: 'Pattern', getValue: ({ pattern }) => pattern },
];

/** Compares the message patterns, or the values of a field, of a search with those of an earlier range.
 * @param {string} table @param {string} search @param {Interval} interval */
export function openPatternsDialog(table, search, { startMs, endMs }) {
  const baselineSelect = createSelect(
    'Baseline',
    [
      ['', 'Against the range before'],
      ['1d', 'Against a day earlier'],
      ['7d', 'Against a week earlier'],
    ],
    '',
  );
  const fieldInput = createElement('input', { placeholder: 'Or the values of a field', 'aria-label': 'Field' });
  const totals = createElement('span', 'muted');
  const body = createElement('div', 'scroll');
  const renewSignal = createSignalSource(
    openWideDialog('Patterns', createForm('row', loadPatterns, baselineSelect, fieldInput, totals), body).signal,
  );

  function loadPatterns() {
    const signal = renewSignal();
    const shiftMs = baselineSelect.value ? parseDuration(baselineSelect.value) : endMs - startMs;
    const baseline = convertToBounds({ startMs: startMs - shiftMs, endMs: endMs - shiftMs });
    const field = fieldInput.value.trim();
    totals.textContent = '';
    setChildren(body, [createElement('p', 'muted', 'Loading…')]);
    return reportErrors(body, signal, async () => {
      const reply = await listPatterns(
        { table, search, ...convertToBounds({ startMs, endMs }), baseline, field, exact: field !== '' },
        signal,
      );
      totals.textContent = `${formatQuantity(reply.count, 'event')}, and ${formatCount(reply.baseline_count)} before. The ${reply.patterns.length} largest changes:`;
      const { element } = createTable(columns, reply.patterns);
      element.classList.add('result');
      setChildren(body, [
        ...listCaveats(reply).map(createCaveatNotice),
        reply.patterns.length > 0 ? element : createEmptyState('No event has this field'),
      ]);
    });
  }

  baselineSelect.addEventListener('change', loadPatterns);
  loadPatterns();
}
