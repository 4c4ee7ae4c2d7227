// Usage: node send.js URL KEY protobuf|json
const winston = require('winston');
const LokiTransport = require('winston-loki');

const [host, key, encoding] = process.argv.slice(2);
let failureCount = 0;
const transport = new LokiTransport({
  host,
  basicAuth: `any:${key}`,
  json: encoding === 'json',
  labels: { app: 'checkout' },
  interval: 0.2,
  gracefulShutdown: false,
  onConnectionError: () => failureCount++,
});
// The library waits a minute after a failure.
transport.batcher.circuitBreakerInterval = 500;

const logger = winston.createLogger({ transports: [transport] });
for (let index = 0; index < 1000; index++) {
  logger.warn(`café "${index}"`);
}
setInterval(() => {
  const { batch, batchesSending, contentType } = transport.batcher;
  if (failureCount > 0 && batch.streams.length === 0 && batchesSending === 0) {
    console.log(`sent ${contentType} after ${failureCount} failure(s)`);
    process.exit(0);
  }
}, 100);
