// The tenant's drop and redact rules, for a key with the scope admin.

/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
import { reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { openFormDialog } from '../dashboards/editor.js';
import { ApiError, sendRequest } from '../lib/api.js';
import { createButton, createElement, createLabel, setChildren } from '../lib/dom.js';
import { formatRoute } from '../lib/route.js';
import { openConfirmation } from './confirmation.js';

/** @typedef {{action: string, table?: string, search?: string, field?: string, pattern?: string, replacement?: string}} Rule */

const defaultReplacement = '[redacted]';

/** @param {Rule} rule @param {(edited: Rule) => Promise<unknown>} onSave */
function openRuleEditor(rule, onSave) {
  const isDrop = rule.action === 'drop';
  /** @type {[name: keyof Rule, label: string, placeholder: string, isRequired?: boolean][]} */
  const members = [
    ['table', 'Table', 'all'],
    ['search', 'Events that match the search', isDrop ? 'level:debug' : 'all', isDrop],
    ['field', 'Field', 'all fields and their names'],
    ['pattern', 'Regular expression', '[a-z]+@example\\.com', true],
    ['replacement', 'Replacement', 'nothing'],
  ];
  const inputs = members
    .slice(0, isDrop ? 2 : undefined)
    .map(([name, , placeholder, required]) =>
      createElement('input', {
        name,
        placeholder,
        required,
        value: rule[name] ?? (name === 'replacement' ? defaultReplacement : ''),
      }),
    );
  const labels = inputs.map((input, index) => createLabel(members[index][1], input));
  openFormDialog(isDrop ? 'Drop rule' : 'Redact rule', labels, () => {
    const values = inputs.map(({ name, value }) => [name, name === 'pattern' || name === 'replacement' ? value : value.trim()]);
    return onSave({ action: rule.action, ...Object.fromEntries(values) });
  });
}

/** @type {MountPage} */
export function mountRules(container, _route, signal) {
  const body = createElement('div', 'page-body');
  /** The stored rules and their entity tag, which keeps a save from undoing another user's. @type {Rule[]} */
  let rules = [];
  let entityTag = '';

  /** @param {{text: string, headers: Headers}} reply */
  function showRules({ text, headers }) {
    [rules, entityTag] = [JSON.parse(text).rules, headers.get('ETag') ?? ''];
    setChildren(body, [
      createElement(
        'p',
        'muted',
        'Rules apply to new events within 5 s, before they are stored. What they remove cannot be recovered.',
      ),
      rules.length > 0 ? createElement('div', 'card', createTable(columns, rules).element) : createElement('p', '', 'No rules'),
    ]);
    for (const button of addButtons) button.disabled = false;
  }

  async function loadRules() {
    showRules(await sendRequest('GET', 'v1/rules', { signal }));
  }

  /** After a conflict it loads the stored rules, so that the next save changes those. @param {Rule[]} edited */
  async function saveRules(edited) {
    try {
      showRules(await sendRequest('PUT', 'v1/rules', { body: { rules: edited }, headers: { 'If-Match': entityTag } }));
    } catch (error) {
      if (error instanceof ApiError && error.code === 'rules_changed') {
        await loadRules();
        error.message = 'the rules were changed elsewhere, and the list now shows them: check it, and repeat your change';
      }
      throw error;
    }
  }

  /** @param {Rule} rule @param {Rule[]} replacements */
  async function replaceRule(rule, ...replacements) {
    const index = rules.includes(rule)
      ? rules.indexOf(rule)
      : rules.findIndex((other) => JSON.stringify(other) === JSON.stringify(rule));
    if (index < 0) throw new Error('this rule was changed or removed elsewhere: close the dialog to see the current rules');
    await saveRules(rules.toSpliced(index, 1, ...replacements));
  }

  /** @param {Rule} rule */
  function renderActions(rule) {
    const editRule = () => openRuleEditor(rule, (edited) => replaceRule(rule, edited));
    const removeRule = () =>
      openConfirmation('Remove rule', ['New events are then stored without this rule.'], 'Remove', () => replaceRule(rule));
    return createElement('div', 'row', createButton('Edit', editRule), createButton('Remove', removeRule));
  }

  /** @type {Column<Rule>[]} */
  const columns = [
    { title: 'Action', getValue: ({ action }) => action },
    { title: 'Table', getValue: ({ table }) => table ?? 'all' },
    {
      title: 'Events',
      getValue: ({ search }) => search ?? 'all',
      renderCell: ({ search, table }) =>
        search ? createElement('a', { href: formatRoute('search', '', { q: search, table }) }, search) : 'all',
    },
    { title: 'Field', getValue: ({ field, pattern }) => field ?? (pattern ? 'all' : '') },
    { title: 'Pattern', getValue: ({ pattern }) => pattern ?? '' },
    { title: 'Replacement', getValue: ({ pattern, replacement }) => replacement ?? (pattern ? defaultReplacement : '') },
    { title: 'Change', getValue: () => '', renderCell: renderActions },
  ];
  const addButtons = ['drop', 'redact'].map((action) =>
    createButton(`New ${action} rule`, () => openRuleEditor({ action }, (edited) => saveRules([...rules, edited])), {
      disabled: true,
    }),
  );
  container.append(createElement('div', 'toolbar', createElement('h1', 'grow', 'Rules'), ...addButtons), body);
  reportErrors(body, signal, loadRules);
}
