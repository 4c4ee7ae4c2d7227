/** @import { TelemetryEvent } from '../lib/event.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEventList } from '../components/event-list.js';
import { reportErrors } from '../components/notice.js';
import { getContext } from '../lib/api.js';
import { createElement, createSelect, openWideDialog, setChildren } from '../lib/dom.js';
import { decodeEvent } from '../lib/event.js';
import { formatValue } from '../lib/format.js';
import { createSignalSource } from '../lib/schedule.js';

/** Shows the lines that the source of event wrote before and after it.
 * @param {string} table @param {TelemetryEvent} event @param {number} occurrence The index among identical events; -1 is the last. */
export function openContextDialog(table, { time, fields }, occurrence) {
  const countSelect = createSelect(
    'Lines',
    ['50', '500', '2000'].map((count) => [count, `±${count} lines`]),
    '50',
  );
  const source = createElement('span', 'muted');
  const body = createElement('div', 'scroll');
  const renewSignal = createSignalSource(
    openWideDialog('Context', createElement('div', 'row', countSelect, source), body).signal,
  );

  function loadContext() {
    const signal = renewSignal();
    const count = Number(countSelect.value);
    return reportErrors(body, signal, async () => {
      const reply = await getContext(
        { table, event: { _time: time, event: Object.fromEntries(fields) }, occurrence, before: count, after: count },
        signal,
      );
      const pairs = reply.source_fields.map((name) => `${formatValue(name)}=${formatValue(fields.get(name), 60)}`);
      source.textContent = `Within an hour, from ${pairs.join(' ') || 'all sources'}`;
      const list = createEventList({ columns: [] });
      list.appendEvents(reply.events.map(decodeEvent));
      setChildren(body, [...listCaveats(reply).map(createCaveatNotice), list.element]);
      const row = list.element.querySelectorAll('.event')[reply.event_index];
      row.setAttribute('aria-current', 'true');
      row.scrollIntoView({ block: 'center' });
    });
  }

  countSelect.addEventListener('change', loadContext);
  loadContext();
}
