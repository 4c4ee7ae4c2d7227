/** @import { TelemetryEvent } from '../lib/event.js' */
import { groupItems } from '../lib/collections.js';
import { getDurationMs } from '../lib/event.js';
import { convertToText } from '../lib/json.js';
import { parseNanoseconds } from '../lib/time.js';

/** offsetMs is relative to the trace's first event. In depth-first order, a span's descendants directly follow it.
 * missingParentId is set if the trace lacks the span's parent.
 * @typedef {{event: TelemetryEvent, id: string, offsetMs: number, durationMs: number, depth: number, childCount: number,
 *   missingParentId?: string}} Span */

/** findOwner compares an event with at most this many spans of one ID. */
const maxComparedSpanCount = 100;

/** @param {TelemetryEvent} event @param {bigint} originNs */
export function getOffsetMs(event, originNs) {
  return Number(parseNanoseconds(event.time) - originNs) / 1e6;
}

/** @param {TelemetryEvent} event */
function getService({ fields }) {
  return convertToText(fields.get('service'));
}

/** Returns the side of a remote call that span records, or '' if it names none. @param {Span} span */
function getSide({ event }) {
  const kind = convertToText(event.fields.get('kind')).toLowerCase();
  if (/client|producer/.test(kind)) return 'caller';
  return /server|consumer/.test(kind) ? 'callee' : '';
}

/** @param {Span[]} spans In time order. @returns {Map<string, Span[]>} */
export function indexSpans(spans) {
  return groupItems(
    spans.filter(({ id }) => id),
    ({ id }) => id,
  );
}

/** With B3 propagation, both sides of a remote call have one span ID. Returns the caller's span if span is the callee's.
 * @param {Span} span @param {Span[]} sharingSpans The spans with its ID, in time order. */
function findCaller(span, sharingSpans) {
  const candidates = sharingSpans.slice(0, maxComparedSpanCount);
  const caller = candidates.find((other) => getSide(other) === 'caller') ?? candidates.find((other) => !getSide(other));
  if (!caller || getSide(span) === 'caller') return undefined;
  return getSide(span) === 'callee' || getService(span.event) !== getService(caller.event) ? caller : undefined;
}

/** Returns the one of the spans with an ID that a child or a log belongs to: that of its service, the callee's before the caller's,
 * and of several attempts the last that started before it.
 * @param {TelemetryEvent} event @param {number} offsetMs @param {Span[]} sharingSpans In time order. */
export function findOwner(event, offsetMs, sharingSpans) {
  if (sharingSpans.length === 1) return sharingSpans[0];
  let candidates = sharingSpans.slice(0, maxComparedSpanCount);
  /** @type {((span: Span) => unknown)[]} */
  const preferences = [(span) => getService(span.event) === getService(event), (span) => findCaller(span, sharingSpans)];
  for (const isPreferred of preferences) {
    const preferred = candidates.filter(isPreferred);
    if (preferred.length > 0) candidates = preferred;
  }
  const startMs = candidates.findLast((span) => span.offsetMs <= offsetMs)?.offsetMs;
  return candidates.find((span) => span.offsetMs === startMs) ?? candidates[0];
}

/** Returns every event once, in depth-first order. A span whose parent is missing is at the top level, and so is the first of a cycle.
 * @param {TelemetryEvent[]} events In time order. @param {bigint} originNs */
export function arrangeSpans(events, originNs) {
  /** @type {Span[]} */
  const spans = events.map((event) => ({
    event,
    id: event.annotation.span_id ?? '',
    offsetMs: getOffsetMs(event, originNs),
    durationMs: getDurationMs(event),
    depth: 0,
    childCount: 0,
  }));
  const spansById = indexSpans(spans);
  const childrenByParent = groupItems(spans, (span) => {
    const parentId = span.event.annotation.parent_span_id;
    const [caller, parents] = [findCaller(span, spansById.get(span.id) ?? []), spansById.get(parentId ?? '')];
    if (!caller && !parents) span.missingParentId = parentId;
    return caller ?? (parents && findOwner(span.event, span.offsetMs, parents));
  });

  /** @type {Set<Span>} */
  const ordered = new Set();
  for (const root of [...(childrenByParent.get(undefined) ?? []), ...spans]) {
    const stack = ordered.has(root) ? [] : [root];
    for (let span = stack.pop(); span; span = stack.pop()) {
      ordered.add(span);
      const children = (childrenByParent.get(span) ?? []).filter((child) => !ordered.has(child));
      span.childCount = children.length;
      for (const child of children.reverse()) {
        child.depth = span.depth + 1;
        stack.push(child);
      }
    }
  }
  return [...ordered];
}
