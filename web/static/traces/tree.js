/** @import { TelemetryEvent } from '../lib/event.js' */
import { getDurationMs } from '../lib/event.js';
import { convertToText } from '../lib/json.js';
import { parseNanoseconds } from '../lib/time.js';

/** offsetMs is relative to the trace's first event. In depth-first order, a span's descendants directly follow it.
 * @typedef {{event: TelemetryEvent, id: string, offsetMs: number, durationMs: number, depth: number, childCount: number}} Span */

/** @param {TelemetryEvent} event @param {bigint} originNs */
export function getOffsetMs(event, originNs) {
  return Number(parseNanoseconds(event.time) - originNs) / 1e6;
}

/** Returns every event once, in depth-first order. A span whose parent is missing is a root, and so is the first of a cycle.
 * @param {TelemetryEvent[]} events In time order. @param {bigint} originNs */
export function arrangeSpans(events, originNs) {
  /** @type {Span[]} */
  const spans = events.map((event) => {
    const durationMs = getDurationMs(event);
    return {
      event,
      id: convertToText(event.fields.get('span_id')),
      offsetMs: getOffsetMs(event, originNs),
      durationMs,
      depth: 0,
      childCount: 0,
    };
  });
  /** @type {Map<string, Span[]>} */
  const childrenById = new Map(spans.filter(({ id }) => id).map(({ id }) => [id, []]));
  /** @type {Span[]} */
  const roots = [];
  for (const span of spans) (childrenById.get(convertToText(span.event.fields.get('parent_span_id'))) ?? roots).push(span);

  /** @type {Set<Span>} */
  const ordered = new Set();
  for (const root of [...roots, ...spans]) {
    const stack = ordered.has(root) ? [] : [root];
    for (let span = stack.pop(); span; span = stack.pop()) {
      ordered.add(span);
      const children = (childrenById.get(span.id) ?? []).filter((child) => !ordered.has(child));
      // Of several spans with one ID, the first gets the children.
      childrenById.delete(span.id);
      span.childCount = children.length;
      for (const child of children.reverse()) {
        child.depth = span.depth + 1;
        stack.push(child);
      }
    }
  }
  return [...ordered];
}
