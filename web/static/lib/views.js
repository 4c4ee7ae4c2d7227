// What the search page and the trace list keep while another page is open.

/** @import { Route } from './route.js' */
import { formatRoute } from './route.js';

/** The last parameters, by page. @type {Map<string, Route['parameters']>} */
const lastParameters = new Map([
  ['search', {}],
  ['traces', {}],
]);
/** Both pages share the time range. @type {Route['parameters']} */
let lastRange = {};
/** The text that was in a page's query box, and the query whose result was shown.
 * @type {Map<string, {text: string, query: string}>} */
const drafts = new Map();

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
