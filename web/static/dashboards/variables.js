// A dashboard's variables: their values in the URL, their controls, and their editor.

/** @import { Route } from '../lib/route.js' */
/** @import { Interval } from '../lib/time.js' */
/** @import { Parameters } from '../search/run.js' */
/** @import { Variable } from './store.js' */
import { getErrorMessage } from '../components/notice.js';
import { createButton, createElement, createIconButton, createLabel, createSelect } from '../lib/dom.js';
import { convertToText } from '../lib/json.js';
import { formatChangedRoute, updateParameters } from '../lib/route.js';
import { runStatement } from '../search/run.js';

const maxChoiceCount = 1000;

/** A route omits empty parameters, so a choice is JSON: null for All, or a string.
 * @param {string | undefined} text @returns {string | null | undefined} */
function decodeChoice(text) {
  if (text === undefined || !/^(null$|")/.test(text)) return text;
  try {
    return JSON.parse(text);
  } catch {
    return text;
  }
}

/** Other strings stay as they are, so that a link is readable. @param {string | null} choice */
function encodeChoice(choice) {
  return choice && decodeChoice(choice) === choice ? choice : JSON.stringify(choice);
}

/** error is set if the query of the choices has failed. isFirstChoice is set if the value is only the first row of that query.
 * @typedef {{variable: Variable, value: string | null, choices: string[], error?: string, isFirstChoice: boolean}} ResolvedVariable */

/** @param {ResolvedVariable[]} resolved @returns {Parameters} */
export function getParameters(resolved) {
  return Object.fromEntries(resolved.map(({ variable, value }) => [variable.name, value]));
}

/** Returns each variable with its choices and its value: that of the route, its default, or its pinned or first choice. The query of
 * its choices can use the variables before it.
 * @param {Variable[]} variables @param {Route} route @param {Interval} interval @param {AbortSignal} signal */
export async function resolveVariables(variables, route, interval, signal) {
  /** @type {ResolvedVariable[]} */
  const resolved = [];
  for (const variable of variables) {
    let [choices, error] = [variable.values ?? [], ''];
    try {
      const result = variable.sql && (await runStatement(variable.sql, interval, signal, undefined, getParameters(resolved)));
      if (result) choices = [...new Set(result.rows.flatMap(([cell]) => (cell === null ? [] : convertToText(cell))))];
    } catch (failure) {
      signal.throwIfAborted();
      error = getErrorMessage(failure);
    }
    const chosen = decodeChoice(route.parameters[`var.${variable.name}`]);
    const pinned = decodeChoice(route.parameters[`initial.${variable.name}`]);
    const initial = variable.default || (variable.all ? null : (pinned ?? choices[0] ?? ''));
    const isChosen = chosen !== undefined && (chosen !== null || Boolean(variable.all));
    const isFirstChoice = Boolean(variable.sql) && choices.length > 0 && !isChosen && !variable.default && !variable.all;
    resolved.push({ variable, value: isChosen ? chosen : initial, choices, error, isFirstChoice });
  }
  return resolved;
}

/** Adds each first choice to the address, because the query of the choices may start with another one at a later time or in another range.
 * @param {ResolvedVariable[]} resolved */
export function pinFirstChoices(resolved) {
  const entries = resolved.flatMap(({ variable, value, isFirstChoice }) =>
    isFirstChoice ? [[`initial.${variable.name}`, encodeChoice(value)]] : [],
  );
  if (entries.length > 0) history.replaceState(history.state, '', formatChangedRoute(Object.fromEntries(entries)));
}

/** Returns name, and those of the variables whose choices depend on it. @param {string} name @param {ResolvedVariable[]} resolved */
function listDependentNames(name, resolved) {
  const names = [name];
  for (const { variable } of resolved) {
    const readNames = [...(variable.sql ?? '').matchAll(/\$(\w+)/g)].map((match) => match[1]);
    if (readNames.some((readName) => names.includes(readName))) names.push(variable.name);
  }
  return names;
}

/** Returns a menu, or a text box for a variable without choices or with too many. @param {ResolvedVariable} resolved
 * @param {ResolvedVariable[]} allResolved */
export function createVariableControl({ variable: { name, all, sql }, value, choices, error }, allResolved) {
  const unpinned = Object.fromEntries(listDependentNames(name, allResolved).map((dependent) => [`initial.${dependent}`, '']));
  /** @param {string | null} choice */
  const choose = (choice) => updateParameters({ ...unpinned, [`var.${name}`]: encodeChoice(choice) });
  if ((!sql && choices.length === 0) || choices.length > maxChoiceCount || error) {
    const input = createElement('input', { 'aria-label': name, value: value ?? '', placeholder: all ? 'All' : '' });
    input.addEventListener('change', () => choose(input.value === '' && all ? null : input.value));
    return createLabel(name, input);
  }
  const values = [...new Set([...(all ? [null] : []), ...choices, value])];
  const select = createSelect(
    name,
    values.map((choice) => [encodeChoice(choice), choice === null ? 'All' : choice || '(empty)']),
    encodeChoice(value),
  );
  select.addEventListener('change', () => choose(values[select.selectedIndex]));
  return createLabel(name, select);
}

/** @param {Variable} variable */
function createVariableRow(variable) {
  const nameInput = createElement('input', { name: 'variable', value: variable.name, required: true, placeholder: 'region' });
  const choicesText = variable.sql ?? variable.values?.join(', ') ?? '';
  const choicesInput = createElement('input', {
    name: 'choices',
    value: choicesText,
    placeholder: 'eu, us; or SELECT DISTINCT region FROM logs ORDER BY 1',
  });
  const shownChoices = choicesInput.value;
  const defaultInput = createElement('input', { name: 'default', value: variable.default ?? '' });
  const allInput = createElement('input', { type: 'checkbox', name: 'all' });
  allInput.checked = Boolean(variable.all);
  /** @type {HTMLElement} */
  const element = createElement(
    'div',
    'row variable-row',
    createLabel('Variable', nameInput),
    createLabel('Choices', choicesInput),
    createLabel('Default', defaultInput),
    createLabel('All', allInput),
    createIconButton('×', 'Remove the variable', () => element.remove()),
  );
  /** Unedited choices are kept, because the text box cannot show a comma in a value, or a line break. */
  function getChoices() {
    const text = choicesInput.value;
    if (text === shownChoices) return { sql: variable.sql, values: variable.values };
    if (/^\s*(select|with)\s/i.test(text)) return { sql: text };
    return { values: text.split(',').flatMap((choice) => choice.trim() || []) };
  }
  return {
    element,
    /** @returns {Variable} */
    getVariable: () => ({
      name: nameInput.value.trim().replace(/^\$/, ''),
      ...getChoices(),
      all: allInput.checked || undefined,
      default: defaultInput.value || undefined,
    }),
  };
}

/** @param {Variable[]} variables */
export function createVariablesEditor(variables) {
  const rows = variables.map(createVariableRow);
  const list = createElement('div', 'stack', ...rows.map(({ element }) => element));
  function addVariable() {
    const row = createVariableRow({ name: '', all: true });
    rows.push(row);
    list.append(row.element);
  }
  const hint = 'A panel reads a variable as $name, which is NULL for All: WHERE $region IS NULL OR region = $region';
  return {
    element: createElement(
      'div',
      'stack',
      list,
      createElement('div', 'row', createButton('Add variable', addVariable), createElement('span', 'muted', hint)),
    ),
    getVariables: () => rows.filter(({ element }) => element.parentNode).map(({ getVariable }) => getVariable()),
  };
}
