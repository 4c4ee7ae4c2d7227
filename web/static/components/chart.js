// A time chart of stacked bars or lines, with a tooltip and drag-to-zoom.

/** @import { Interval } from '../lib/time.js' */
import { createElement, createSvgElement, setChildren } from '../lib/dom.js';
import { formatMeasurement, formatValue } from '../lib/format.js';
import { chooseStepMs, formatTime, getZoneOffsetMs } from '../lib/time.js';

/** points maps the start of a bucket to its value. @typedef {{name: string, color: string, points: Map<number, number>}} Series */
/** partialTimes has the start of each bucket that lacks some of its events. earlierSeries are drawn as dashed lines.
 * @typedef {{type: 'bar' | 'line', series: Series[], earlierSeries?: Series[], interval: Interval, stepMs: number,
 *   partialTimes?: Set<number>, unit?: string}} ChartData */

const margin = { left: 54, right: 10, top: 8, bottom: 20 };
const minDragPixels = 4;
const pointShape = 'm-1.5 0a1.5 1.5 0 0 0 3 0a1.5 1.5 0 0 0 -3 0';
/** @type {Intl.NumberFormatOptions} */
const tooltipFormat = { maximumFractionDigits: 0, maximumSignificantDigits: 7, roundingPriority: 'morePrecision' };

/** Maps times and values to pixels. @param {ChartData} data @param {number} width @param {number} height */
function createScale({ type, series, earlierSeries = [], interval }, width, height) {
  const times = [...new Set([...series, ...earlierSeries].flatMap(({ points }) => [...points.keys()]))].sort((a, b) => a - b);
  let [minValue, maxValue] = [0, 0];
  for (const time of times) {
    const sums = { positive: 0, negative: 0 };
    for (const { points } of series) {
      const value = points.get(time) ?? 0;
      const end = type === 'bar' ? (sums[value > 0 ? 'positive' : 'negative'] += value) : value;
      [minValue, maxValue] = [Math.min(minValue, end), Math.max(maxValue, end)];
    }
  }
  for (const value of earlierSeries.flatMap(({ points }) => [...points.values()]))
    [minValue, maxValue] = [Math.min(minValue, value), Math.max(maxValue, value)];
  const minTickStep = (maxValue - minValue || 3) / (height > 130 ? 4 : 3);
  const magnitude = 10 ** Math.floor(Math.log10(minTickStep));
  const tickStep = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minTickStep) ?? 10);
  const firstTick = Math.floor(minValue / tickStep);
  const tickCount = Math.max(Math.ceil(maxValue / tickStep) - firstTick, 1);
  const [plotWidth, plotHeight] = [width - margin.left - margin.right, height - margin.top - margin.bottom];
  const lengthMs = interval.endMs - interval.startMs;
  /** @param {number} fraction */
  const clampFraction = (fraction) => Math.min(Math.max(fraction, 0), 1);
  return {
    times,
    width,
    height,
    valueTicks: Array.from({ length: tickCount + 1 }, (_, index) => (firstTick + index) * tickStep),
    /** @param {number} timeMs */
    getX: (timeMs) => margin.left + clampFraction((timeMs - interval.startMs) / lengthMs) * plotWidth,
    /** @param {number} value */
    getY: (value) => margin.top + (1 - (value / tickStep - firstTick) / tickCount) * plotHeight,
    /** @param {number} x */
    getTime: (x) => interval.startMs + clampFraction((x - margin.left) / plotWidth) * lengthMs,
  };
}

/** @typedef {ReturnType<typeof createScale>} Scale */

/** @param {ChartData} data @param {Scale} scale */
function drawAxes({ interval, unit }, { valueTicks, getX, getY, width, height }) {
  const shapes = valueTicks.flatMap((value) => [
    createSvgElement('path', { class: 'grid', d: `M${margin.left} ${Math.round(getY(value)) + 0.5}H${width - margin.right}` }),
    createSvgElement('text', { x: margin.left - 6, y: getY(value) + 4, 'text-anchor': 'end' }, formatMeasurement(value, unit)),
  ]);
  const stepMs = chooseStepMs(interval, Math.max(width / 90, 2));
  const offsetMs = getZoneOffsetMs(interval.startMs);
  for (let time = Math.ceil((interval.startMs + offsetMs) / stepMs) * stepMs - offsetMs; time < interval.endMs; time += stepMs) {
    const text = formatTime(time);
    let label = text.slice(11, stepMs < 1000 ? 23 : stepMs < 60_000 ? 19 : 16);
    if (stepMs >= 86_400_000 || label === '00:00') label = text.slice(0, 10);
    if (getX(time) < width - 30)
      shapes.push(createSvgElement('text', { x: getX(time), y: height - 5, 'text-anchor': 'middle' }, label));
  }
  return shapes;
}

