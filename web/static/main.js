// The entry point: the header, and the router that mounts one page at a time.

/** @import { MountPage } from './lib/route.js' */
/** @import { CredentialKind } from './lib/session.js' */
import { mountAlertList } from './alerts/list.js';
import { mountAlert } from './alerts/page.js';
import { openHelp } from './components/help.js';
import { getErrorMessage } from './components/notice.js';
import { takeRedirect } from './components/provider-sign-in.js';
import { mountSignIn } from './components/sign-in.js';
import { mountDashboardList } from './dashboards/list.js';
import { mountDashboard } from './dashboards/page.js';
import { apiEvents } from './lib/api.js';
import { bindShortcuts, createButton, createElement, setChildren, showToast } from './lib/dom.js';
import { formatChangedRoute, getRoute, navigateTo } from './lib/route.js';
import { createSignalSource } from './lib/schedule.js';
import {
  clearCredentials,
  getCredential,
  getSessionId,
  getSetting,
  getTenantId,
  removeCredential,
  setSetting,
  watchCredentials,
} from './lib/session.js';
import { resetTables } from './lib/tables.js';
import { setUtc } from './lib/time.js';
import { clearForeignHistoryEntry, clearViews, formatLastView, markHistoryEntry, recordView } from './lib/views.js';
import { mountSearch } from './search/page.js';
import { mountServices } from './services/page.js';
import { mountDeletions } from './settings/deletions.js';
import { mountKeys } from './settings/keys.js';
import { mountRules } from './settings/rules.js';
import { mountCluster } from './status/cluster.js';
import { mountUsage } from './status/usage.js';
import { mountTraceList } from './traces/list.js';
import { mountTrace } from './traces/page.js';

/** mountItem serves the routes that have an ID.
 * @type {{name: string, title: string, credentialKind: CredentialKind, mount: MountPage, mountItem?: MountPage}[]} */
const pages = [
  { name: 'search', title: 'Search', credentialKind: 'key', mount: mountSearch },
  { name: 'traces', title: 'Traces', credentialKind: 'key', mount: mountTraceList, mountItem: mountTrace },
  { name: 'dashboards', title: 'Dashboards', credentialKind: 'key', mount: mountDashboardList, mountItem: mountDashboard },
  { name: 'usage', title: 'Usage', credentialKind: 'key', mount: mountUsage },
  { name: 'cluster', title: 'Cluster', credentialKind: 'admin', mount: mountCluster },
  { name: 'alerts', title: 'Alerts', credentialKind: 'key', mount: mountAlertList, mountItem: mountAlert },
  { name: 'keys', title: 'Keys', credentialKind: 'key', mount: mountKeys },
  { name: 'deletions', title: 'Deletions', credentialKind: 'key', mount: mountDeletions },
  { name: 'rules', title: 'Rules', credentialKind: 'key', mount: mountRules },
  { name: 'services', title: 'Services', credentialKind: 'key', mount: mountServices },
];

const header = createElement('header', 'top-bar');
const applicationSignal = new AbortController().signal;
const renewPageSignal = createSignalSource(applicationSignal);
/** @type {{path: string, page: ReturnType<MountPage>} | undefined} */
let mounted;
let shownSessionId = getSessionId();
let pendingRedirect = takeRedirect();

function isDark() {
  return getSetting('theme') ? getSetting('theme') === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
}

