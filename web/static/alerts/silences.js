/** @import { Column } from '../components/table.js' */
/** @import { Silence } from './store.js' */
import { getErrorMessage } from '../components/notice.js';
import { createTable } from '../components/table.js';
import { requestJson } from '../lib/api.js';
import { createButton, showToast } from '../lib/dom.js';
import { canEditDashboards } from '../lib/session.js';
import { createCard, createPolledBody } from '../status/common.js';
import { formatLabels, formatSeconds } from './instances.js';
import { getSilencePath } from './store.js';

/** @param {string} id */
async function endSilence(id) {
  try {
    await requestJson('DELETE', getSilencePath(id), { attemptCount: 1 });
    showToast('Ended the silence');
  } catch (error) {
    showToast(getErrorMessage(error));
  }
}

/** @type {Column<Silence>[]} */
const columns = [
  { title: 'Labels', getValue: ({ matchers }) => formatLabels(matchers) },
  { title: 'From', getValue: (silence) => formatSeconds(silence.starts_at) },
  { title: 'Until', getValue: (silence) => formatSeconds(silence.ends_at) },
  { title: 'Comment', getValue: ({ comment }) => comment ?? '' },
  { title: '', getValue: () => '', renderCell: ({ id }) => canEditDashboards() && createButton('End', () => endSilence(id)) },
];

/** Returns a card that is hidden while there is no silence. @param {string} ruleId The empty string selects the silences of all rules.
 * @param {AbortSignal} signal */
export function createSilenceCard(ruleId, signal) {
  const table = createTable(columns, [], ({ id }) => id);
  const card = createCard('Silences', table.element);
  card.hidden = true;
  /** @param {{silences: Silence[]}} reply */
  function showSilences({ silences }) {
    const selected = silences.filter(({ matchers }) => !ruleId || (matchers.alertname ?? ruleId) === ruleId);
    card.hidden = selected.length === 0;
    table.setRows(selected);
  }
  createPolledBody('v1/silences', [card], showSilences, signal); // The page's own request reports a failure.
  return card;
}
