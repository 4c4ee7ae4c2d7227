/** @import { Value } from './json.js' */
import { parseJson, stringifyJson } from './json.js';
import { waitFor } from './schedule.js';
import { getCredential } from './session.js';

/** @typedef {{snapshot: number, stale: boolean, lag_seconds: number | null, rows_scanned: number, bytes_read: number,
 *   elapsed_ms: number}} Stats */
/** @typedef {{columns: string[], rows: Value[][], annotations?: Annotation[], next_cursor?: string, warnings?: string[],
 *   stats: Stats}} QueryResult */
/** @typedef {{start?: string, end?: string}} TimeBounds */
/** The answer over the files that are done. It has all events within covered.
 * @typedef {{columns: string[], rows: Value[][], annotations?: Annotation[], covered?: TimeBounds}} PartialResult */
/** A line of a streamed reply, other than the last.
 * @typedef {{state: string, elapsed_ms: number, throttled_ms: number, progress: {rows_done: number, rows_total: number,
 *   merges_done: number, merges_total: number},
 *   result?: PartialResult}} QueryUpdate */
/** @typedef {TimeBounds & {table: string, search?: string}} EventFilter */
/** @typedef {{name: string, kind: string, count: number}} Field */
/** @typedef {{value: Value, count: number}} FieldValue */
/** What the conventional fields of an event or a row mean.
 * @typedef {{level?: string, severity?: 'error' | 'warn', failed?: boolean, trace_id?: string, trace_id_field?: string, span_id?: string,
 *   parent_span_id?: string}} Annotation */
/** @typedef {{_time: string, event: Record<string, Value>, annotation?: Annotation}} EncodedEvent */

const maxAttemptCount = 3;
const currentSnapshotTimeoutMs = 2000;

/** An error reply of the API. status is 0 if there was no reply. */
export class ApiError extends Error {
  /** @param {number} status @param {{code: string, message: string, position?: number}} detail */
  constructor(status, { code, message, position = 0 }) {
    super(message);
    this.status = status;
    this.code = code;
    /** The 1-based index of a code point of the SQL text, or 0. */
    this.position = position;
  }

  get isRetryable() {
    return [0, 429, 502, 503, 504].includes(this.status);
  }
}

/** Receives an "unauthenticated" event, whose detail is the kind of credential, when a stored credential is refused. */
export const apiEvents = new EventTarget();

/** timeoutMs applies to each attempt. With onUpdate, the reply is a stream of queries' updates, and its text is the last line.
 * @typedef {{body?: unknown, signal?: AbortSignal, secret?: string, attemptCount?: number, timeoutMs?: number,
 *   headers?: Record<string, string>, onUpdate?: (update: QueryUpdate) => void}} RequestOptions */

/** Returns the first line of body that is no update. @param {ReadableStream} body @param {(update: QueryUpdate) => void} onUpdate */
async function readLastLine(body, onUpdate) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let [line, lastLine] = ['', ''];
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    for (const [index, part] of chunk.value.split('\n').entries()) {
      if (index > 0 && line.startsWith('{"partial":true')) onUpdate(parseJson(line));
      else if (index > 0) lastLine = line;
      line = index > 0 ? part : line + part;
    }
  }
  if (lastLine === '') throw new Error('the stream ended before its result');
  return lastLine;
}

/** Returns the text and the headers of a 2xx reply. It retries what the API marks as temporary; all requests of the UI are idempotent.
 * @param {string} method @param {string} path Relative, so that a reverse proxy can add a prefix. @param {RequestOptions} options */
