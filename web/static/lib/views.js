// What the search page, the trace list and the service map keep while another page is open. It belongs to one session, as does each history entry.

/** @import { Route } from './route.js' */
import { formatRoute, getRoute } from './route.js';

/** The last parameters, by page. @type {Map<string, Route['parameters']>} */
const lastParameters = new Map([
  ['search', {}],
  ['traces', {}],
  ['services', {}],
]);
/** These pages share the time range. @type {Route['parameters']} */
let lastRange = {};
/** The text that was in a page's query box, and the query whose result was shown.
 * @type {Map<string, {text: string, query: string}>} */
const drafts = new Map();

export function clearViews() {
  for (const page of lastParameters.keys()) lastParameters.set(page, {});
  lastRange = {};
  drafts.clear();
}

/** Removes the ID and the parameters from the address if they were shown in another session.
 * @param {string} sessionId The empty string after a sign-out. */
export function clearForeignHistoryEntry(sessionId) {
  const entrySessionId = history.state?.sessionId ?? history.state?.tenantId; // The previous release wrote tenantId.
  if (entrySessionId && entrySessionId !== sessionId) history.replaceState(null, '', formatRoute(getRoute().page));
}

/** Marks the current history entry as shown in a session. @param {string} sessionId */
export function markHistoryEntry(sessionId) {
  history.replaceState({ ...history.state, sessionId }, '');
}

/** @param {Route} route */
export function recordView({ page, id, parameters }) {
  if (id || !lastParameters.has(page)) return;
  lastParameters.set(page, parameters);
  lastRange = { from: parameters.from, to: parameters.to };
}

/** Returns the fragment that opens page as it was left. @param {string} page */
export function formatLastView(page) {
  return formatRoute(page, '', lastParameters.has(page) ? { ...lastParameters.get(page), ...lastRange } : {});
}

/** @param {string} page @param {string} query @param {string} text */
export function saveDraft(page, query, text) {
  drafts.set(page, { query, text });
}

/** Returns what the query box held when page last showed query. @param {string} page @param {string} query */
export function getDraft(page, query) {
  const draft = drafts.get(page);
  return draft?.query === query ? draft.text : query;
}
