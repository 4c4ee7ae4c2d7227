/** @import { FieldActions } from '../components/event-details.js' */
/** @import { EventFilter, Field } from '../lib/api.js' */
import { createCaveatBadge } from '../components/caveats.js';
import { createFilterButtons } from '../components/event-details.js';
import { reportErrors } from '../components/notice.js';
import { listFields, listTopValues } from '../lib/api.js';
import { createButton, createElement, createIconButton, setChildren, setMeter } from '../lib/dom.js';
import { formatCount, formatMeasurement, formatValue } from '../lib/format.js';
import { lineFieldKind, listLineFields, listTopLineValues, sampledLineCount } from './line-fields.js';
import { isLineFieldShadowed } from './statement.js';

const maxFieldCount = 200;
const topValueCount = 8;
const leadingNames = ['level', 'service'];

/** @param {string} kind */
function getKindSymbol(kind) {
  if (/^(int|float|number)[a-z]*(\|(int|float|number)[a-z]*)?$/.test(kind)) return '#';
  return { string: 'a', array: '[]', bool: '?', boolean: '?', [lineFieldKind]: '{}' }[kind] ?? '*';
}

/** Returns the list of fields. An open field shows its top values, and stays open across searches. @param {FieldActions} actions */
export function createFieldSidebar(actions) {
  const nameInput = createElement('input', { type: 'search', placeholder: 'Filter fields', 'aria-label': 'Filter fields' });
  const list = createElement('div', 'field-list');
  const scope = createElement('p', 'field-scope muted');
  const openNames = new Set(leadingNames);
  /** @type {{name: string, element: HTMLElement | (() => HTMLElement)}[]} */
  let items = [];
  let eventFieldNames = new Set();

  /** @param {Field} field @param {EventFilter} filter @param {AbortSignal} signal */
  function createFieldItem({ name, kind, count }, filter, signal) {
    const isInLine = kind === lineFieldKind;
    const isShadowed = isInLine && isLineFieldShadowed(name, eventFieldNames);
    const unit = isInLine ? `of the newest ${formatCount(sampledLineCount)} lines` : 'events';
    const values = createElement('div', 'top-values', createElement('div', 'muted', 'Loading…'));
    const summary = createElement(
      'summary',
      { title: `${formatValue(name)} (${kind}) in ${formatCount(count)} ${unit}` },
      createElement('span', 'kind', getKindSymbol(kind)),
      createElement('span', 'name', formatValue(name)),
      createElement('span', 'faint', isInLine ? 'in lines' : formatMeasurement(count)),
      createElement(
        'span',
        'hover-actions',
        // A column shows only the event's own fields.
        !isInLine && createIconButton('▥', 'Show or hide as a column', () => actions.toggleColumn(name)),
      ),
    );
    const item = createElement('details', { class: 'field', open: openNames.has(name) }, summary, values);

    async function loadValues() {
      const rows = (await (isInLine ? listTopLineValues : listTopValues)(filter, name, topValueCount, signal)).map(
        ({ value, count: valueCount }) => {
          const title = `${formatValue(value)}: ${formatCount(valueCount)} ${unit}`;
          const addFilter = () => actions.addFilter(name, value, false, isInLine, isShadowed);
          const label = createButton(formatValue(value, 80) || '""', addFilter, {
            class: 'name',
            title,
            disabled: typeof value === 'object',
          });
          const buttons = createElement(
            'span',
            'hover-actions',
            ...createFilterButtons(name, value, actions, isInLine, isShadowed),
          );
          return setMeter(
            createElement('div', 'top-value', label, createElement('span', 'muted', formatMeasurement(valueCount)), buttons),
            valueCount / count,
          );
        },
      );
      setChildren(values, [...rows, isInLine && createElement('div', 'faint', unit)]);
    }

    item.addEventListener('toggle', () => (item.open ? openNames.add(name) : openNames.delete(name)));
    item.addEventListener('toggle', () => reportErrors(values, signal, loadValues), { once: true });
    return item;
  }

  function renderFields() {
    const matches = items.filter(({ name }) => name.toLowerCase().includes(nameInput.value.toLowerCase()));
    const omittedCount = matches.length - maxFieldCount;
    setChildren(list, [
      // An element is created when it is first shown, because a tenant can have any number of names.
      ...matches
        .slice(0, maxFieldCount)
        .map((item) => (item.element = item.element instanceof Function ? item.element() : item.element)),
      omittedCount > 0 && createElement('p', 'muted', `${formatCount(omittedCount)} more. Type to filter.`),
      matches.length === 0 && createElement('p', 'muted', 'No fields'),
    ]);
  }

  /** @param {string} text */
  function showScope(text) {
    scope.textContent = text;
    list.classList.remove('outdated');
  }

  nameInput.addEventListener('input', renderFields);
  return {
    element: createElement('aside', { class: 'sidebar', 'aria-label': 'Fields' }, nameInput, scope, list),
    /** Marks the counts on the screen until loadFields or showMessage replaces them. */
    markOutdated() {
      if (items.length > 0)
        setChildren(scope, [
          createCaveatBadge({ kind: 'stale', message: 'The new counts are loading' }),
          ' Counts of the previous query',
        ]);
      list.classList.add('outdated');
    },
    /** @param {EventFilter} filter @param {string} scopeText What is counted, if that is not the result on the screen.
     * @param {AbortSignal} signal */
    async loadFields(filter, scopeText, signal) {
      const fields = (await Promise.all([listFields(filter, signal), listLineFields(filter, maxFieldCount, signal)])).flat();
      signal.throwIfAborted();
      showScope(scopeText);
      eventFieldNames = new Set(fields.filter(({ kind }) => kind !== lineFieldKind).map(({ name }) => name));
      fields.sort((a, b) => Number(leadingNames.includes(b.name)) - Number(leadingNames.includes(a.name)));
      items = fields.map((field) => ({ name: field.name, element: () => createFieldItem(field, filter, signal) }));
      renderFields();
    },
    /** @param {string} message */
    showMessage(message) {
      items = [];
      showScope('');
      setChildren(list, [createElement('p', 'muted', message)]);
    },
  };
}