export async function sendRequest(
  method,
  path,
  { body, signal, secret, attemptCount = maxAttemptCount, timeoutMs, headers, onUpdate },
) {
  const credentialKind = path.startsWith('admin/') ? 'admin' : 'key';
  const credential = secret ?? getCredential(credentialKind);
  headers = { ...headers, Authorization: `Bearer ${credential}`, 'Content-Type': 'application/json' };
  // The next user must get neither the reply to the previous one's request, nor its 401.
  const isSignedOut = () => secret === undefined && credential !== getCredential(credentialKind);
  for (let attempt = 1; ; attempt++) {
    let error;
    let retryAfterSeconds = 1;
    const timeout = timeoutMs ? AbortSignal.timeout(timeoutMs) : undefined;
    try {
      const response = await fetch(path, {
        method,
        headers,
        signal: AbortSignal.any([signal, timeout].filter((source) => source !== undefined)),
        body: body === undefined ? undefined : stringifyJson(body),
      });
      const isStream = onUpdate && response.headers.get('Content-Type') === 'application/x-ndjson';
      const text =
        isStream && response.body
          ? await readLastLine(response.body, (update) => isSignedOut() || signal?.aborted || onUpdate(update))
          : await response.text();
      const lateFailure = isStream && text.startsWith('{"error":') ? JSON.parse(text) : undefined;
      if (response.ok && !lateFailure && !isSignedOut()) return { text, headers: response.headers };
      error = decodeError(lateFailure?.status ?? response.status, text);
      retryAfterSeconds = lateFailure?.retry_after_seconds ?? (Number(response.headers.get('Retry-After')) || 1);
    } catch {
      signal?.throwIfAborted();
      error = new ApiError(0, {
        code: 'gateway_unreachable',
        message: timeout?.aborted
          ? `the gateway did not answer within ${Number(timeoutMs) / 1000} s`
          : 'the gateway did not answer, or its reply was incomplete',
      });
    }
    if (isSignedOut()) throw new Error('a request was cancelled by the sign-out');
    if (error.status === 401 && secret === undefined) {
      apiEvents.dispatchEvent(new CustomEvent('unauthenticated', { detail: credentialKind }));
    }
    if (!error.isRetryable || attempt >= attemptCount) throw error;
    await waitFor(retryAfterSeconds * 1000, signal ?? new AbortController().signal);
  }
}

/** @param {number} status @param {string} text */
function decodeError(status, text) {
  try {
    return new ApiError(status, JSON.parse(text).error);
  } catch {
    return new ApiError(status, { code: `http_${status}`, message: text.slice(0, 200) });
  }
}

/** @param {string} method @param {string} path @param {RequestOptions} options */
export async function requestText(method, path, options) {
  return (await sendRequest(method, path, options)).text;
}

/** @param {string} method @param {string} path @param {RequestOptions} [options] */
export async function requestJson(method, path, options = {}) {
  return parseJson(await requestText(method, path, options));
}

/** The newest snapshot that this tab has shown, by API key: another key may belong to another cluster at the same address.
 * A stale read must not return an older one.
 * @type {Map<string, number>} */
const minSnapshots = new Map();

/** True from a failure to read the current snapshot until the next reply that is not stale. */
let isOutageConfirmed = false;

/** Returns a stale reply only if the current snapshot is unavailable. allow_stale alone does not show that, because it also
 * applies after a short delay of the metadata store. The caller must show the reply's caveats.
 * @param {(allowStale: boolean, options: RequestOptions) => Promise<any>} sendRead @param {AbortSignal} signal */
export async function readNewestSnapshot(sendRead, signal) {
  let reply = await sendRead(true, { signal });
  if (reply.stats.stale && !isOutageConfirmed) {
    const timeoutMs = Math.ceil(reply.stats.elapsed_ms) + currentSnapshotTimeoutMs;
    reply = await sendRead(false, { signal, attemptCount: 1, timeoutMs }).catch(() => reply);
  }
  signal.throwIfAborted();
  isOutageConfirmed = reply.stats.stale;
  return reply;
}

/** @param {string} path @param {object} body @param {AbortSignal} signal @param {(update: QueryUpdate) => void} [onUpdate] */
async function readSnapshot(path, body, signal, onUpdate) {
  const key = getCredential('key');
  const reply = await readNewestSnapshot(
    (allowStale, options) =>
      requestJson('POST', path, {
        ...options,
        onUpdate,
        body: { ...body, allow_stale: allowStale, min_snapshot: minSnapshots.get(key) },
      }),
    signal,
  );
  minSnapshots.set(key, Math.max(minSnapshots.get(key) ?? 0, reply.stats.snapshot));
  return reply;
}

