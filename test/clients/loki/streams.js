// Usage: node streams.js URL KEY batched|unbatched
// Logs 100 lines with the settings of docs/agents.md, prints the number of pushes, and exits when none is left.
const crypto = require('node:crypto');
const diagnostics = require('node:diagnostics_channel');
const winston = require('winston');
const LokiTransport = require('winston-loki');
const { splitPushes } = require('../../../deploy/winston-loki.js');

const [host, key, mode] = process.argv.slice(2);
const transport = splitPushes(new LokiTransport({
  host,
  basicAuth: `any:${key}`,
  json: true,
  batching: mode === 'batched',
  interval: 0.2,
  gracefulShutdown: false,
  format: winston.format.printf(info => info.message),
}));
const addID = winston.format(info => Object.assign(info, { 'log.record.uid': crypto.randomUUID() }))();
const logger = winston.createLogger({ transports: [transport], format: addID });

let lineCount = 0;
let pushCount = 0;
function logLines() {
  for (let index = 0; index < 50; index++) logger.info({ message: `line ${lineCount}`, labels: { user: `user-${lineCount++ % 75}` } });
}

// During the first push, 25 lines start new streams and 25 join streams of that push.
diagnostics.subscribe('http.client.request.start', () => pushCount++ === 0 && process.nextTick(logLines));
logLines();
setInterval(() => {
  const { batch, batchesSending } = transport.batcher;
  if (batch.streams.length === 0 && batchesSending === 0) {
    console.log(`sent ${pushCount} pushes`);
    process.exit(0);
  }
}, 100);
