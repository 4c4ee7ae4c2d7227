/** @import { Interval, TimeRange } from '../lib/time.js' */
import {
  bindShortcuts,
  createButton,
  createElement,
  createForm,
  createIconButton,
  createLabel,
  openDialog,
  setChildren,
} from '../lib/dom.js';
import { convertToRange, formatBound, formatRange, parseDuration, removeNowPrefix, resolveRange } from '../lib/time.js';
import { createErrorNotice } from './notice.js';

/** Navigates to the current page with some parameters changed. @typedef {(changes: Record<string, string>) => void} Navigate */

const presets = ['1m', '5m', '15m', '30m', '1h', '3h', '6h', '12h', '24h', '3d', '7d', '30d'];

/** Navigates to an absolute time range. @param {Interval} interval @param {Navigate} navigate */
export function zoomTo(interval, navigate) {
  navigate({ ...convertToRange(interval), follow: '' });
}

/** @param {TimeRange} range @param {Navigate} navigate */
function openRangeDialog(range, navigate) {
  const fromInput = createElement('input', { value: formatBound(range.from), required: true, autofocus: true, name: 'from' });
  const toInput = createElement('input', { value: formatBound(range.to || 'now'), name: 'to' });
  const notice = createElement(
    'div',
    'muted',
    'A duration before now, such as 90m, or a time, such as 04:00 or 2027-01-08 04:00.',
  );

  /** @param {string} from @param {string} to */
  function applyRange(from, to) {
    try {
      const absolute = convertToRange(resolveRange({ from, to }));
      dialog.close();
      // A typed timestamp gets a zone, so that the URL means the same to every reader.
      const start = parseDuration(removeNowPrefix(from)) ? removeNowPrefix(from) : absolute.from;
      navigate(to === '' || to === 'now' ? { from: start, to: '' } : { ...absolute, follow: '' });
    } catch (error) {
      setChildren(notice, [createErrorNotice(error)]);
    }
  }

  const buttons = presets.map((from) =>
    createButton(from, () => applyRange(from, ''), { 'aria-pressed': String(from === range.from) }),
  );
  const dialog = openDialog(
    'Time range',
    createElement('div', 'presets', ...buttons),
    createForm(
      'stack',
      () => applyRange(fromInput.value.trim(), toInput.value.trim()),
      createElement(
        'div',
        'row',
        createLabel('From', fromInput),
        createLabel('To', toInput),
        createElement('button', 'primary', 'Apply'),
      ),
      notice,
    ),
  );
  dialog.classList.add('narrow');
  fromInput.select();
}

/** Returns a control that changes the route's from and to parameters. @param {Navigate} navigate @param {AbortSignal} signal */
export function createTimePicker(navigate, signal) {
  /** @type {TimeRange} */
  let range = { from: '15m', to: '' };

  /** Moves each bound by a fraction of the range's length. @param {number} startFraction @param {number} endFraction */
  function moveBounds(startFraction, endFraction) {
    const { startMs, endMs } = resolveRange(range);
    const lengthMs = endMs - startMs;
    zoomTo(
      { startMs: Math.floor(startMs + lengthMs * startFraction), endMs: Math.ceil(endMs + lengthMs * endFraction) },
      navigate,
    );
  }

  const actions = {
    t: () => openRangeDialog(range, navigate),
    '[': () => moveBounds(-0.5, -0.5),
    ']': () => moveBounds(0.5, 0.5),
    '-': () => (range.to ? moveBounds(-0.5, 0.5) : moveBounds(-1, 0)),
  };
  bindShortcuts(actions, signal);
  const label = createButton('', actions.t, { class: 'time-range', title: 'Time range (t)' });
  return {
    element: createElement(
      'div',
      'button-group',
      createIconButton('‹', 'Earlier ([)', actions['[']),
      label,
      createIconButton('›', 'Later (])', actions[']']),
      createIconButton('−', 'Zoom out (-)', actions['-']),
    ),
    /** @param {TimeRange} value */
    setRange(value) {
      range = value;
      label.textContent = formatRange(value);
    },
  };
}
