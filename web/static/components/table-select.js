import { requestJson } from '../lib/api.js';
import { createElement, createSelect, setChildren } from '../lib/dom.js';
import { setTables, tables } from '../lib/tables.js';

/** Updates the list of tables. After a failure it keeps the last one of this key, and a query reports what is wrong.
 * @param {AbortSignal} signal */
export async function loadTables(signal) {
  /** @type {{tables: {name: string}[]} | undefined} */
  const reply = await requestJson('GET', 'v1/tables', { signal }).catch(() => undefined);
  if (reply) setTables(reply.tables.map(({ name }) => name));
}

/** Returns a menu of the key's tables, and calls onLoad once that list is current.
 * @param {AbortSignal} signal @param {() => void} [onLoad] */
export function createTableSelect(signal, onLoad) {
  const element = createSelect('Table', [], '');
  /** A name from a link is shown even if the list lacks it. @param {string} selected */
  function selectTable(selected) {
    const options = [...new Set([...tables, selected])].map((name) => createElement('option', { value: name }, name));
    setChildren(element, options);
    element.value = selected;
  }
  loadTables(signal).then(() => {
    if (signal.aborted) return;
    selectTable(element.value);
    onLoad?.();
  });
  return { element, selectTable };
}
