import { createElement } from "./elements.js";
import { formatRate } from "./tables.js";

const WINDOW_MILLIS = 120_000;

/** Counts from before a longer gap, such as a visit to another view, cannot be placed in time. */
const INTERVAL_LIMIT_MILLIS = 10_000;
const WIDTH = 600;
const HEIGHT = 150;
const LEFT = 52;
const TOP = 10;
const BOTTOM = HEIGHT - 20;
const QUANTILES = { p50: 0.5, p99: 0.99 };

/** Returns the bounds of the bucket that holds a quantile of cumulative `counts`. No more is known about it. */
function findQuantileBucket(bounds, counts, quantile) {
  const rank = quantile * counts.at(-1);
  if (rank === 0) return null;
  const index = counts.findIndex((count) => count >= rank);
  return { lowerMillis: bounds[index - 1] ?? 0, upperMillis: bounds[index] };
}

function formatMillis(millis) {
  return millis < 1000 ? `${millis} ms` : `${millis / 1000} s`;
}

function formatBucket(bucket) {
  return bucket ? `${formatMillis(bucket.lowerMillis)} to ${formatMillis(bucket.upperMillis)}` : "–";
}

/** The rate and the latency quantiles of one operation over the last two minutes. */
export class LatencyChart {
  #container;
  #previous = null;
  #points = [];
  #newPoint = null;

  constructor(container) {
    this.#container = container;
  }

  /** Takes the cumulative histogram of the nodes that `nodeSetKey` identifies, sampled at `time`. */
  addHistogram({ boundsMillis, counts }, nodeSetKey, time) {
    const previous = this.#previous;
    this.#previous = { time, counts, nodeSetKey };
    const differences = counts.map((count, index) => count - (previous?.counts[index] ?? 0));
    // Counts of different sets of nodes, or from before a restart, cannot be compared.
    const isComparable = previous?.nodeSetKey === nodeSetKey && differences.every((count) => count >= 0);
    if (isComparable && time > previous.time && time - previous.time < INTERVAL_LIMIT_MILLIS) {
      const point = { startTime: previous.time, time, rate: (differences.at(-1) * 1000) / (time - previous.time) };
      for (const [name, quantile] of Object.entries(QUANTILES)) {
        point[name] = findQuantileBucket(boundsMillis, differences, quantile);
      }
      this.#points.push(point);
      this.#newPoint = point;
    }
  }

  /** The legend has figures only if a point was added since the previous call. */
  showPoints(time) {
    this.#points = this.#points.filter((point) => time - point.time < WINDOW_MILLIS);
    this.#container.replaceChildren(this.#createLegend(), this.#createPlot(time));
    this.#newPoint = null;
  }

  #createLegend() {
    const latest = this.#newPoint;
    return createElement(
      "p",
      {},
      createElement("strong", {}, `${latest ? formatRate(latest.rate) : "–"} per second`),
      ...Object.keys(QUANTILES).map((name) =>
        createElement("span", { class: name }, `${name} ${formatBucket(latest?.[name])}`),
      ),
    );
  }

  #createPlot(endTime) {
    const maximum = Math.max(2, ...this.#points.map((point) => point.p99?.upperMillis ?? 0));
    const toX = (time) => WIDTH - Math.min(1, (endTime - time) / WINDOW_MILLIS) * (WIDTH - LEFT);
    const toY = (millis) => BOTTOM - (millis / maximum) * (BOTTOM - TOP);
    const grid = [0, maximum / 2, maximum].flatMap((millis) => [
      createElement("line", { x1: LEFT, x2: WIDTH, y1: toY(millis), y2: toY(millis) }),
      createElement("text", { x: LEFT - 6, y: toY(millis) + 4, "text-anchor": "end" }, formatMillis(millis)),
    ]);
    const bars = Object.keys(QUANTILES).flatMap((name) =>
      this.#points
        .filter((point) => point[name])
        .map(({ startTime, time, [name]: bucket }) => {
          const [x, y] = [toX(startTime), toY(bucket.upperMillis)];
          return createElement("rect", { class: name, x, y, width: toX(time) - x, height: Math.max(1.5, toY(bucket.lowerMillis) - y) });
        }),
    );
    return createElement(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Latency over the last two minutes" },
      ...grid,
      createElement("text", { x: LEFT, y: HEIGHT - 4 }, "2 minutes ago"),
      createElement("text", { x: WIDTH, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
      ...bars,
    );
  }
}
