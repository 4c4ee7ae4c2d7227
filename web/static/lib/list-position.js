// Restores a list when the user goes back to it from a link in it. The position is in the list's own history entry.

/** @import { Interval } from './time.js' */

/** interval gives the rows that the list had. @typedef {{interval: Interval, scrollTop: number, rowCount: number, openIndexes: number[]}} ListPosition */

/** Saves the position at each click on a link in scroller. @param {HTMLElement} scroller @param {() => Interval | undefined} getInterval */
export function trackListPosition(scroller, getInterval) {
  scroller.addEventListener('click', ({ target }) => {
    const interval = target instanceof Element && target.closest('a') && getInterval();
    if (!interval) return;
    const rows = [...scroller.querySelectorAll('.event')];
    const openIndexes = [...rows.keys()].filter((index) => rows[index].hasAttribute('open'));
    const listPosition = { interval, scrollTop: scroller.scrollTop, rowCount: rows.length, openIndexes };
    history.replaceState({ ...history.state, listPosition }, '');
  });
}

/** Returns the saved position once, so that a refresh shows the present again. @returns {ListPosition | undefined} */
export function takeListPosition() {
  const { listPosition, ...state } = history.state ?? {};
  if (listPosition) history.replaceState(state, '');
  return listPosition;
}

/** @param {HTMLElement} scroller @param {ListPosition} position */
export async function restoreListPosition(scroller, { scrollTop, openIndexes }) {
  const rows = scroller.querySelectorAll('.event');
  const openRows = openIndexes.flatMap((index) => rows[index] ?? []);
  // A row gets its details, and so its height, in its toggle event.
  const toggles = openRows.map((row) => new Promise((resolve) => row.addEventListener('toggle', resolve, { once: true })));
  for (const row of openRows) row.setAttribute('open', '');
  await Promise.all(toggles);
  scroller.scrollTop = scrollTop;
}
