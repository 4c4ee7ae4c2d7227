// winston-loki 6.1 sends its whole backlog as one push, and repeats it forever once it exceeds the limit on a request body.

const { inspect } = require('node:util');

/** A push ends with the line at which its JSON reaches this many characters. */
const maxPushLength = 1 << 20;

/** The library takes a line's labels and time from these properties. */
const reservedNames = new Set(['label', 'labels', 'timestamp']);

/** Yields the lines that streams hold now as pushes. A push is an array of parts, each with consecutive entries of its source stream. */
function* generatePushes(streams) {
  let parts = [];
  let length = 0;
  // The copy excludes later streams and lines, so that they cannot starve the others.
  for (const [source, entries] of streams.map(stream => [stream, [...stream.entries]])) {
    for (const entry of entries) {
      if (parts[parts.length - 1]?.source !== source) {
        parts.push({ source, labels: source.labels, entries: [] });
        length += JSON.stringify(source.labels).length;
      }
      parts[parts.length - 1].entries.push(entry);
      length += JSON.stringify(entry).length;
      if (length >= maxPushLength) {
        yield parts;
        parts = [];
        length = 0;
      }
    }
  }
  if (parts.length > 0) yield parts;
}

/** Removes the lines of a push from their source streams, which must start with them. */
function removeLines(parts) {
  for (const { source, entries } of parts) source.entries.splice(0, entries.length);
}

/** Returns value as the library sends metadata, or as other text if it has no JSON form, as a cycle or a BigInt has none. */
function formatValue(value) {
  if (typeof value === 'string' || typeof value === 'bigint') return String(value);
  try {
    return JSON.stringify(value);
  } catch {
    return inspect(value, { breakLength: Infinity });
  }
}

/** Converts the values of stream to text, so that none can fail every later push, or change before a retry. */
function formatStream({ labels, entries }) {
  for (const [name, value] of Object.entries(labels)) {
    if (typeof value === 'bigint') labels[name] = formatValue(value);
  }
  for (const entry of entries) {
    entry.line = formatValue(entry.line);
    entry.rest = Object.fromEntries(Object.entries(entry.rest ?? {}).map(([name, value]) => [name, formatValue(value)]));
  }
}

/** Returns info with the properties of a logged Error, including its message and stack, which winston's copy omits as not enumerable. */
function expandError(info) {
  const error = [info, info.message].find(value => value instanceof Error);
  if (!error) return info;
  const properties = error === info ? [] : Object.entries(error).map(([name, value]) => [reservedNames.has(name) ? `error.${name}` : name, value]);
  return { stack: error.stack, ...Object.fromEntries(properties), ...info, message: error.message || String(error) };
}

/** Makes transport, which must have `json: true`, send its backlog as pushes of bounded size. Returns transport. */
exports.splitPushes = function splitPushes(transport) {
  const { batcher } = transport;
  const write = transport.write.bind(transport);
  transport.write = (info, ...rest) => write(expandError(info), ...rest);
  const pushLogEntry = batcher.pushLogEntry.bind(batcher);
  batcher.pushLogEntry = stream => {
    formatStream(stream);
    return pushLogEntry(stream);
  };
  if (!batcher.options.batching) return transport; // It has no backlog.
  const sendBatch = batcher.sendBatchToLoki.bind(batcher);
  // Lines stay in the backlog until they are acknowledged, so a failed push must not add them again.
  batcher._requeue = () => {};
  function sendPush(parts) {
    // sendBatch reads batcher.batch before it returns.
    const backlog = batcher.batch;
    batcher.batch = { streams: parts };
    const response = sendBatch();
    batcher.batch = backlog;
    return response;
  }
  async function sendBacklog() {
    const pushes = generatePushes(batcher.batch.streams);
    try {
      for (const parts of pushes) {
        await sendPush(parts).catch(error => {
          // As in the library, this option discards the lines that were waiting when the send began.
          if (batcher.options.clearOnError) [parts, ...pushes].forEach(removeLines);
          throw error;
        });
        removeLines(parts);
      }
    } finally {
      batcher.batch.streams = batcher.batch.streams.filter(({ entries }) => entries.length > 0);
    }
  }
  let lastSend = Promise.resolve();
  batcher.sendBatchToLoki = () => {
    // transport.flush() resolves when the count of active pushes returns to 0.
    batcher.batchSending();
    // Two calls of close() overlap, and each would remove lines that only the other has sent.
    lastSend = lastSend.then(sendBacklog, sendBacklog).finally(() => batcher.batchSent());
    return lastSend;
  };
  return transport;
};
