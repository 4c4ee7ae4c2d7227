// Deleting events, for a key with the scope admin. The condition can be personal data, so it stays out of the address and the storage.

/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
import { createErrorNotice, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { requestJson } from '../lib/api.js';
import { createElement, createForm, createLabel, createSelect, setChildren, showToast } from '../lib/dom.js';
import { formatCount } from '../lib/format.js';
import { getTenantId } from '../lib/session.js';
import { formatTime } from '../lib/time.js';
import { createCard, createPolledBody } from '../status/common.js';
import { openConfirmation } from './confirmation.js';

/** @typedef {{table: string, where?: string, search?: string, start?: string, end?: string, reference?: string}} DeletionRequest */
/** @typedef {{id: string, state: string, waiting_for?: string, matched: number, table: string, end: string, reference?: string,
 *   key: string, created_at: string, erased_at?: string, warnings?: string[]}} Deletion */

/** @type {Record<string, string>} */
const stageDescriptions = {
  files: 'the rewrite of the files',
  quarantine: 'quarantined requests',
  shared_packs: 'the copy of shared packs',
  queue: 'the disks of the queue',
  alerts: 'the labels of alerts',
  replaced_packs: 'backups and running queries',
  orphans: 'abandoned uploads',
  payloads: 'bulk payloads',
  checkpoints: 'checkpoints of dashboards',
  indexes: 'token indexes',
};

/** @param {string | undefined} time */
const formatSecond = (time) => (time ? formatTime(Date.parse(time)).slice(0, 19) : '');

/** @param {number} count */
const formatEventCount = (count) => `${count.toLocaleString('en-US')} ${count === 1 ? 'event' : 'events'}`;

/** @type {Column<Deletion>[]} */
const columns = [
  { title: 'Requested', getValue: ({ created_at }) => formatSecond(created_at) },
  { title: 'Reference', getValue: ({ reference }) => reference ?? '' },
  { title: 'Table', getValue: ({ table }) => table },
  { title: 'Events', getValue: ({ matched }) => matched, renderCell: ({ matched }) => formatCount(matched) },
  {
    title: 'State',
    getValue: ({ state, waiting_for = '', erased_at }) =>
      erased_at
        ? `${state} at ${formatSecond(erased_at)}`
        : `${state}, waiting for ${stageDescriptions[waiting_for] ?? waiting_for}`,
  },
  { title: 'Key', getValue: ({ key }) => key },
  { title: 'ID', getValue: ({ id }) => id },
];

/** Asks for the tenant's ID, and deletes the events of a request whose dry run has counted them.
 * @param {DeletionRequest} request @param {Deletion} counted @param {() => unknown} onDelete */
function confirmDeletion(request, counted, onDelete) {
  const answer = createElement('input', { required: true });
  const headers = { 'Idempotency-Key': crypto.getRandomValues(new Uint32Array(4)).join('-') };
  const children = [
    createElement('p', '', `This deletes ${formatEventCount(counted.matched)} of ${counted.table}, and cannot be undone.`),
    ...(counted.warnings ?? []).map((warning) => createElement('div', 'notice warn', warning)),
    createLabel(`Type ${getTenantId()} to confirm`, answer),
  ];
  openConfirmation('Delete events', children, 'Delete', async () => {
    if (answer.value.trim() !== getTenantId()) throw new Error(`nothing was deleted: type ${getTenantId()} to confirm`);
    const { matched } = await requestJson('POST', 'v1/deletions', { body: request, headers });
    showToast(`${formatEventCount(matched)} deleted`);
    onDelete();
  });
  answer.focus();
}

/** @param {string[]} tableNames @param {AbortSignal} signal */
function createDeletionForm(tableNames, signal) {
  const table = createSelect(
    'Table',
    tableNames.map((name) => [name, name]),
    tableNames[0],
  );
  const where = createElement('input', { 'aria-label': 'SQL condition', placeholder: 'user.id = 1234', spellcheck: 'false' });
  const search = createElement('input', { placeholder: '"ann@example.com"', spellcheck: 'false' });
  const [start, end] = [0, 1].map(() => createElement('input', { type: 'datetime-local' }));
  const reference = createElement('input', { maxlength: 200, placeholder: 'ticket number' });
  const notice = createElement('div');
  const countButton = createElement('button', 'primary', 'Count matching events');
  /** @param {HTMLInputElement} input */
  const readTime = ({ value }) => (value ? new Date(`${value}Z`).toISOString() : undefined);

  async function countEvents() {
    const request = {
      table: table.value,
      where: where.value,
      search: search.value,
      start: readTime(start),
      end: readTime(end),
      reference: reference.value,
    };
    countButton.disabled = true;
    notice.replaceChildren();
    try {
      const counted = await requestJson('POST', 'v1/deletions', { body: { ...request, dry_run: true }, signal });
      confirmDeletion(request, counted, () => form.reset());
    } catch (error) {
      if (!signal.aborted) setChildren(notice, [createErrorNotice(error, request.where)]);
    }
    countButton.disabled = false;
  }

  const form = createForm(
    'stack deletion-form',
    countEvents,
    createElement('div', 'row', createLabel('Table', table), createLabel('SQL condition', where), createLabel('Search', search)),
    createElement(
      'div',
      'row',
      createLabel('From (UTC)', start),
      createLabel('Before (UTC; now by default)', end),
      createLabel('Reference, which is kept', reference),
      countButton,
    ),
    notice,
  );
  return form;
}

/** @type {MountPage} */
export function mountDeletions(container, _route, signal) {
  const editor = createElement('div');
  const list = createTable(columns);
  container.append(
    createElement('div', 'toolbar', createElement('h1', 'grow', 'Deletions')),
    createPolledBody(
      'v1/deletions',
      [createCard('Delete events', editor), createCard('Requests', list.element)],
      ({ deletions }) => list.setRows(deletions),
      signal,
    ),
  );
  reportErrors(editor, signal, async () => {
    /** @type {{tables: {name: string}[]}} */
    const { tables } = await requestJson('GET', 'v1/tables', { signal });
    const tableNames = tables.map(({ name }) => name);
    setChildren(editor, [createDeletionForm(tableNames, signal)]);
  });
}
