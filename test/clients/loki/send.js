// Usage: node send.js URL KEY protobuf|json [LINE_BYTES]
const crypto = require('node:crypto');
const winston = require('winston');
const LokiTransport = require('winston-loki');
const { splitPushes } = require('../../../deploy/winston-loki.js');

const [host, key, encoding, lineBytes = 0] = process.argv.slice(2);
// With JSON, the settings are those of docs/agents.md. Otherwise they are the library's defaults.
const isDocumented = encoding === 'json';
let failureCount = 0;
let lineCount = 0;
const transport = new LokiTransport({
  host,
  basicAuth: `any:${key}`,
  json: encoding === 'json',
  labels: { app: 'checkout' },
  interval: 0.2,
  gracefulShutdown: false,
  format: isDocumented ? winston.format.printf(info => info.message) : undefined,
  onConnectionError: () => failureCount++ === 0 && logLines(1000 - lineCount),
});
// The library waits a minute after a failure.
transport.batcher.circuitBreakerInterval = 500;
if (isDocumented) splitPushes(transport);

const addID = winston.format(info => Object.assign(info, { 'log.record.uid': crypto.randomUUID() }))();
const logger = winston.createLogger({ transports: [transport], format: isDocumented ? addID : undefined });

function logLines(count) {
  for (let index = 0; index < count; index++) {
    logger.warn(`café "${lineCount++}"`.padEnd(lineBytes, 'x'));
  }
}

// Without IDs, the first batch needs three times with a fraction of a second. One of four may have none.
for (let timeCount = isDocumented ? 1 : 4; timeCount > 0; timeCount--) {
  logLines(1);
  for (const loggedAt = Date.now(); Date.now() === loggedAt; );
}
setInterval(() => {
  const { batch, batchesSending, contentType } = transport.batcher;
  if (failureCount > 0 && batch.streams.length === 0 && batchesSending === 0) {
    console.log(`sent ${contentType} after ${failureCount} failure(s)`);
    process.exit(0);
  }
}, 100);