/** Negative values are stacked downwards from zero, so that they hide no other bar. @param {ChartData} data @param {Scale} scale */
function drawBars({ series, stepMs }, { times, getX, getY }) {
  const [positiveSums, negativeSums] = [times.map(() => 0), times.map(() => 0)];
  return series.map(({ points, color }) => {
    const rectangles = times.map((time, index) => {
      const value = points.get(time);
      if (!value) return '';
      const sums = value > 0 ? positiveSums : negativeSums;
      const bottom = getY(sums[index]);
      // A small positive value still gets one pixel: a single error must be visible.
      const top = Math.min(getY((sums[index] += value)), value > 0 ? bottom - 1 : Infinity);
      return `M${getX(time)} ${bottom}V${top}h${Math.max(getX(time + stepMs) - getX(time) - 1, 1)}V${bottom}z`;
    });
    return createSvgElement('path', { class: 'bars', d: rectangles.join(''), fill: color });
  });
}

/** A line is interrupted where buckets are missing, and dotted next to a partial bucket. An isolated point is a circle, so that it is visible.
 * @param {ChartData} data @param {Scale} scale */
function drawLines({ series, stepMs, partialTimes }, { times, getX, getY }) {
  return series.flatMap(({ points, color }) => {
    const ownTimes = times.filter((time) => points.has(time));
    /** @param {number} index */
    const followsPrevious = (index) => ownTimes[index] - ownTimes[index - 1] <= stepMs * 1.5;
    /** @param {number} index */
    const isWhole = (index) => !partialTimes?.has(ownTimes[index]);
    /** @param {number} index */
    const formatPosition = (index) => `${getX(ownTimes[index] + stepMs / 2)} ${getY(points.get(ownTimes[index]) ?? 0)}`;
    let [solid, dotted] = ['', ''];
    for (const index of ownTimes.keys()) {
      const isSolid = followsPrevious(index) && isWhole(index - 1) && isWhole(index);
      if (followsPrevious(index) && !isSolid) dotted += `M${formatPosition(index - 1)}L${formatPosition(index)}`;
      const isIsolated = !followsPrevious(index) && !followsPrevious(index + 1);
      if (isSolid) solid += `L${formatPosition(index)}`;
      else if (isIsolated) solid += `M${formatPosition(index)}${pointShape}`;
      else if (isWhole(index))
        solid += `M${formatPosition(index)}${followsPrevious(index + 1) && isWhole(index + 1) ? '' : pointShape}`;
    }
    return [
      ...(dotted ? [createSvgElement('path', { class: 'partial-line', d: dotted, stroke: color })] : []),
      createSvgElement('path', { class: 'line', d: solid, stroke: color }),
    ];
  });
}

/** @param {ChartData} data @param {Scale} scale */
function drawEarlierLines(data, scale) {
  const lines = drawLines({ ...data, series: data.earlierSeries ?? [] }, scale);
  for (const line of lines) line.classList.add('earlier');
  return lines;
}

/** Returns the hatching that covers each partial bucket. @param {ChartData} data @param {Scale} scale */
function drawPartialBuckets({ partialTimes, stepMs }, { getX }) {
  return [...(partialTimes ?? [])].map((time) => {
    const hatching = createElement('div', 'partial-bucket');
    Object.assign(hatching.style, { left: `${getX(time)}px`, width: `${Math.max(getX(time + stepMs) - getX(time), 1)}px` });
    return hatching;
  });
}

/** @param {Series} series @param {string} [text] */
function createLegendItem({ name, color }, text) {
  const swatch = createElement('i', 'swatch');
  swatch.style.background = color;
  return createElement('span', '', swatch, formatValue(name, 40), text && createElement('b', '', text));
}

/** @param {Pick<ChartData, 'series' | 'partialTimes'>} plot @param {string} [note] */
export function createLegend({ series, partialTimes }, note) {
  return createElement(
    'div',
    'legend',
    ...series.map((item) => createLegendItem(item)),
    Boolean(partialTimes?.size) &&
      createElement(
        'div',
        { class: 'faint', title: 'The time range cuts this bucket, or its events are still arriving' },
        createElement('i', 'swatch partial'),
        'partial bucket',
      ),
    note && createElement('span', 'faint', note),
  );
}

