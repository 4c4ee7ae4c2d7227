/** @import { EventFilter, Field, FieldValue } from '../lib/api.js' */
/** @import { CompletionSource } from './completion.js' */
import { listFields, listTopValues } from '../lib/api.js';

const suggestedValueCount = 200;

/** Returns a CompletionSource that asks the server once for each table and field.
 * @param {() => EventFilter} getFilter Only its table may change. @param {AbortSignal} signal @returns {CompletionSource} */
export function createFieldCache(getFilter, signal) {
  /** @type {Map<string, Promise<any>>} */
  const replies = new Map();

  /** @template T @param {string} key @param {(filter: EventFilter) => Promise<T>} loadReply @returns {Promise<T>} */
  function getReply(key, loadReply) {
    const filter = getFilter();
    const tableKey = `${filter.table}/${key}`;
    const reply = replies.get(tableKey) ?? loadReply(filter);
    replies.set(tableKey, reply);
    reply.catch(() => replies.delete(tableKey));
    return reply;
  }

  return {
    /** @returns {Promise<Field[]>} */
    listFields: () => getReply('fields', (filter) => listFields(filter, signal)),
    /** @returns {Promise<FieldValue[]>} */
    listValues: (name) => getReply(`values/${name}`, (filter) => listTopValues(filter, name, suggestedValueCount, signal)),
  };
}
