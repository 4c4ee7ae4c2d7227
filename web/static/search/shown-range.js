// The events that a result on the screen stands for. Its count, its link and its export all cover them.

/** @import { ShownResult } from './results.js' */

/** Returns the events that following has added although they are older than the time range. @param {ShownResult} shown */
export function listDelayedEvents({ search, events }) {
  return events.filter(({ time }) => Date.parse(time) < search.interval.startMs);
}

/** Events become visible some seconds after their time. So the search's own range would gain events above the newest one on the
 * screen, and this one ends with that event. @param {ShownResult} shown */
export function getPinnedInterval({ search: { interval }, events }) {
  const endMs = events.reduce((maximum, { time }) => Math.max(maximum, Date.parse(time) + 1), -Infinity);
  return endMs > interval.startMs ? { ...interval, endMs } : interval;
}
