/** @import { Child } from '../lib/dom.js' */
import { createErrorNotice } from '../components/notice.js';
import { createButton, createElement, createForm, openDialog, setChildren } from '../lib/dom.js';

/** Asks before an action that cannot be undone. The dialog closes once onConfirm succeeds, and otherwise shows its error.
 * @param {string} title @param {Child[]} children @param {string} actionLabel @param {() => Promise<unknown>} onConfirm */
export function openConfirmation(title, children, actionLabel, onConfirm) {
  const notice = createElement('div');
  const confirmButton = createElement('button', 'danger', actionLabel);
  async function submitForm() {
    confirmButton.disabled = true;
    try {
      await onConfirm();
      dialog.close();
    } catch (error) {
      setChildren(notice, [createErrorNotice(error)]);
    }
    confirmButton.disabled = false;
  }
  const buttons = createElement(
    'div',
    'row',
    createButton('Cancel', () => dialog.close()),
    confirmButton,
  );
  const dialog = openDialog(title, createForm('stack', submitForm, ...children, notice, buttons));
}
