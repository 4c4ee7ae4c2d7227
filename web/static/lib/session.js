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

function generateRandomId() {
  return crypto.getRandomValues(new Uint32Array(2)).join('-');
}

/** Starts a session, unless the same user of the provider signs in to the same tenant again.
 * @param {CredentialKind} kind @param {string} secret @param {string} [tenantId] @param {boolean} [isReadOnly]
 * @param {string} [user] The name and the role of a user of the provider. */
export function setCredential(kind, secret, tenantId = '', isReadOnly = false, user = '') {
  if (kind === 'admin') {
    sessionStorage.setItem(getAdminItemName(), secret);
    return;
  }
  setSetting('dashboards', '');
  if (!user || user !== getSetting('user') || tenantId !== getTenantId()) setSetting('session', secret && generateRandomId());
  setSetting('tenant', tenantId);
  setSetting('user', user);
  setSetting('read-only', isReadOnly ? '1' : '');
  localStorage.setItem('zorvane.key', secret);
}

/** Removes a credential that the gateway has refused. Its session lasts until the next sign-in. @param {CredentialKind} kind */
export function removeCredential(kind) {
  if (kind === 'admin') {
    sessionStorage.removeItem(getAdminItemName());
    return;
  }
  setSetting('dashboards', '');
  localStorage.setItem('zorvane.key', '');
}

/** Identifies who may see the queries and drafts in this browser. It is empty after a sign-out. A sign-in of the previous release stored
 * only its tenant. */
export function getSessionId() {
  return getSetting('session') || getTenantId();
}

/** Reports whether the API key had the scope to change dashboards at its sign-in. The gateway decides in any case. */
export function canEditDashboards() {
  return !getSetting('read-only');
}

/** Removes the credentials of all tabs. */
export function clearCredentials() {
  sessionStorage.clear();
  setCredential('key', '');
  localStorage.setItem('zorvane.sign-out', `.${generateRandomId()}`);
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
