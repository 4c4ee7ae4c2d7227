// The whole state of a view is in the URL fragment, "#/page/id?name=value", which the browser never sends to a server.

/** @import { Interval, TimeRange } from './time.js' */
import { copyText } from './dom.js';
import { isBuiltinTable } from './tables.js';
import { convertToRange } from './time.js';

/** @typedef {{page: string, id: string, parameters: Record<string, string | undefined>}} Route */
/** A page stops all its work when signal aborts. If it returns update, a change of parameters calls that instead of
 * mounting the page again.
 * @typedef {(container: HTMLElement, route: Route, signal: AbortSignal) => {update: (route: Route) => void} | void} MountPage */

/** @returns {Route} */
export function getRoute() {
  const [, page = '', id = '', query = ''] = /^#\/([^/?]*)\/?([^?]*)\??(.*)$/s.exec(location.hash) ?? [];
  // Unlike decodeURIComponent, URLSearchParams accepts malformed escapes.
  const decodedId = new URLSearchParams(`id=${id}`).get('id') ?? '';
  return { page: page || 'search', id: decodedId, parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/** Omits empty parameters. @param {string} page @param {string} [id] @param {Route['parameters']} [parameters] */
export function formatRoute(page, id = '', parameters = {}) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) if (value) query.set(name, value);
  return `#/${page}${id && `/${encodeURIComponent(id)}`}${query.size > 0 ? `?${query}` : ''}`;
}

/** Opens fragment, or loads it again if it is the current one. @param {string} fragment */
export function navigateTo(fragment) {
  if (fragment !== location.hash) history.pushState(null, '', fragment);
  dispatchEvent(new PopStateEvent('popstate'));
}

/** Returns the current fragment with some parameters changed. @param {Route['parameters']} changes */
export function formatChangedRoute(changes) {
  const { page, id, parameters } = getRoute();
  return formatRoute(page, id, { ...parameters, ...changes });
}

/** @param {Route['parameters']} changes */
export function updateParameters(changes) {
  navigateTo(formatChangedRoute(changes));
}

/** @param {Route} route @returns {TimeRange} */
export function getRouteRange({ parameters }, defaultFrom = '15m') {
  return { from: parameters.from ?? defaultFrom, to: parameters.to ?? '' };
}

/** Returns the parameters that name the tables of a trace which is opened from route. A searched table that is not built in holds its logs.
 * @param {Route} route @returns {Record<string, string>} */
export function getTraceTables({ parameters: { table = 'logs', spans_table, logs_table } }) {
  const logsTable = isBuiltinTable(table) ? logs_table : table;
  return { ...(spans_table && { spans_table }), ...(logsTable && { logs_table: logsTable }) };
}

/** Copies a link to the current view with an absolute time range, so that the recipient sees the same events.
 * @param {Interval} interval That of the result on display. @param {Route['parameters']} [changes] */
export function copyLink(interval, changes) {
  const fragment = formatChangedRoute({ ...convertToRange(interval), follow: '', ...changes });
  return copyText(location.origin + location.pathname + fragment, 'Link');
}
