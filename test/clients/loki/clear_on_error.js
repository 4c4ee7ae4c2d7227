// Usage: node clear_on_error.js URL true|false
// Sends a backlog of several pushes to URL, which must fail, logs one line meanwhile, and prints how many lines remain.
const LokiTransport = require('winston-loki');
const { splitPushes } = require('../../../deploy/winston-loki.js');

const [host, clearOnError] = process.argv.slice(2);
const logLine = message => transport.log({ level: 'info', message }, () => {});
const transport = splitPushes(new LokiTransport({
  host,
  json: true,
  interval: 3600,
  gracefulShutdown: false,
  clearOnError: clearOnError === 'true',
  onConnectionError: () => logLine('later'),
}));
for (let index = 0; index < 30; index++) logLine('x'.repeat(100_000));
transport.batcher.sendBatchToLoki().catch(() => {
  console.log(transport.batcher.batch.streams.flatMap(({ entries }) => entries).length);
  process.exit(0);
});
