/** @import { Column } from '../components/table.js' */
/** @import { Child } from '../lib/dom.js' */
/** @import { Instance, Labels, Rule } from './store.js' */
import { createTable } from '../components/table.js';
import { createElement } from '../lib/dom.js';
import { formatRoute } from '../lib/route.js';
import { convertToRange, formatTime, parseDuration } from '../lib/time.js';
import { buildEventSearch } from './statement.js';

/** @type {Record<string, string>} */
const severities = { firing: 'error', error: 'error', pending: 'warn', no_data: 'warn', ok: 'ok', resolved: 'ok' };

/** @param {string} state */
export function createStateBadge(state) {
  return createElement('span', `badge ${severities[state] ?? ''}`, state.replace('_', ' '));
}

/** @param {Labels} [labels] */
export function formatLabels(labels = {}) {
  return Object.entries(labels)
    .map(([name, value]) => `${name}=${value}`)
    .join(', ');
}

/** @param {string} [timestamp] */
export function formatSeconds(timestamp) {
  return timestamp ? formatTime(Date.parse(timestamp)).slice(0, 19) : '';
}

/** Links to the events of the instance's windows, or else to the rule's query over them. @param {Rule} rule @param {Instance} instance */
function createEventsLink(rule, { active_at: activeAt, ends_at: endsAt, labels = {} }) {
  const interval = { startMs: Date.parse(activeAt) - parseDuration(rule.range), endMs: endsAt ? Date.parse(endsAt) : Date.now() };
  const range = { ...convertToRange(interval), ...(!endsAt && { to: '' }) };
  const search = rule.params ? undefined : buildEventSearch(rule.sql, labels);
  return createElement(
    'a',
    { href: formatRoute('search', '', { q: rule.sql, ...search, ...range }) },
    search ? 'Events' : 'Query',
  );
}

/** @param {() => Rule} getRule @param {(instance: Instance) => Child} [createAction] */
export function createInstanceTable(getRule, createAction) {
  /** @type {Column<Instance>[]} */
  const columns = [
    { title: 'State', getValue: ({ state }) => state, renderCell: ({ state }) => createStateBadge(state) },
    { title: 'Labels', getValue: ({ labels, erased }) => (erased ? '(erased)' : formatLabels(labels)) },
    { title: 'Values', getValue: ({ values }) => formatLabels(values) },
    { title: 'Since', getValue: (instance) => formatSeconds(instance.starts_at ?? instance.active_at) },
    { title: 'Until', getValue: (instance) => formatSeconds(instance.ends_at) },
    ...(createAction
      ? [{ title: 'Notification', getValue: (/** @type {Instance} */ { notification }) => notification ?? '' }]
      : []),
    {
      title: '',
      getValue: () => '',
      renderCell: (instance) => createElement('div', 'row', createEventsLink(getRule(), instance), createAction?.(instance)),
    },
  ];
  return createTable(columns, [], (instance) => JSON.stringify([instance.labels, instance.active_at]));
}

/** @param {(string | false | undefined)[]} messages */
export function createWarnings(messages) {
  return messages.map((message) => message && createElement('div', 'notice warn', message));
}
