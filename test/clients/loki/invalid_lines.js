// Usage: node invalid_lines.js URL KEY
// Logs lines that the library cannot read or that a gateway refuses, each followed by the line "later", and exits when they are acknowledged.
const crypto = require('node:crypto');
const { inspect } = require('node:util');
const winston = require('winston');
const LokiTransport = require('winston-loki');
const { splitPushes } = require('../../../deploy/winston-loki.js');

const [host, key] = process.argv.slice(2);
const format = winston.format.printf(info => info.message);
const transport = splitPushes(new LokiTransport({ host, basicAuth: `any:${key}`, json: true, interval: 3600, gracefulShutdown: false, format }));
const addID = winston.format(info => Object.assign(info, { 'log.record.uid': crypto.randomUUID() }))();
const logger = winston.createLogger({ transports: [transport], format: addID });

const throwError = () => {
  throw new Error('unreadable');
};
const cycle = {};
cycle.self = cycle;
for (const info of [
  Object.assign(new Error('invalid'), { timestamp: 9n }),
  { message: 'invalid', timestamp: Symbol('time') },
  { message: 'invalid', labels: { value: Object.create(null) } },
  { message: 'invalid', labels: { value: { toString: () => cycle } } },
  { message: 'invalid', value: { toJSON: throwError, [inspect.custom]: throwError } },
  Object.defineProperty({ message: 'invalid' }, 'value', { enumerable: true, get: throwError }),
  { message: 'invalid', value: '\0'.repeat(12 << 20) },
  // This line is within the limit on a body, and its push is not.
  { message: 'x'.repeat(8 << 10) },
  { message: 'x'.repeat((32 << 20) - (4 << 10)) },
]) {
  logger.info(info);
  logger.info('later');
}
setImmediate(() => transport.batcher.sendBatchToLoki().then(() => process.exit(0)));
