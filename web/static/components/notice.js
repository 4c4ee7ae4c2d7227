/** @import { Child } from '../lib/dom.js' */
import { ApiError } from '../lib/api.js';
import { createElement, setChildren } from '../lib/dom.js';

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Shows an error. If it has a position in source, the notice quotes that line with the token marked.
 * @param {unknown} error @param {string} [source] */
export function createErrorNotice(error, source = '') {
  const code = error instanceof ApiError && createElement('span', 'badge error', error.code);
  const notice = createElement('div', { class: 'notice error', role: 'alert' }, code, getErrorMessage(error));
  if (error instanceof ApiError && error.position > 0 && source) {
    const characters = [...source];
    const before = characters.slice(0, error.position - 1).join('');
    const [, token = '', after = ''] = /^([\p{L}\p{N}_.]+|.)?(.*)/u.exec(source.slice(before.length)) ?? [];
    notice.append(
      createElement('pre', '', before.slice(before.lastIndexOf('\n') + 1), createElement('mark', '', token || ' '), after),
    );
  }
  return notice;
}

/** Runs task, and shows its error in container. The error of an aborted task is ignored.
 * @param {HTMLElement} container @param {AbortSignal} signal @param {() => Promise<unknown>} task */
export async function reportErrors(container, signal, task) {
  try {
    await task();
  } catch (error) {
    if (!signal.aborted) setChildren(container, [createErrorNotice(error)]);
  }
}

/** @param {string} title @param {...Child} children */
export function createEmptyState(title, ...children) {
  return createElement('div', 'empty', createElement('strong', '', title), ...children);
}
