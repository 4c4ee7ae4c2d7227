import assert from 'node:assert/strict';
import test from 'node:test';
import { arrangeColumns } from '../static/services/layout.js';

/** @param {string} text */
const parseCalls = (text) => text.split(' ').map(([caller, callee]) => ({ caller, callee }));

test('a service follows its furthest caller', () => {
  assert.deepEqual(arrangeColumns([...'dcbaz'], parseCalls('ad ab bc cd')), [['a', 'z'], ['b'], ['c'], ['d']]);
});

test('each service of a cycle is placed once', () => {
  assert.deepEqual(arrangeColumns([...'abc'], parseCalls('ab bc ca ba')), [['a'], ['b'], ['c']]);
});
