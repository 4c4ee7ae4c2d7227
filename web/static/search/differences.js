/** @import { Column } from '../components/table.js' */
/** @import { Difference } from '../lib/api.js' */
/** @import { Interval } from '../lib/time.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEmptyState, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { listDifferences } from '../lib/api.js';
import { createElement, createForm, createSelect, openWideDialog, setChildren, setMeter } from '../lib/dom.js';
import { formatCount, formatQuantity, formatValue } from '../lib/format.js';
import { convertToText } from '../lib/json.js';
import { formatChangedRoute } from '../lib/route.js';
import { createSignalSource } from '../lib/schedule.js';
import { convertToBounds, convertToRange, parseDuration } from '../lib/time.js';
import { addFilter, formatSearchWord } from './statement.js';

/** Returns search, restricted to the events of a difference. @param {string} search @param {Difference} difference */
function addConditions(search, { conditions }) {
  return conditions.reduce(
    (text, { field, operator, value }) =>
      operator === '='
        ? addFilter(text, field, value, false)
        : `${text.trim() && `(${text.trim()}) `}${formatSearchWord(field)}:${operator}${convertToText(value)}`,
    search,
  );
}

/** @param {string} title @param {(row: Difference) => number} getCount @param {number} total @returns {Column<Difference>} */
function createShareColumn(title, getCount, total) {
  /** @param {Difference} row */
  function renderCell(row) {
    const share = getCount(row) / total;
    return setMeter(
      createElement('div', { title: formatQuantity(getCount(row), 'event') }, `${(share * 100).toFixed(1)}%`),
      share,
    );
  }
  return { title, getValue: getCount, renderCell };
}

/** Lists the values that are more frequent in the events of a search than in a baseline.
 * @param {string} table @param {string} search @param {Interval} interval */
export function openDifferencesDialog(table, search, interval) {
  const baselineSelect = createSelect(
    'Baseline',
    [
      ['', 'Against the other events'],
      ['before', 'Against the range before'],
      ['1d', 'Against a day earlier'],
      ['7d', 'Against a week earlier'],
    ],
    search.trim() ? '' : 'before',
  );
  const amongInput = createElement('input', {
    placeholder: 'Among, such as service:cart',
    'aria-label': 'Search of the baseline',
    size: 32,
  });
  const totals = createElement('span', 'muted');
  const body = createElement('div', 'scroll');
  const renewSignal = createSignalSource(
    openWideDialog('Differences', createForm('row', loadDifferences, baselineSelect, amongInput, totals), body).signal,
  );

  /** @param {Difference} row */
  function createEventsLink(row) {
    const text = row.conditions.map(({ field, operator, value }) => `${field} ${operator} ${formatValue(value)}`).join(' and ');
    const href = formatChangedRoute({ q: addConditions(search, row), ...convertToRange(interval), follow: '' });
    const link = createElement('a', { href, title: 'Show these events' }, text);
    link.addEventListener('click', (event) => event.ctrlKey || event.metaKey || link.closest('dialog')?.close());
    return link;
  }

  function loadDifferences() {
    const signal = renewSignal();
    const shiftMs = parseDuration(baselineSelect.value) || interval.endMs - interval.startMs;
    const earlier = convertToBounds({ startMs: interval.startMs - shiftMs, endMs: interval.endMs - shiftMs });
    const baseline = baselineSelect.value ? { search: amongInput.value || search, ...earlier } : { search: amongInput.value };
    totals.textContent = '';
    setChildren(body, [createElement('p', 'muted', 'Loading…')]);
    return reportErrors(body, signal, async () => {
      const reply = await listDifferences({ table, search, ...convertToBounds(interval), baseline }, signal);
      totals.textContent = `${formatQuantity(reply.count, 'event')} against ${formatCount(reply.baseline_count)}`;
      /** @type {Column<Difference>[]} */
      const columns = [
        createShareColumn('These events', (row) => row.count, reply.count),
        createShareColumn('Baseline', (row) => row.baseline_count, reply.baseline_count),
        { title: 'Condition', getValue: ({ where }) => where, renderCell: createEventsLink },
      ];
      const { element } = createTable(columns, reply.differences);
      element.classList.add('result', 'patterns');
      setChildren(body, [
        ...listCaveats(reply).map(createCaveatNotice),
        reply.differences.length > 0 ? element : createEmptyState('No value distinguishes these events'),
      ]);
    });
  }

  baselineSelect.addEventListener('change', loadDifferences);
  loadDifferences();
}