/** Calls onUpdate while the query runs. Each update has the latest partial result, which is the same object until it changes.
 * @param {TimeBounds & {sql: string, cursor?: string, params?: object}} request @param {AbortSignal} signal
 * @param {(update: QueryUpdate) => void} [onUpdate] @returns {Promise<QueryResult>} */
export async function runQuery(request, signal, onUpdate) {
  const body = { ...request, annotate: true };
  if (!onUpdate) return readSnapshot('v1/query', body, signal);
  /** @type {PartialResult | undefined} */
  let result;
  try {
    return await readSnapshot('v1/query', { ...body, partial_results: true }, signal, (update) => {
      result = update.result ?? result;
      onUpdate({ ...update, result });
    });
  } catch (error) {
    // During a rolling upgrade, a gateway of release 0.2.0 refuses partial_results.
    if (error instanceof ApiError && error.code === 'invalid_request') return readSnapshot('v1/query', body, signal);
    throw error;
  }
}

/** @param {string} traceId @param {Record<string, string>} tables @param {AbortSignal} signal
 * @returns {Promise<{spans: EncodedEvent[], logs: EncodedEvent[], warnings?: string[], stats: Stats}>} */
export function getTrace(traceId, tables, signal) {
  return readNewestSnapshot(
    (allowStale, options) =>
      requestJson(
        'GET',
        `v1/traces/${encodeURIComponent(traceId)}?${new URLSearchParams({ ...tables, allow_stale: String(allowStale) })}`,
        options,
      ),
    signal,
  );
}

/** Returns one entry for each name, sorted, with the kinds of a name joined by "|".
 * @param {EventFilter} filter @param {AbortSignal} signal */
export async function listFields(filter, signal) {
  /** @type {Map<string, Field>} */
  const fieldsByName = new Map();
  for (const field of /** @type {Field[]} */ ((await readSnapshot('v1/fields', filter, signal)).fields)) {
    const other = fieldsByName.get(field.name);
    fieldsByName.set(
      field.name,
      other ? { ...field, kind: `${other.kind}|${field.kind}`, count: other.count + field.count } : field,
    );
  }
  return [...fieldsByName.values()].sort((a, b) => (a.name < b.name ? -1 : 1));
}

/** @param {EventFilter} filter @param {string} field @param {number} limit @param {AbortSignal} signal @returns {Promise<FieldValue[]>} */
export async function listTopValues(filter, field, limit, signal) {
  return (await readSnapshot('v1/fields/values', { ...filter, field, limit }, signal)).values;
}

/** @param {{table: string, event: EncodedEvent, occurrence: number, before: number, after: number, source_fields?: string[]}} request
 * @param {AbortSignal} signal
 * @returns {Promise<{events: EncodedEvent[], event_index: number, source_fields: string[], source_candidates: string[],
 *   stats: Stats}>} */
export function getContext(request, signal) {
  return readSnapshot('v1/context', request, signal);
}

/** @typedef {{conditions: {field: string, operator: string, value: Value}[], where: string, count: number, baseline_count: number}} Difference */

/** @param {EventFilter & {baseline: TimeBounds & {search: string}}} request @param {AbortSignal} signal
 * @returns {Promise<{differences: Difference[], count: number, baseline_count: number, warnings?: string[], stats: Stats}>} */
export function listDifferences(request, signal) {
  return readSnapshot('v1/differences', request, signal);
}

/** @typedef {{pattern: string, count: number, baseline_count: number}} Pattern */

/** @param {EventFilter & {baseline: TimeBounds, field: string, exact: boolean, limit: number}} request @param {AbortSignal} signal
 * @returns {Promise<{patterns: Pattern[], count: number, baseline_count: number, pattern_count: number, warnings?: string[],
 *   stats: Stats}>} */
export function listPatterns(request, signal) {
  return readSnapshot('v1/patterns', request, signal);
}
