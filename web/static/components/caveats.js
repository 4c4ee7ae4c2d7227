// What a reader must know to trust a query's result. Every page that shows a result shows these too.

/** @import { Stats } from '../lib/api.js' */
import { createElement } from '../lib/dom.js';
import { formatDuration, formatValue } from '../lib/format.js';

/** @typedef {{kind: 'stale' | 'lag' | 'warning', message: string}} Caveat */

/** The freshness that the cluster promises. */
export const maxLagSeconds = 30;

/** Combines the caveats of replies that are shown together. @param {{stats: Stats, warnings?: string[]}[]} replies */
export function listCaveats(...replies) {
  /** @type {Caveat[]} */
  const caveats = [];
  if (replies.some(({ stats }) => stats.stale)) {
    const message = 'The metadata store is unavailable. This is the newest known snapshot, so recent events may be missing.';
    caveats.push({ kind: 'stale', message });
  }
  const lagSeconds = Math.max(...replies.map(({ stats }) => stats.lag_seconds ?? Infinity));
  if (lagSeconds === Infinity) {
    caveats.push({ kind: 'lag', message: 'The ingest lag is unknown, so acknowledged events may be missing.' });
  } else if (lagSeconds > maxLagSeconds) {
    const message = `Ingest is behind: events that were acknowledged in the last ${formatDuration(lagSeconds * 1000)} may be missing.`;
    caveats.push({ kind: 'lag', message });
  }
  for (const message of new Set(replies.flatMap(({ warnings }) => warnings ?? []))) caveats.push({ kind: 'warning', message });
  return caveats;
}

/** @param {Caveat} caveat */
export function createCaveatBadge({ kind, message }) {
  return createElement('span', { class: `badge warn ${kind}`, title: formatValue(message) }, kind);
}

/** @param {Caveat} caveat */
export function createCaveatNotice(caveat) {
  return createElement('div', { class: 'notice warn', role: 'status' }, createCaveatBadge(caveat), formatValue(caveat.message));
}
