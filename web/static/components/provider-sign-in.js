// Sign-in through the gateway's OpenID Connect provider. The tab keeps the secrets of the attempt, and no cookie is used.

/** @import { CredentialKind } from '../lib/session.js' */
import { requestJson } from '../lib/api.js';
import { createButton, createElement, setChildren } from '../lib/dom.js';
import { setCredential } from '../lib/session.js';

/** @typedef {{tenant?: string, role: string, token: string}} Session */

const attemptItemName = 'zorvane.sign-in';

function getRedirectUri() {
  return location.origin + location.pathname;
}

/** Leaves the page for the provider's. @param {CredentialKind} kind */
async function startSignIn(kind) {
  const { url, state, verifier } = await requestJson('POST', 'auth/start', {
    body: { redirect_uri: getRedirectUri() },
    secret: '',
  });
  const attempt = { state, verifier, kind, fragment: location.hash, historyState: history.state };
  sessionStorage.setItem(attemptItemName, JSON.stringify(attempt));
  location.assign(url);
}

/** Removes the parameters of the provider's redirect from the address, and returns to the view at which the sign-in began.
 * It returns undefined if the page was not opened by such a redirect. */
export function takeRedirect() {
  const parameters = new URLSearchParams(location.search);
  if (!parameters.has('state')) return undefined;
  /** @type {{state?: string, verifier?: string, kind?: CredentialKind, fragment?: string, historyState?: unknown}} */
  const attempt = JSON.parse(sessionStorage.getItem(attemptItemName) ?? '{}');
  sessionStorage.removeItem(attemptItemName);
  // The state names the session of the view, so that another user does not get it.
  history.replaceState(attempt.historyState, '', getRedirectUri() + (attempt.fragment ?? ''));
  return { parameters, attempt };
}

/** @typedef {NonNullable<ReturnType<typeof takeRedirect>>} Redirect */

/** @param {Redirect} redirect @returns {Promise<{user: string, tenants: Session[], staff?: Session}>} */
function finishSignIn({ parameters, attempt }) {
  if (parameters.get('state') !== attempt.state) throw new Error('the sign-in did not start in this tab: sign in again');
  if (parameters.has('error'))
    throw new Error(`the provider refused the sign-in: ${parameters.get('error_description') ?? parameters.get('error')}`);
  const body = { redirect_uri: getRedirectUri(), code: parameters.get('code'), verifier: attempt.verifier };
  return requestJson('POST', 'auth/finish', { body, secret: '', attemptCount: 1 }); // A code works once.
}

/** Returns the part of the sign-in form for the provider. It stays empty if the gateway has none.
 * @param {{kind: CredentialKind, redirect?: Redirect, onSignIn: () => void, onError: (error: unknown) => void}} options */
export function createProviderSignIn({ kind, redirect, onSignIn, onError }) {
  const element = createElement('div', 'stack');

  /** @param {Redirect} completed @returns {Promise<boolean>} Whether the user is signed in, or must choose a tenant. */
  async function useRedirect(completed) {
    const { user, tenants, staff } = await finishSignIn(completed);
    /** @param {Session} session */
    function useSession({ tenant, role, token }) {
      setCredential(kind, token, tenant, role === 'viewer', `${user}, ${role}`);
      onSignIn();
    }
    const sessions = kind === 'key' ? tenants : staff ? [staff] : [];
    if (sessions.length === 0) throw new Error(`user ${user} has no role ${kind === 'key' ? 'in a tenant' : 'as staff'}`);
    if (sessions.length === 1) useSession(sessions[0]);
    const buttons = sessions.map((session) => createButton(`${session.tenant} (${session.role})`, () => useSession(session)));
    setChildren(element, [createElement('p', '', `Choose a tenant for ${user}.`), ...buttons]);
    return true;
  }

  async function showControls() {
    if (redirect && (await useRedirect(redirect).catch(onError))) return;
    // A gateway of the previous release does not have the route.
    const { oidc } = await requestJson('GET', 'auth/options', { secret: '' }).catch(() => ({}));
    if (oidc) element.append(createButton('Use single sign-on', () => startSignIn(kind).catch(onError), { class: 'primary' }));
  }

  showControls();
  return element;
}
