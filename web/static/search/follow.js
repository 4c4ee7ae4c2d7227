/** @import { EncodedEvent, EventFilter, Stats } from '../lib/api.js' */
/** @import { TelemetryEvent } from '../lib/event.js' */
import { ApiError, readNewestSnapshot, requestJson } from '../lib/api.js';
import { decodeEvent } from '../lib/event.js';
import { waitFor } from '../lib/schedule.js';

const pollIntervalMs = 1000;
const pollTimeoutMs = 15_000;

/** Passes on the events that become visible after snapshot, oldest first, until signal aborts. It outlasts temporary failures.
 * @param {EventFilter} filter @param {number} snapshot
 * @param {{onEvents: (events: TelemetryEvent[], stats: Stats) => void, onError: (error: ApiError) => void, onGap: () => void}} handlers
 * @param {AbortSignal} signal */
export async function followEvents(filter, snapshot, { onEvents, onError, onGap }, signal) {
  /** @type {{after_snapshot?: number, cursor?: string}} */
  let position = { after_snapshot: snapshot };
  for (;;) {
    try {
      /** @type {{events: EncodedEvent[], cursor: string, has_more: boolean, stats: Stats}} */
      const reply = await readNewestSnapshot(
        (allowStale, options) =>
          requestJson('POST', 'v1/tail', {
            body: { ...filter, ...position, allow_stale: allowStale },
            attemptCount: 1,
            timeoutMs: pollTimeoutMs,
            ...options,
          }),
        signal,
      );
      position = { cursor: reply.cursor };
      onEvents(reply.events.map(decodeEvent), reply.stats);
      if (reply.has_more) continue;
    } catch (error) {
      if (error instanceof ApiError && error.code === 'tail_position_expired') {
        position = {};
        onGap();
      } else if (error instanceof ApiError && error.isRetryable) {
        onError(error);
      } else {
        throw error;
      }
    }
    await waitFor(pollIntervalMs, signal);
  }
}
