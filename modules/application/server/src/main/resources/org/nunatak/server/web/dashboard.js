import { createElement, sendRequest, showMessage } from "./elements.js";
import { refreshJobs } from "./job-table.js";
import { LatencyChart } from "./latency-chart.js";
import { showLoads } from "./load-table.js";
import { showNodes } from "./node-table.js";
import { showRanges } from "./range-map.js";
import { showRequests } from "./request-table.js";
import { hasRole, refreshSession, showSignedOut } from "./session.js";
import { createAlert, fillTable, formatCount, formatSize, sumField, UNKNOWN } from "./tables.js";

/** A node without a leader answers after 4 seconds. */
const STATUS_TIMEOUT_MILLIS = 6000;

const TIMEOUT_MESSAGE = "this node does not answer, or running queries occupy the six connections that the browser opens to it.";

/** Counting scans the store, so it is not part of every refresh. */
const COUNT_INTERVAL_MILLIS = 10_000;

const charts = {
  query: new LatencyChart(document.querySelector("#query-chart")),
  update: new LatencyChart(document.querySelector("#update-chart")),
};
let refreshing = false;
let lastCount = { timeMillis: -Infinity };

function showError(message) {
  showMessage("#dashboard-error", message);
}

function showFigures(figures) {
  document.querySelector("#summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

/** A count from an earlier refresh names its snapshot. The space for that stays, or the figures would wrap anew. */
function formatStatements(status) {
  const { statements, snapshot } = lastCount;
  if (!status.leader || !statements) return UNKNOWN;
  const count = `${statements.exact ? "" : "about "}${formatCount(statements.count)}`;
  const attributes = snapshot === status.snapshot ? { class: "invisible" } : {};
  return createElement("span", {}, count, createElement("small", attributes, ` at snapshot ${snapshot}`));
}

function describeStandby({ standby }) {
  if (!standby || standby.mode === "primary") return {};
  if (standby.mode !== "standby") return { Writes: createAlert(standby.mode === "fenced" ? "Refused: the standby was promoted" : "Stopped for a switchover") };
  const lag = standby.lagSeconds === null ? "Restoring" : `${standby.lagSeconds.toFixed(1)} s`;
  return { "Standby lag": standby.isFollowing && !standby.problem ? lag : createAlert(`${lag}, not following`) };
}

/** Sizes and the snapshot come from the leader. */
function showSummary(status) {
  // Only the report for a restricted user has no nodes.
  const isRestricted = status.nodes.length === 0;
  for (const panel of document.querySelectorAll("#cluster-panels .panel:not([data-role])")) panel.hidden = isRestricted;
  if (isRestricted) {
    showFigures({ "Cluster figures": "Need read access to all graphs", Snapshot: status.leader ? status.snapshot : UNKNOWN, ...describeStandby(status) });
    return;
  }
  showFigures({
    State: status.leader ? (status.settled ? "Settled" : createAlert("Not settled")) : createAlert("No leader"),
    "Reachable nodes": `${status.nodes.filter((node) => node.reachable).length} of ${status.nodes.length}`,
    Statements: formatStatements(status),
    Ranges: formatCount(status.ranges.length),
    "Replication factor": status.replicationFactor,
    "Stored, all replicas": status.leader ? formatSize(sumField(status.nodes, "storedBytes")) : UNKNOWN,
    Snapshot: status.leader ? status.snapshot : UNKNOWN,
    ...describeStandby(status),
  });
}

function showStatus(status) {
  showSummary(status);
  const reachableIds = status.nodes.filter((node) => node.reachable).map((node) => node.id);
  for (const [operation, histogram] of Object.entries(status.latencies)) {
    // The sum lacks the counts of a node that has not answered in time.
    if (histogram.nodeCount === reachableIds.length) charts[operation].addHistogram(histogram, reachableIds.join(), status.sampleEpochMillis);
    charts[operation].showPoints(status.sampleEpochMillis);
  }
  showNodes(status);
  showRanges(status.leader ? status.ranges : []);
  showLoads(status.loads);
  fillTable(document.querySelector("#users"), status.users, {
    User: (user) => user.name,
    Requests: (user) => formatCount(user.requests),
    "Long queries": (user) => formatCount(user.longQueries),
    Memory: (user) => formatSize(user.memoryBytes),
    Cores: (user) => user.cores.toFixed(1),
  });
  showRequests(status.queries);
}

async function fetchStatus() {
  const counts = performance.now() - lastCount.timeMillis > COUNT_INTERVAL_MILLIS;
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MILLIS);
  const status = await (await sendRequest(`status?count=${counts}`, { signal })).json();
  if (counts) lastCount = { timeMillis: performance.now(), statements: status.statements, snapshot: status.snapshot };
  return status;
}

export async function refreshDashboard() {
  const view = document.querySelector("#dashboard-view");
  if (refreshing) return;
  refreshing = true;
  try {
    const status = await fetchStatus();
    showStatus(status);
    showError("");
    if (view.classList.contains("stale")) refreshSession();
    view.classList.remove("stale");
    if (hasRole("admin") && status.leader) await refreshJobs(AbortSignal.timeout(STATUS_TIMEOUT_MILLIS));
  } catch (error) {
    showFigures({ State: createAlert("Unknown") });
    showError(`Cannot read the status: ${error.name === "TimeoutError" ? TIMEOUT_MESSAGE : error.message}`);
    view.classList.add("stale");
    if (error.status === 401) showSignedOut();
  } finally {
    refreshing = false;
  }
}
