/** @import { QueryResult } from '../lib/api.js' */
/** @import { TelemetryEvent } from '../lib/event.js' */
/** @import { Value } from '../lib/json.js' */
/** @import { ShownResult } from './results.js' */
import { reportErrors } from '../components/notice.js';
import { requestText } from '../lib/api.js';
import { formatCsvLine } from '../lib/csv.js';
import { createButton, createElement, openDialog, saveFile, showToast } from '../lib/dom.js';
import { getResultEvents } from '../lib/event.js';
import { formatCount, formatQuantity } from '../lib/format.js';
import { parseJson, stringifyJson } from '../lib/json.js';
import { convertToBounds, formatNanoseconds, parseNanoseconds } from '../lib/time.js';
import { getPinnedInterval, listDelayedEvents } from './shown-range.js';

/** @typedef {{columns: string[], rows: (Value | undefined)[][], isTruncated?: boolean}} ExportTable */

const maxEventCount = 100_000;
const maxCellCount = 50_000_000;

/** Returns one column for each name that occurs in events. @param {Map<string, Value>[]} events @returns {ExportTable} */
function tabulateEvents(events) {
  const names = new Set(['_time']);
  for (const event of events) for (const name of event.keys()) names.add(name);
  if (names.size * events.length > maxCellCount) {
    throw new Error(
      `${names.size} fields in ${events.length} events exceed the limit of ${maxCellCount} cells: narrow the search`,
    );
  }
  const columns = [...names];
  return { columns, rows: events.map((event) => columns.map((name) => event.get(name))) };
}

/** @param {TelemetryEvent} event */
function listCells({ time, fields }) {
  return new Map([['_time', time], ...fields]);
}

/** Returns the events on the screen, and then the older matches. It omits the newer events that have become visible since the search.
 * @param {ShownResult} shown @param {AbortSignal} signal @returns {Promise<ExportTable>} */
export async function fetchEventTable(shown, signal) {
  const { search, events, hasOlderEvents } = shown;
  if (!hasOlderEvents || events.length === 0) return tabulateEvents(events.map(listCells));
  const bounds = convertToBounds(getPinnedInterval(shown));
  /** @type {Map<string, Value>[]} */
  let rows = [];
  // A list that is sorted ends with its oldest event, and may lack others with that time. One that follows is in order of arrival.
  if (!search.isFollowing) {
    const boundaryNs = parseNanoseconds(events[events.length - 1].time);
    rows = events.filter(({ time }) => parseNanoseconds(time) > boundaryNs).map(listCells);
    bounds.end = formatNanoseconds(boundaryNs + 1n);
  }
  const text = await requestText('POST', 'v1/export', {
    body: { table: search.table, search: search.text, ...bounds, newest_first: true, limit: maxEventCount + 1 - rows.length },
    signal,
  });
  for (const line of text.split('\n').filter(Boolean)) rows.push(new Map(Object.entries(parseJson(line))));
  rows.push(...listDelayedEvents(shown).map(listCells));
  return { ...tabulateEvents(rows.slice(0, maxEventCount)), isTruncated: rows.length > maxEventCount };
}

/** Appends _1, _2 and so on to repeated names, because an object has one value for each name. @param {string[]} columns */
function renameDuplicates(columns) {
  const usedNames = new Set(columns);
  return columns.map((name, index) => {
    if (columns.indexOf(name) === index) return name;
    let suffix = 1;
    while (usedNames.has(`${name}_${suffix}`)) suffix++;
    usedNames.add(`${name}_${suffix}`);
    return `${name}_${suffix}`;
  });
}

/** @param {QueryResult} result @returns {ExportTable} */
export function tabulateResult(result) {
  const events = getResultEvents(result);
  return events ? tabulateEvents(events.map(listCells)) : result;
}

/** @param {string} description What is exported. @param {(signal: AbortSignal) => Promise<ExportTable>} loadTable */
export function openExportDialog(description, loadTable) {
  const controller = new AbortController();
  const status = createElement('div', 'muted');

  /** @param {'csv' | 'ndjson'} format */
  async function saveExport(format) {
    status.textContent = 'Exporting…';
    const { columns, rows, isTruncated } = await loadTable(controller.signal);
    const fileName = `zorvane-${new Date().toISOString().slice(0, 19).replaceAll(':', '')}.${format}`;
    if (format === 'csv') {
      // The byte order mark makes spreadsheets read the file as UTF-8.
      saveFile(fileName, 'text/csv', ['\ufeff', formatCsvLine(columns), ...rows.map(formatCsvLine)]);
    } else {
      const names = renameDuplicates(columns);
      const lines = rows.map((row) => `${stringifyJson(Object.fromEntries(names.map((name, index) => [name, row[index]])))}\n`);
      saveFile(fileName, 'application/x-ndjson', lines);
    }
    if (isTruncated) {
      status.textContent = `More events match. The file has only the newest ${formatCount(maxEventCount)}; POST /v1/export has no limit.`;
    } else {
      dialog.close();
      showToast(`Exported ${formatQuantity(rows.length, 'row')}`);
    }
  }

  const dialog = openDialog(
    'Export',
    createElement('p', '', description),
    createElement(
      'p',
      'muted',
      'In CSV, text that a spreadsheet would evaluate as a formula starts with an apostrophe. NDJSON changes no value.',
    ),
    createElement(
      'div',
      'row',
      createButton('CSV', () => reportErrors(status, controller.signal, () => saveExport('csv')), { class: 'primary' }),
      createButton('NDJSON', () => reportErrors(status, controller.signal, () => saveExport('ndjson'))),
    ),
    status,
  );
  dialog.classList.add('narrow');
  dialog.addEventListener('close', () => controller.abort());
}
