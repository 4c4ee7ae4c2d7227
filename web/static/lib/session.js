// What the browser stores. The API key is shared by all tabs, so that a link opens without a sign-in. The admin token ends
// with its tab.

/** @typedef {'key' | 'admin'} CredentialKind */

/** @param {CredentialKind} kind */
function getStorage(kind) {
  return kind === 'admin' ? sessionStorage : localStorage;
}

// A tab keeps the tenant that it started with, also after another tab signs in to a different one.
const credentials = { key: localStorage.getItem('zorvane.key') ?? '', admin: sessionStorage.getItem('zorvane.admin') ?? '' };
let tenantId = localStorage.getItem('zorvane.tenant') ?? '';

/** @param {CredentialKind} kind */
export function getCredential(kind) {
  return credentials[kind];
}

/** @param {CredentialKind} kind @param {string} secret The empty string signs out. @param {string} [ownerId] */
export function setCredential(kind, secret, ownerId = '') {
  credentials[kind] = secret;
  getStorage(kind).setItem(`zorvane.${kind}`, secret);
  if (kind === 'key') {
    localStorage.removeItem(`zorvane.dashboards.${tenantId}`);
    localStorage.setItem('zorvane.tenant', (tenantId = ownerId));
  }
}

export function getTenantId() {
  return tenantId;
}

/** @param {string} name */
export function getSetting(name) {
  return localStorage.getItem(`zorvane.${name}`) ?? '';
}

/** A value that exceeds the storage quota is dropped, because every setting is optional. @param {string} name @param {string} value */
export function setSetting(name, value) {
  try {
    localStorage.setItem(`zorvane.${name}`, value);
  } catch {
    localStorage.removeItem(`zorvane.${name}`);
  }
}
