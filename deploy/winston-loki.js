// winston-loki 6.1 sends its whole backlog as one push, and repeats it forever once it exceeds the limit on a request body.

const { inspect } = require('node:util');

/** A push ends with the line at which its JSON reaches this many characters. */
const maxPushLength = 1 << 20;

/** A gateway refuses a larger request. */
const maxBodyBytes = 32 << 20;

/** A truncated line keeps this many characters of its message, this many labels and other fields, and this many characters of each. */
const truncationLimits = { messageLength: 1 << 16, fieldCount: 100, fieldLength: 1 << 10 };

/** These statuses depend on the body, so a retry of the same push would get them again. */
const refusalStatuses = new Set([400, 413]);

const levelSymbol = Symbol.for('level');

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

function truncateFields(fields) {
  const { fieldCount, fieldLength } = truncationLimits;
  const truncateText = value => (typeof value === 'string' ? value.slice(0, fieldLength) : value);
  const names = [...Object.keys(fields).slice(0, fieldCount), 'log.record.uid'];
  return Object.fromEntries(names.map(name => [truncateText(name), truncateText(fields[name])]));
}

/** Returns a copy of stream, which must have one line, within truncationLimits. */
function truncateStream(stream) {
  const [{ ts, line, rest }] = stream.entries;
  const entry = { ts, line: line?.slice(0, truncationLimits.messageLength), rest: { ...truncateFields(rest), 'log.truncated': 'true' } };
  return { ...stream, labels: truncateFields(stream.labels), entries: [entry], isTruncated: true };
}

/** Returns the pushes that replace a refused one: its halves, or its only line truncated, or none if that was refused too. */
function reducePush(parts) {
  const [part] = parts;
  const splitArray = array => [array.slice(0, array.length >> 1), array.slice(array.length >> 1)];
  if (parts.length > 1) return splitArray(parts);
  if (part.entries.length > 1) return splitArray(part.entries).map(entries => [{ ...part, entries }]);
  return part.isTruncated ? [] : [[truncateStream(part)]];
}

/** Returns the result of action, or fallback if it throws. */
function callOrDefault(action, fallback) {
  try {
    return action();
  } catch {
    return fallback;
  }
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
    if (typeof value === 'bigint' || value) labels[name] = formatValue(value);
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

/** Returns a copy of info that the library cannot fail to read: its values are text, and set neither `labels` nor `timestamp`. */
function formatInfo(info) {
  const expanded = callOrDefault(() => expandError(info), info);
  const { labels, timestamp, ...rest } = Object.fromEntries(
    ['message', 'stack', ...Object.keys(expanded)].map(name => [name, callOrDefault(() => formatValue(expanded[name]), '[unreadable]')]));
  return { 'metadata.labels': labels, 'metadata.timestamp': timestamp, ...rest, [levelSymbol]: info[levelSymbol] };
}

/** Makes transport, which must have `json: true`, send its backlog as pushes of bounded size. Returns transport. */
exports.splitPushes = function splitPushes(transport) {
  const { batcher } = transport;
  const write = transport._write.bind(transport);
  // The library omits the callback if it throws, and the stream then takes no further line.
  transport._write = (info, encoding, callback) => {
    try {
      write(expandError(info), encoding, () => {});
    } catch {
      try {
        write(formatInfo(info), encoding, () => {});
      } catch (error) {
        console.error('winston-loki dropped a line that the format of its transport rejects:', error);
      }
    }
    callback();
  };
  transport._writev = null; // It would bypass _write for buffered lines.
  const pushLogEntry = batcher.pushLogEntry.bind(batcher);
  batcher.pushLogEntry = stream => {
    formatStream(stream);
    // The gateway may close the connection of a much larger push without a status.
    if (callOrDefault(() => Buffer.byteLength(JSON.stringify(stream)), Infinity) <= maxBodyBytes) return pushLogEntry(stream);
    const { labels, entries } = truncateStream(stream);
    return pushLogEntry({ labels, entries });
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
      for (const push of pushes) {
        for (const pending = [push]; pending.length > 0; ) {
          const parts = pending.shift();
          try {
            await sendPush(parts);
            removeLines(parts);
          } catch (error) {
            const replacements = refusalStatuses.has(error.statusCode) ? reducePush(parts) : [];
            pending.unshift(...replacements);
            if (replacements.length > 0) continue;
            // As in the library, this option discards the lines that were waiting when the send began.
            if (batcher.options.clearOnError) [parts, ...pending, ...pushes].forEach(removeLines);
            throw error;
          }
        }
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
