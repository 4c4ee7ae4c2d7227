// What the browser stores. The API key is shared by all tabs, so that a link opens without a sign-in. The admin token ends
// with its tab, or with a sign-out in any tab.

/** @typedef {'key' | 'admin'} CredentialKind */

/** The name of the tab's admin token includes the ID of the last sign-out, which therefore also reaches a suspended tab. */
function getAdminItemName() {
  return `zorvane.admin${getSetting('sign-out')}`;
}

/** @param {CredentialKind} kind */
export function getCredential(kind) {
  return kind === 'admin' ? (sessionStorage.getItem(getAdminItemName()) ?? '') : getSetting('key');
}

/** @param {CredentialKind} kind @param {string} secret The empty string removes the credential. @param {string} [tenantId]
 * @param {boolean} [isReadOnly] */
export function setCredential(kind, secret, tenantId = getTenantId(), isReadOnly = false) {
  if (kind === 'admin') {
    sessionStorage.setItem(getAdminItemName(), secret);
    return;
  }
  setSetting('dashboards', '');
  setSetting('tenant', tenantId);
  setSetting('user', '');
  setSetting('read-only', isReadOnly ? '1' : '');
  localStorage.setItem('zorvane.key', secret);
}

/** Reports whether the API key had the scope to change dashboards at its sign-in. The gateway decides in any case. */
export function canEditDashboards() {
  return !getSetting('read-only');
}

/** Removes the credentials of all tabs. */
export function clearCredentials() {
  sessionStorage.clear();
  setCredential('key', '', '');
  localStorage.setItem('zorvane.sign-out', `.${crypto.getRandomValues(new Uint32Array(1))[0]}`);
}

/** Returns the tenant of the last sign-in, also after its key was refused, or the empty string after a sign-out. */
export function getTenantId() {
  return getSetting('tenant');
}

/** Calls listener when another tab may have signed in or out. @param {() => void} listener */
export function watchCredentials(listener) {
  addEventListener('storage', ({ key }) => {
    if (key === 'zorvane.sign-out') sessionStorage.clear();
    if (key === 'zorvane.key' || key === 'zorvane.sign-out') listener();
  });
  // A page in the back/forward cache receives no storage events.
  addEventListener('pageshow', ({ persisted }) => persisted && listener());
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
