/** @import { RequestSummary, Service, ServiceCall } from './store.js' */
import { createSvgElement } from '../lib/dom.js';
import { formatDuration, formatMeasurement, formatValue } from '../lib/format.js';
import { arrangeColumns } from './layout.js';

const [nodeWidth, nodeHeight, columnWidth, rowHeight, margin] = [220, 44, 290, 68, 30];
/** The horizontal distance from an end of a curve to its control point. */
const curveReach = 36;
/** The share of failed requests from which a service or a call is marked. */
const markedErrorShare = 0.01;

/** @param {RequestSummary} summary */
export const formatErrorShare = ({ errors, requests }) => `${((100 * errors) / requests).toFixed(errors > 0 ? 2 : 0)}%`;

/** @param {RequestSummary} summary */
function formatSummary(summary) {
  const latency = summary.p99_ms === undefined ? '' : ` · p99 ${formatDuration(summary.p99_ms)}`;
  return `${formatMeasurement(summary.rate)}/s · ${formatErrorShare(summary)}${latency}`;
}

/** @param {string} className @param {RequestSummary | undefined} summary */
const formatClass = (className, summary) =>
  summary && summary.errors >= markedErrorShare * summary.requests ? `${className} failing` : className;

/** Draws the services with the given names, and the calls among them.
 * @param {string[]} names @param {Service[]} services @param {ServiceCall[]} calls
 * @param {{selectedName?: string, formatServiceLink: (name: string) => string, formatCallLink: (call: ServiceCall) => string}} options */
export function createServiceGraph(names, services, calls, { selectedName, formatServiceLink, formatCallLink }) {
  const drawnCalls = calls.filter(({ caller, callee }) => names.includes(caller) && names.includes(callee));
  const columns = arrangeColumns(names, drawnCalls);
  const rowCount = Math.max(...columns.map(({ length }) => length));
  /** @param {string} name */
  function getCorner(name) {
    const column = columns.findIndex((members) => members.includes(name));
    const row = columns[column].indexOf(name) + (rowCount - columns[column].length) / 2;
    return { column, x: margin + column * columnWidth, y: margin + row * rowHeight };
  }
  /** Returns the path of a call that ends at endX and endY. It crosses each column on its way between two services, because a call
   * behind a service would look like a call of that service. @param {ServiceCall} call @param {number} endX @param {number} endY */
  function formatCallPath(call, endX, endY) {
    const [from, to] = [getCorner(call.caller), getCorner(call.callee)];
    const direction = to.column > from.column ? 1 : -1;
    const crossedColumns =
      direction > 0
        ? [...columns.keys()].slice(from.column + 1, to.column)
        : [...columns.keys()].slice(to.column, from.column + 1).reverse();
    let [x, y, heading] = [from.x + nodeWidth, from.y + nodeHeight / 2, 1];
    let path = `M${x} ${y}`;
    for (const column of crossedColumns) {
      const first = getCorner(columns[column][0]);
      const topGapY = first.y - (rowHeight - nodeHeight) / 2;
      const gapIndex = Math.round(((y + endY) / 2 - topGapY) / rowHeight);
      const gapY = topGapY + Math.min(Math.max(gapIndex, 0), columns[column].length) * rowHeight;
      const entryX = direction > 0 ? first.x : first.x + nodeWidth;
      path += ` C${x + heading * curveReach} ${y} ${entryX - direction * curveReach} ${gapY} ${entryX} ${gapY}`;
      [x, y, heading] = [entryX + direction * nodeWidth, gapY, direction];
      path += ` H${x}`;
    }
    return `${path} C${x + heading * curveReach} ${y} ${endX - curveReach} ${endY} ${endX - 7} ${endY}`;
  }
  const edges = drawnCalls.map((call) => {
    const to = getCorner(call.callee);
    const [endX, endY] = [to.x, to.y + nodeHeight / 2];
    const width = 1 + 3 * Math.sqrt(call.requests / drawnCalls[0].requests);
    return createSvgElement(
      'a',
      { class: formatClass('call', call), href: formatCallLink(call) },
      createSvgElement('title', {}, `${call.caller} → ${call.callee}: ${formatSummary(call)}`),
      createSvgElement('path', { d: formatCallPath(call, endX, endY), 'stroke-width': width }),
      createSvgElement('polygon', { points: `${endX},${endY} ${endX - 9},${endY - 5} ${endX - 9},${endY + 5}` }),
    );
  });
  const nodes = names.map((name) => {
    const { x, y } = getCorner(name);
    const service = services.find((candidate) => candidate.name === name);
    return createSvgElement(
      'a',
      { class: formatClass(name === selectedName ? 'service selected' : 'service', service), href: formatServiceLink(name) },
      createSvgElement('title', {}, name),
      createSvgElement('rect', { x, y, width: nodeWidth, height: nodeHeight, rx: 6 }),
      createSvgElement('text', { x: x + 10, y: y + 18 }, formatValue(name, 24)),
      createSvgElement('text', { x: x + 10, y: y + 35, class: 'numbers' }, service ? formatSummary(service) : 'only as a caller'),
    );
  });
  const size = {
    width: (columns.length - 1) * columnWidth + nodeWidth + 2 * margin,
    height: (rowCount - 1) * rowHeight + nodeHeight + 2 * margin,
  };
  return createSvgElement('svg', { class: 'service-graph', 'aria-label': 'Service map', ...size }, ...edges, ...nodes);
}
