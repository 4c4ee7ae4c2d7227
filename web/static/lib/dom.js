// DOM construction. Every string child becomes a text node: no function in the UI parses markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {string | Attributes} attributes A string is the class attribute.
 * @param {Child[]} children
 */
function initializeElement(element, attributes, children) {
  for (const [name, value] of Object.entries(typeof attributes === 'string' ? { class: attributes || undefined } : attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value === true ? '' : String(value));
  }
  setChildren(element, children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {string | Attributes} [attributes] A string is the class attribute.
 * @param {...Child} children
 */
export function createElement(tag, attributes = '', ...children) {
  return initializeElement(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} attributes
 * @param {...Child} children
 */
export function createSvgElement(tag, attributes, ...children) {
  return initializeElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/** Replaces the children of element, and skips the empty ones.
 * @param {Element} element
 * @param {Child[]} children */
export function setChildren(element, children) {
  element.replaceChildren();
  for (const child of children) if (child) element.append(child);
}

/** Makes children the children of element. One that is there already stays in the document unless the order changes, and so keeps the
 * focus and a click in progress. @param {Element} element @param {Element[]} children */
export function reconcileChildren(element, children) {
  const kept = new Set(children);
  for (const child of [...element.children]) if (!kept.has(child)) child.remove();
  let next = element.firstElementChild;
  for (const child of children) {
    if (child === next) next = next.nextElementSibling;
    else element.insertBefore(child, next);
  }
}

/** @param {Child} label @param {() => unknown} onClick @param {Attributes} [attributes] */
export function createButton(label, onClick, attributes = {}) {
  const button = createElement('button', { type: 'button', ...attributes }, label);
  button.addEventListener('click', (event) => {
    event.stopPropagation();
    onClick();
  });
  return button;
}

/** Returns a button that shows a symbol, with description as its tooltip and accessible name.
 * @param {string} symbol @param {string} description @param {() => unknown} onClick */
export function createIconButton(symbol, description, onClick) {
  return createButton(symbol, onClick, { class: 'icon', title: description, 'aria-label': description });
}

/** @param {string} label @param {[value: string, text: string][]} options @param {string} value */
export function createSelect(label, options, value) {
  const items = options.map(([optionValue, text]) => createElement('option', { value: optionValue }, text));
  const select = createElement('select', { 'aria-label': label, title: label }, ...items);
  select.value = value;
  return select;
}

/** @param {string} text @param {Child} control */
export function createLabel(text, control) {
  return createElement('label', '', createElement('span', '', text), control);
}

/** @param {string} className @param {() => unknown} onSubmit @param {...Child} children */
export function createForm(className, onSubmit, ...children) {
  // The browser would offer one tenant's input to the next.
  const form = createElement('form', { class: className, autocomplete: 'off' }, ...children);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    onSubmit();
  });
  return form;
}

/** Makes element show a bar behind its text. @template {HTMLElement} T @param {T} element @param {number} fraction */
export function setMeter(element, fraction) {
  element.classList.add('meter');
  element.style.setProperty('--fraction', `${Math.min(Math.max(fraction || 0, 0), 1) * 100}%`);
  return element;
}

/** Opens a modal dialog, which is removed when it closes. @param {string} title @param {...Child} children */
export function openDialog(title, ...children) {
  const closeButton = createIconButton('×', 'Close', () => dialog.close());
  const dialog = createElement('dialog', { 'aria-label': title }, createElement('h2', '', title), ...children, closeButton);
  dialog.addEventListener('close', () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Opens a dialog that fills the window. Its signal aborts when it closes. @param {string} title @param {...Child} children */
export function openWideDialog(title, ...children) {
  const dialog = openDialog(title, ...children);
  const controller = new AbortController();
  dialog.classList.add('wide');
  dialog.addEventListener('close', () => controller.abort());
  return { signal: controller.signal };
}

/** Shows a message for four seconds. @param {string} message */
export function showToast(message) {
  document.querySelector('.toast')?.remove();
  const toast = createElement('div', { class: 'toast', role: 'status', popover: 'manual' }, message);
  document.body.append(toast);
  toast.showPopover();
  setTimeout(() => toast.remove(), 4000);
}

/** Copies text, or shows it for manual copying where the clipboard is unavailable, as on plain HTTP.
 * @param {string} text @param {string} description */
export async function copyText(text, description) {
  try {
    await navigator.clipboard.writeText(text);
    showToast(`${description} copied`);
  } catch {
    const textarea = createElement('textarea', { readonly: true, rows: 4, 'aria-label': description }, text);
    openDialog(description, textarea);
    textarea.select();
  }
}

/** Saves parts as a download. @param {string} fileName @param {string} contentType @param {string[]} parts */
export function saveFile(fileName, contentType, parts) {
  const url = URL.createObjectURL(new Blob(parts, { type: contentType }));
  createElement('a', { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** Binds keys until signal aborts. They are inactive in text controls and dialogs.
 * @param {Record<string, () => unknown>} actions @param {AbortSignal} signal */
export function bindShortcuts(actions, signal) {
  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (event.ctrlKey || event.metaKey || event.altKey || !Object.hasOwn(actions, event.key)) return;
    const ignoredTargets = `input, textarea, select, dialog${event.key === 'Enter' ? ', button, a' : ''}`;
    // A closed dialog can keep the focus until its close event removes it.
    const target = event.target;
    if (target instanceof Element && target.closest(ignoredTargets) && !target.closest('dialog:not([open])')) return;
    event.preventDefault();
    actions[event.key]();
  }
  document.addEventListener('keydown', handleKey, { signal });
}
