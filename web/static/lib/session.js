// What the browser stores. The API key is shared by all tabs, so that a link opens without a sign-in. The admin token ends
// with its tab.

/** @typedef {'key' | 'admin'} CredentialKind */

/** @param {CredentialKind} kind */
function getStorage(kind) {
  return kind === 'admin' ? sessionStorage : localStorage;
}

/** @param {CredentialKind} kind */
export function getCredential(kind) {
  return getStorage(kind).getItem(`zorvane.${kind}`) ?? '';
}

/** @param {CredentialKind} kind @param {string} secret The empty string signs out. @param {string} [tenantId] */
export function setCredential(kind, secret, tenantId = '') {
  if (kind === 'key') {
    setSetting('dashboards', '');
    setSetting('tenant', tenantId);
  }
  getStorage(kind).setItem(`zorvane.${kind}`, secret);
}

export function getTenantId() {
  return getSetting('tenant');
}

/** Calls listener when another tab signs in or out. @param {() => void} listener */
export function watchKey(listener) {
  addEventListener('storage', ({ key }) => key === 'zorvane.key' && listener());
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
