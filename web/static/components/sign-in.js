/** @import { CredentialKind } from '../lib/session.js' */
/** @import { Redirect } from './provider-sign-in.js' */
import { requestJson } from '../lib/api.js';
import { createElement, createForm, createLabel, setChildren } from '../lib/dom.js';
import { getCredential, getTenantId, setCredential } from '../lib/session.js';
import { createErrorNotice } from './notice.js';
import { createProviderSignIn } from './provider-sign-in.js';

/** Shows the sign-in form. linkKey is submitted at once, unless it would replace the key of a signed-in user.
 * @param {HTMLElement} container
 * @param {{kind: CredentialKind, linkKey?: string, message?: string, redirect?: Redirect, onSignIn: () => void}} options */
export function mountSignIn(container, { kind, linkKey, message, redirect, onSignIn }) {
  const isAdmin = kind === 'admin';
  const isReplacement = Boolean(linkKey && getCredential('key'));
  const input = createElement('input', { type: 'password', required: true, autocomplete: 'off' });
  const notice = createElement('div', '', message && createErrorNotice(new Error(message)));
  input.value = linkKey ?? '';

  /** @param {unknown} error */
  function showError(error) {
    setChildren(notice, [createErrorNotice(error)]);
  }

  async function signIn() {
    const secret = input.value.trim();
    try {
      const reply = await requestJson('GET', isAdmin ? 'admin/v1/status' : 'v1/identity', { secret });
      /** The admin token has no scopes, and a gateway of the previous release reports none. @type {string[]} */
      const scopes = reply.scopes ?? ['query'];
      if (scopes.every((scope) => scope === 'ingest'))
        throw new Error('this API key can only send events: enter one with the read or query scope');
      setCredential(kind, secret, reply.id, !scopes.includes('query'));
      onSignIn();
    } catch (error) {
      showError(error);
    }
  }

  let explanation = 'Enter an API key with the read or query scope. It is stored in this browser, and never in a link.';
  if (isAdmin) explanation = 'The cluster view needs the admin token. It is kept until this tab closes.';
  if (isReplacement)
    explanation = `You are signed in to ${getTenantId()}. The link that you opened has another key. Sign in to use it.`;
  container.append(
    createForm(
      'sign-in card',
      signIn,
      createElement('h1', '', isAdmin ? 'Operator sign-in' : 'Sign in'),
      createProviderSignIn({ kind, redirect, onSignIn, onError: showError }),
      createElement('p', 'muted', explanation),
      createLabel(isAdmin ? 'Admin token' : 'API key', input),
      notice,
      createElement('button', 'primary', 'Sign in'),
    ),
  );
  input.focus();
  if (linkKey && !isReplacement) signIn();
}
