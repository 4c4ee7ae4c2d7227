// winston-loki 6.1 sends its whole backlog as one push, and repeats it forever once it exceeds the limit on a request body.

/** A push ends with the line at which its JSON reaches this many characters. */
const maxPushLength = 1 << 20;

function selectPushEntries(entries) {
  let count = 0;
  for (let length = 0; count < entries.length && length < maxPushLength; count++) length += JSON.stringify(entries[count]).length;
  return entries.slice(0, count);
}

/** Makes transport, which must have `json: true` and batching, send its backlog as pushes of bounded size. Returns transport. */
exports.splitPushes = function splitPushes(transport) {
  const { batcher } = transport;
  const sendStream = batcher.sendBatchToLoki.bind(batcher);
  async function sendBacklog() {
    for (const stream of batcher.batch.streams) {
      // The count is fixed here, so that a busy stream cannot starve the others.
      for (let remainingCount = stream.entries.length; remainingCount > 0; ) {
        const entries = selectPushEntries(stream.entries);
        await sendStream({ labels: stream.labels, entries });
        stream.entries.splice(0, entries.length);
        remainingCount -= entries.length;
      }
    }
    batcher.batch.streams = batcher.batch.streams.filter(({ entries }) => entries.length > 0);
  }
  batcher.sendBatchToLoki = () => {
    // transport.flush() resolves when the count of active pushes returns to 0.
    batcher.batchSending();
    return sendBacklog().finally(() => batcher.batchSent());
  };
  return transport;
};