/** @param {Pick<ChartData, 'series' | 'partialTimes'> & {omittedCount: number}} plot */
export function createSeriesLegend(plot) {
  return createLegend(plot, plot.omittedCount > 0 ? `${plot.omittedCount} smaller series not shown` : undefined);
}

/** @param {AbortSignal} signal @param {(interval: Interval) => void} [onZoom] */
export function createChart(signal, onZoom) {
  const svg = createSvgElement('svg', { role: 'img', 'aria-label': 'Time chart' });
  const selection = createElement('div', { class: 'selection', hidden: true });
  const tooltip = createElement('div', { class: 'tooltip', hidden: true });
  const hatchings = createElement('div');
  const element = createElement('div', 'chart', svg, hatchings, selection, tooltip);
  /** @type {ChartData | undefined} */
  let data;
  /** @type {Scale | undefined} */
  let scale;
  /** @type {number | undefined} */
  let dragStartX;

  function drawChart() {
    scale = data && element.clientWidth > 0 ? createScale(data, element.clientWidth, element.clientHeight) : undefined;
    setChildren(
      svg,
      data && scale
        ? [
            ...drawAxes(data, scale),
            ...(data.type === 'bar' ? drawBars : drawLines)(data, scale),
            ...drawEarlierLines(data, scale),
          ]
        : [],
    );
    setChildren(hatchings, data && scale ? drawPartialBuckets(data, scale) : []);
  }

  /** @param {PointerEvent} event */
  function getPointerX(event) {
    return event.clientX - element.getBoundingClientRect().left;
  }

  /** @param {number} x1 @param {number} x2 */
  function showSelection(x1, x2) {
    selection.hidden = false;
    selection.classList.toggle('dragging', dragStartX !== undefined);
    Object.assign(selection.style, { left: `${Math.min(x1, x2)}px`, width: `${Math.max(Math.abs(x2 - x1), 1)}px` });
  }

  /** Returns the start of the bucket at x. @param {number} x */
  function findBucket(x) {
    const timeMs = scale?.getTime(x) ?? NaN;
    return scale?.times.findLast((time) => time <= timeMs && timeMs < time + (data?.stepMs ?? 0));
  }

  element.addEventListener('pointermove', (event) => {
    if (!data || !scale) return;
    const x = getPointerX(event);
    const bucket = findBucket(x);
    selection.hidden = tooltip.hidden = true;
    if (dragStartX !== undefined) showSelection(dragStartX, x);
    if (dragStartX !== undefined || bucket === undefined) return;
    showSelection(scale.getX(bucket), scale.getX(bucket + data.stepMs));
    const { unit } = data;
    const items = [...data.series, ...(data.earlierSeries ?? [])].map((series) => {
      const value = series.points.get(bucket);
      return (
        value !== undefined &&
        createLegendItem(series, unit ? formatMeasurement(value, unit) : value.toLocaleString('en-US', tooltipFormat))
      );
    });
    const title = formatTime(bucket).replace('.000', '') + (data.partialTimes?.has(bucket) ? ' · partial bucket' : '');
    setChildren(tooltip, [createElement('div', 'muted', title), ...items]);
    tooltip.hidden = false;
    tooltip.style.left = `${x > scale.width / 2 ? x - tooltip.offsetWidth - 14 : x + 14}px`;
  });
  element.addEventListener('pointerdown', (event) => {
    if (!onZoom || event.button !== 0) return;
    dragStartX = getPointerX(event);
    element.setPointerCapture(event.pointerId);
  });
  element.addEventListener('pointerup', (event) => {
    if (dragStartX === undefined || !data || !scale) return;
    const x = getPointerX(event);
    const bucket = findBucket(x);
    const startMs = Math.floor(scale.getTime(Math.min(x, dragStartX)));
    const endMs = Math.ceil(scale.getTime(Math.max(x, dragStartX)));
    if (Math.abs(x - dragStartX) >= minDragPixels && startMs < endMs) onZoom?.({ startMs, endMs });
    else if (bucket !== undefined) onZoom?.({ startMs: bucket, endMs: bucket + data.stepMs });
  });
  for (const name of ['pointerup', 'pointercancel', 'pointerleave']) {
    element.addEventListener(name, () => {
      dragStartX = undefined;
      selection.hidden = tooltip.hidden = true;
    });
  }
  const observer = new ResizeObserver(drawChart);
  observer.observe(element);
  signal.addEventListener('abort', () => observer.disconnect());
  return {
    element,
    /** @param {ChartData | undefined} value */
    setData(value) {
      data = value;
      drawChart();
    },
  };
}
