// How a running query's progress, and its result so far, are marked.

/** @import { QueryUpdate } from '../lib/api.js' */
import { createElement, setMeter } from '../lib/dom.js';
import { formatDuration, formatQuantity } from '../lib/format.js';
import { formatTime } from '../lib/time.js';

/** @param {QueryUpdate} update */
function getFraction({ progress }) {
  return progress.rows_total > 0 ? progress.rows_done / progress.rows_total : 0;
}

/** @param {QueryUpdate} update */
function describeUpdate(update) {
  const { state, progress, elapsed_ms, throttled_ms, result } = update;
  if (state === 'queued') return `Waiting behind other queries for ${formatDuration(elapsed_ms)}.`;
  const share = `${Math.floor(100 * getFraction(update))}% of ${formatQuantity(progress.rows_total, 'event')}`;
  const parts = [progress.rows_total > 0 ? `Searched ${share} in ${formatDuration(elapsed_ms)}.` : 'The query has started.'];
  if (progress.merges_done < progress.merges_total)
    parts.push(`Merged ${progress.merges_done} of ${progress.merges_total} parts.`);
  if (throttled_ms >= 1000) parts.push(`The tenant's read limit has delayed it for ${formatDuration(throttled_ms)}.`);
  if (result?.covered?.start)
    parts.push(`The result so far has all events since ${formatTime(Date.parse(result.covered.start))}.`);
  else if (result) parts.push('The result so far is incomplete.');
  return parts.join(' ');
}

/** @param {QueryUpdate} update */
export function createProgressBadge(update) {
  const label = update.result ? 'partial' : update.state;
  const text = update.progress.rows_total > 0 ? `${label} · ${Math.floor(100 * getFraction(update))}%` : label;
  return createElement('span', { class: 'badge warn progress', title: describeUpdate(update) }, text);
}

/** @param {QueryUpdate} update */
export function createProgressNotice(update) {
  const notice = createElement('div', 'notice progress', createProgressBadge(update), describeUpdate(update));
  return setMeter(notice, getFraction(update));
}
