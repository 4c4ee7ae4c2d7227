/** @import { TelemetryEvent } from '../lib/event.js' */
import { createCaveatNotice, listCaveats } from '../components/caveats.js';
import { createEventList } from '../components/event-list.js';
import { reportErrors } from '../components/notice.js';
import { getContext } from '../lib/api.js';
import { createElement, createSelect, openWideDialog, setChildren } from '../lib/dom.js';
import { decodeEvent } from '../lib/event.js';
import { formatValue } from '../lib/format.js';
import { createSignalSource } from '../lib/schedule.js';

/** @param {string} name @returns {[string, string]} */
function formatOption(name) {
  return [name, formatValue(name, 60)];
}

/** Shows the lines that the source of event wrote before and after it.
 * @param {string} table @param {TelemetryEvent} event @param {number} occurrence The index among identical events; -1 is the last. */
export function openContextDialog(table, { time, fields }, occurrence) {
  const countSelect = createSelect(
    'Lines',
    ['50', '500', '2000'].map((count) => [count, `±${count} lines`]),
    '50',
  );
  const source = createElement('span', 'row source-fields');
  /** The user's choice of the fields that identify the source. @type {string[] | undefined} */
  let sourceFields;
  const body = createElement('div', 'scroll');
  const renewSignal = createSignalSource(
    openWideDialog('Context', createElement('div', 'row', countSelect, source), body).signal,
  );

  /** Offers the conventional fields as check boxes, and the event's others in a menu.
   * @param {string[]} chosen @param {string[]} candidates */
  function showSourceChoice(chosen, candidates) {
    /** @param {string} name */
    function toggleField(name) {
      sourceFields = chosen.includes(name) ? chosen.filter((other) => other !== name) : [...chosen, name];
      loadContext();
    }
    const offered = [...new Set([...candidates, ...chosen])];
    const boxes = offered.map((name) => {
      const box = createElement('input', { type: 'checkbox', checked: chosen.includes(name) });
      box.addEventListener('change', () => toggleField(name));
      return createElement('label', '', box, `${formatValue(name)}=${formatValue(fields.get(name), 60)}`);
    });
    const otherNames = [...fields.keys()].filter((name) => !offered.includes(name)).sort();
    const menu = createSelect('Another field', [['', 'Another field…'], ...otherNames.map(formatOption)], '');
    menu.addEventListener('change', () => toggleField(menu.value));
    const label = createElement('span', 'muted', `Within an hour, from${chosen.length > 0 ? '' : ' all sources'}`);
    setChildren(source, [label, ...boxes, menu]);
  }

  function loadContext() {
    const signal = renewSignal();
    const count = Number(countSelect.value);
    const event = { _time: time, event: Object.fromEntries(fields) };
    return reportErrors(body, signal, async () => {
      const reply = await getContext(
        { table, event, occurrence, before: count, after: count, source_fields: sourceFields },
        signal,
      );
      showSourceChoice(reply.source_fields, reply.source_candidates);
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