/** @param {string} activeName */
function renderHeader(activeName) {
  const isUtc = getSetting('zone') !== 'local';
  setUtc(isUtc);
  document.documentElement.dataset.theme = isDark() ? 'dark' : 'light';
  const links = pages.map(({ name, title }, index) =>
    createElement(
      'a',
      { href: formatLastView(name), title: `${title} (${(index + 1) % 10})`, 'aria-current': name === activeName && 'page' },
      title,
    ),
  );
  function toggleZone() {
    setSetting('zone', isUtc ? 'local' : 'utc');
    remountPage();
  }
  function toggleTheme() {
    setSetting('theme', isDark() ? 'light' : 'dark');
    renderHeader(activeName);
  }
  function signOut() {
    clearCredentials();
    remountPage();
  }
  setChildren(header, [
    createElement('a', { class: 'brand', href: '#/search' }, createElement('img', { src: 'ui/icon.svg', alt: '' }), 'Zorvane'),
    createElement('nav', '', ...links),
    getCredential('key') &&
      createElement('span', { class: 'badge tenant', title: getSetting('user') || 'Tenant' }, getTenantId()),
    createButton(isUtc ? 'UTC' : 'Local time', toggleZone, { title: 'Switch between UTC and local time' }),
    createButton(isDark() ? 'Light' : 'Dark', toggleTheme, { title: 'Switch the theme' }),
    createButton('Help', openHelp, { title: 'Syntax and keys (?)' }),
    (getCredential('key') || getCredential('admin')) && createButton('Sign out', signOut),
  ]);
}

/** Leaves nothing of the previous session after a sign-out, or a sign-in with another key. */
function discardPreviousSession() {
  if (shownSessionId !== getSessionId()) {
    shownSessionId = getSessionId();
    renewPageSignal(); // The mounted page saves its draft as it ends.
    mounted = undefined;
    clearViews();
    resetTables();
  }
  clearForeignHistoryEntry(shownSessionId);
}

/** @param {string} [signInMessage] Why a sign-in is needed again. */
function renderRoute(signInMessage) {
  const linkKey = getRoute().parameters.key;
  // The key of a sign-in link leaves the address bar before anything can copy it.
  if (linkKey !== undefined) history.replaceState(null, '', formatChangedRoute({ key: '' }));
  for (const dialog of document.querySelectorAll('dialog')) dialog.close();
  discardPreviousSession();
  const route = getRoute();
  const path = `${route.page}/${route.id}`;
  const page = pages.find(({ name }) => name === route.page) ?? pages[0];
  const isNewKey = linkKey && linkKey !== getCredential('key');
  if (getCredential('key') && !isNewKey) markHistoryEntry(shownSessionId);
  recordView(route);
  renderHeader(page.name);
  if (!linkKey && mounted?.path === path && mounted.page) {
    mounted.page.update(route);
    return;
  }
  const signal = renewPageSignal();
  const container = createElement('main');
  document.title = `${page.title} · Zorvane`;
  document.body.replaceChildren(header, container);
  mounted = undefined;
  if (pendingRedirect) {
    mountSignIn(container, { kind: pendingRedirect.attempt.kind ?? 'key', redirect: pendingRedirect, onSignIn: remountPage });
    pendingRedirect = undefined;
  } else if (isNewKey) {
    mountSignIn(container, { kind: 'key', linkKey, onSignIn: remountPage });
  } else if (!getCredential(page.credentialKind)) {
    mountSignIn(container, { kind: page.credentialKind, message: signInMessage, onSignIn: remountPage });
  } else {
    mounted = { path, page: ((route.id && page.mountItem) || page.mount)(container, route, signal) };
  }
}

/** @param {string} [signInMessage] */
function remountPage(signInMessage) {
  mounted = undefined;
  renderRoute(signInMessage);
}

apiEvents.addEventListener('unauthenticated', (event) => {
  removeCredential(/** @type {CustomEvent<CredentialKind>} */ (event).detail);
  remountPage('the stored credential is no longer valid');
});
// An action that throws, such as a zoom of an invalid time range, must not fail silently.
addEventListener('error', ({ error }) => error && showToast(getErrorMessage(error)));
watchCredentials(() => remountPage());
addEventListener('popstate', () => renderRoute());
bindShortcuts(
  {
    '?': openHelp,
    ...Object.fromEntries(pages.map(({ name }, index) => [(index + 1) % 10, () => navigateTo(formatLastView(name))])),
  },
  applicationSignal,
);
renderRoute();
