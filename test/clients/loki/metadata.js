// Usage: node metadata.js URL KEY
// Logs values that have no JSON form with the settings of docs/agents.md, and exits when they are acknowledged.
const winston = require('winston');
const LokiTransport = require('winston-loki');
const { splitPushes } = require('../../../deploy/winston-loki.js');

const [host, key] = process.argv.slice(2);
const format = winston.format.printf(info => info.message);
const transport = splitPushes(new LokiTransport({ host, basicAuth: `any:${key}`, json: true, interval: 3600, gracefulShutdown: false, format }));
const logger = winston.createLogger({ transports: [transport], format: winston.format(info => info)() });

const cycle = {};
cycle.self = cycle;
const mutable = { n: 1 };
logger.info('label', { labels: { value: 0n } });
logger.info('bigint', { value: 5n });
logger.info('cycle', { value: cycle });
logger.info('mutable', { value: mutable });
logger.info({ message: cycle });
logger.error(new Error('alone'));
logger.error(new Error('with metadata'), { code: 7 });
logger.error(Object.assign(new Error('with properties'), { code: 'E1' }), { order: 8 });
logger.error({ message: Object.assign(new Error('as message'), { code: 'E2' }) });
logger.error(Object.assign(new AggregateError([]), { code: 'E3' }));
logger.error(Object.assign(new Error('reserved names'), { labels: { app: 'other' }, timestamp: 9n }), { order: 9 });
mutable.n++;
transport.batcher.sendBatchToLoki().then(() => process.exit(0));
