/** Resolves after delayMs, or rejects when signal aborts. @param {number} delayMs @param {AbortSignal} signal @returns {Promise<void>} */
export function waitFor(delayMs, signal) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const timer = setTimeout(() => {
      signal.removeEventListener('abort', handleAbort);
      resolve();
    }, delayMs);
    function handleAbort() {
      clearTimeout(timer);
      reject(signal.reason);
    }
    signal.addEventListener('abort', handleAbort, { once: true });
  });
}

/** Runs task now, and again intervalMs after each run ends, until signal aborts. A hidden tab skips its runs.
 * @param {() => Promise<unknown>} task It must not reject. @param {number} intervalMs 0 runs task once. @param {AbortSignal} signal */
export async function runPeriodically(task, intervalMs, signal) {
  await task();
  while (intervalMs > 0 && !signal.aborted) {
    await waitFor(intervalMs, signal).catch(() => {});
    if (!signal.aborted && !document.hidden) await task();
  }
}

/** Returns a function that aborts the signal from its previous call and returns a new one. All abort with parent.
 * @param {AbortSignal} parent */
export function createSignalSource(parent) {
  let controller = new AbortController();
  parent.addEventListener('abort', () => controller.abort());
  return () => {
    controller.abort();
    controller = new AbortController();
    return parent.aborted ? parent : controller.signal;
  };
}
