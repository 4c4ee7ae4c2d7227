// The tenant's API keys, for a key with the scope admin.

/** @import { Column } from '../components/table.js' */
/** @import { MountPage } from '../lib/route.js' */
import { getErrorMessage, reportErrors } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { openFormDialog } from '../dashboards/editor.js';
import { requestJson } from '../lib/api.js';
import { copyText, createButton, createElement, createLabel, openDialog, setChildren, showToast } from '../lib/dom.js';
import { formatTime } from '../lib/time.js';
import { openConfirmation } from './confirmation.js';

/** @typedef {{id: string, scopes: string[], tables?: string[], name?: string, expires_at?: string}} Key */

const dayMs = 86_400_000;
const scopeDescriptions = {
  ingest: 'send events',
  read: 'run queries',
  query: 'run queries, and edit dashboards',
  admin: 'manage keys and rules, and delete events',
};

/** @param {string} secret */
function showSecret(secret) {
  const field = createElement('input', { readonly: true, 'aria-label': 'New API key' });
  field.value = secret;
  openDialog(
    'Key created',
    createElement(
      'div',
      'stack',
      createElement('p', '', 'Copy it now. It cannot be shown again.'),
      field,
      createButton('Copy', () => copyText(secret, 'API key'), { class: 'primary' }),
    ),
  );
  field.select();
}

/** A key can pass on only the scopes that it has, whereas a user of the provider can grant any.
 * @param {{scopes: string[], user?: string}} identity @param {string} scope */
function canGrantScope({ scopes, user }, scope) {
  return Boolean(user) || scopes.includes(scope) || (scope === 'read' && scopes.includes('query'));
}

/** @param {{scopes: string[], user?: string}} identity @param {() => unknown} onCreate */
function openKeyEditor(identity, onCreate) {
  const name = createElement('input', { maxlength: 200 });
  const tables = createElement('input', { placeholder: 'all' });
  const days = createElement('input', { type: 'number', min: 1, max: 36500, placeholder: 'unlimited' });
  const boxes = Object.keys(scopeDescriptions).map((scope) =>
    createElement('input', { type: 'checkbox', value: scope, disabled: !canGrantScope(identity, scope) }),
  );
  const scopeLabels = Object.entries(scopeDescriptions).map(([scope, description], index) =>
    createElement('label', 'check', boxes[index], `${scope}: ${description}`),
  );
  const fields = [
    createLabel('Name', name),
    ...scopeLabels,
    boxes.some(({ disabled }) => disabled) &&
      createElement(
        'p',
        'muted',
        'A key can grant only the scopes that it has. For another one, ask the operator of the cluster.',
      ),
    createLabel('Tables', tables),
    createLabel('Lifetime in days', days),
  ];
  openFormDialog('New key', fields, async () => {
    const tableNames = tables.value.split(/[\s,]+/).filter(Boolean);
    const body = {
      name: name.value.trim(),
      scopes: boxes.filter(({ checked }) => checked).map(({ value }) => value),
      ...(tableNames.length > 0 && { tables: tableNames }),
      ...(days.value && { expires_at: new Date(Date.now() + Number(days.value) * dayMs).toISOString() }),
    };
    // A second attempt would create a second key.
    const { key } = await requestJson('POST', 'v1/keys', { body, attemptCount: 1 });
    showSecret(key);
    onCreate();
  });
}

/** @param {Key} key @param {() => unknown} onRevoke */
function openRevocation({ id, name }, onRevoke) {
  openConfirmation('Revoke key', [`Every client that uses the key ${name || id} is refused from now on.`], 'Revoke', async () => {
    const { unconfirmed } = await requestJson('DELETE', `v1/keys/${id}?missing_ok=true`);
    showToast(unconfirmed.length > 0 ? `Key revoked, but not yet on ${unconfirmed.join(', ')}` : 'Key revoked');
    onRevoke();
  });
}

/** @type {MountPage} */
export function mountKeys(container, _route, signal) {
  const body = createElement('div', 'page-body');
  /** @type {Column<Key>[]} */
  const columns = [
    { title: 'Name', getValue: ({ name }) => name ?? '' },
    { title: 'ID', getValue: ({ id }) => id },
    { title: 'Scopes', getValue: ({ scopes }) => scopes.join(', ') },
    { title: 'Tables', getValue: ({ tables }) => tables?.join(', ') ?? 'all' },
    { title: 'Expires', getValue: ({ expires_at }) => (expires_at ? formatTime(Date.parse(expires_at)).slice(0, 16) : 'never') },
    { title: 'Action', getValue: () => '', renderCell: (key) => createButton('Revoke', () => openRevocation(key, loadKeys)) },
  ];
  function loadKeys() {
    reportErrors(body, signal, async () => {
      const { keys } = await requestJson('GET', 'v1/keys', { signal });
      setChildren(body, [createElement('div', 'card', createTable(columns, keys).element)]);
    });
  }
  function createKey() {
    requestJson('GET', 'v1/identity', { signal }).then(
      (identity) => openKeyEditor(identity, loadKeys),
      (error) => signal.aborted || showToast(getErrorMessage(error)),
    );
  }
  container.append(
    createElement(
      'div',
      'toolbar',
      createElement('h1', 'grow', 'API keys'),
      createButton('New key', createKey, { class: 'primary' }),
    ),
    body,
  );
  loadKeys();
}
