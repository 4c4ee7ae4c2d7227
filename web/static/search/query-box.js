/** @import { CompletionSource, Suggestion } from './completion.js' */
import { createElement, setChildren } from '../lib/dom.js';
import { formatValue } from '../lib/format.js';
import { getSuggestions } from './completion.js';
import { isSql } from './statement.js';

/** Returns a growing text box with completion. Enter submits unless the arrow keys selected a suggestion; Tab accepts one.
 * @param {CompletionSource} source @param {() => void} onSubmit @param {string} placeholder */
export function createQueryBox(source, onSubmit, placeholder) {
  const input = createElement('textarea', {
    rows: 1,
    spellcheck: 'false',
    autocapitalize: 'off',
    role: 'combobox',
    'aria-label': 'Query',
    'aria-controls': 'suggestions',
    placeholder,
  });
  const mode = createElement('span', 'mode');
  const list = createElement('ul', { class: 'suggestions', id: 'suggestions', role: 'listbox', hidden: true });
  const element = createElement('div', 'query-box', mode, input, list);
  /** @type {Suggestion[]} */
  let suggestions = [];
  let prefixLength = 0;
  let selectedIndex = -1;
  /** Identifies the latest request for suggestions, so that a slower, earlier one is dropped. */
  let requestNumber = 0;

  function renderSuggestions() {
    list.hidden = suggestions.length === 0;
    input.setAttribute('aria-expanded', String(!list.hidden));
    input.setAttribute('aria-activedescendant', selectedIndex < 0 ? '' : `suggestion-${selectedIndex}`);
    setChildren(
      list,
      suggestions.map(({ label, detail }, index) => {
        const attributes = { id: `suggestion-${index}`, role: 'option', 'aria-selected': String(index === selectedIndex) };
        const item = createElement(
          'li',
          attributes,
          createElement('span', '', formatValue(label, 80)),
          createElement('span', 'muted', detail),
        );
        item.addEventListener('mousedown', (event) => {
          event.preventDefault();
          acceptSuggestion(index);
        });
        return item;
      }),
    );
  }

  function closeSuggestions() {
    requestNumber++;
    [suggestions, selectedIndex] = [[], -1];
    renderSuggestions();
  }

  function updateLayout() {
    mode.textContent = isSql(input.value) ? 'SQL' : 'Search';
    input.removeAttribute('aria-invalid');
    input.style.height = 'auto';
    if (input.value && input.scrollHeight > 0) input.style.height = `${input.scrollHeight}px`;
  }

  async function handleInput() {
    updateLayout();
    closeSuggestions();
    const ownNumber = requestNumber;
    // Completion is optional: the query itself reports an unavailable server.
    const reply = await getSuggestions(input.value, input.selectionStart, source).catch(() => undefined);
    if (!reply || ownNumber !== requestNumber) return;
    ({ suggestions, prefixLength } = reply);
    renderSuggestions();
  }

  /** @param {number} index */
  function acceptSuggestion(index) {
    input.setRangeText(suggestions[index].insertion, input.selectionStart - prefixLength, input.selectionStart, 'end');
    handleInput();
  }

  input.addEventListener('input', handleInput);
  input.addEventListener('blur', closeSuggestions);
  input.addEventListener('click', closeSuggestions);
  input.addEventListener('keydown', (event) => {
    if (event.isComposing) return;
    const isOpen = suggestions.length > 0;
    if (isOpen && (event.key === 'ArrowDown' || event.key === 'ArrowUp')) {
      selectedIndex =
        (event.key === 'ArrowDown' ? selectedIndex + 1 : Math.max(selectedIndex, 0) + suggestions.length - 1) %
        suggestions.length;
      renderSuggestions();
    } else if (isOpen && ((event.key === 'Tab' && !event.shiftKey) || (event.key === 'Enter' && selectedIndex >= 0))) {
      acceptSuggestion(Math.max(selectedIndex, 0));
    } else if (event.key === 'Enter' && !event.shiftKey) {
      closeSuggestions();
      onSubmit();
    } else if (event.key === 'Escape') {
      if (isOpen) closeSuggestions();
      else input.blur();
    } else {
      if (['ArrowLeft', 'ArrowRight', 'Home', 'End'].includes(event.key)) closeSuggestions();
      return;
    }
    event.preventDefault();
  });

  return {
    element,
    getText: () => input.value,
    /** @param {string} text */
    setText(text) {
      input.value = text;
      updateLayout();
    },
    focusInput: () => input.focus(),
    /** Puts the cursor at a mistake. @param {number} position The 1-based index of a code point. */
    markError(position) {
      const index = [...input.value].slice(0, position - 1).join('').length;
      input.setAttribute('aria-invalid', 'true');
      input.focus();
      input.setSelectionRange(index, index);
    },
  };
}
