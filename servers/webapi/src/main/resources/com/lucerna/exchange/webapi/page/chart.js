// Draws candles with uPlot, which provides the scales, the axes and the legend.
/** @typedef {[startMs: number, open: string, high: string, low: string, close: string]} Candle */
const UPlot = Reflect.get(globalThis, "uPlot");
const HEIGHT = 340;

/** @param {any} plot */
function drawCandles(plot) {
  const [times, opens, highs, lows, closes] = plot.data;
  const width = Math.max(1, Math.min(14, (0.7 * plot.bbox.width) / times.length));
  const toY = (/** @type {number} */ price) => plot.valToPos(price, "y", true);
  for (let index = 0; index < times.length; index++) {
    const x = plot.valToPos(times[index], "x", true);
    const [openY, closeY, highY] = [opens[index], closes[index], highs[index]].map(toY);
    plot.ctx.fillStyle = closes[index] < opens[index] ? "#f87171" : "#4ade80";
    plot.ctx.fillRect(x - 0.5, highY, 1, toY(lows[index]) - highY);
    plot.ctx.fillRect(x - width / 2, Math.min(openY, closeY), width, Math.max(1, Math.abs(openY - closeY)));
  }
}

/** Returns the function that shows a list of candles. @param {HTMLElement} container */
export function createChart(container) {
  const axis = { stroke: "#97a3b4", grid: { stroke: "#232b37" } };
  const series = ["Open", "High", "Low", "Close"].map((label) => ({
    label,
    paths: () => null,
    points: { show: false },
  }));
  const padRange = (/** @type {unknown} */ _, /** @type {number} */ min, /** @type {number} */ max) => {
    const paddingMs = Math.max(60_000, (max - min) / 50);
    return [min - paddingMs, max + paddingMs];
  };
  const plot = new UPlot(
    {
      width: container.clientWidth,
      height: HEIGHT,
      ms: 1,
      series: [{}, ...series],
      scales: { x: { range: padRange } },
      axes: [axis, { ...axis, side: 1, size: 70 }],
      cursor: { drag: { x: false } },
      hooks: { draw: [drawCandles] },
    },
    [[], [], [], [], []],
    container,
  );
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: HEIGHT })).observe(container);
  return (/** @type {Candle[]} */ candles) =>
    plot.setData([0, 1, 2, 3, 4].map((column) => candles.map((candle) => Number(candle[column]))));
}
