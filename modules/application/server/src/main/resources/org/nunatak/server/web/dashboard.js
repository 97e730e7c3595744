import { createElement, sendRequest, showMessage } from "./elements.js";
import { LatencyChart } from "./latency-chart.js";
import { showRequests } from "./request-table.js";
import { refreshSession } from "./session.js";

const UNKNOWN = "?";

/** A node without a leader answers after 4 seconds. */
const STATUS_TIMEOUT_MILLIS = 6000;

/** Counting scans the store, so it is not part of every refresh. */
const COUNT_INTERVAL_MILLIS = 10_000;

const charts = {
  query: new LatencyChart(document.querySelector("#query-chart")),
  update: new LatencyChart(document.querySelector("#update-chart")),
};
const signInButton = document.querySelector("#sign-in");
let refreshing = false;
let lastCount = { timeMillis: -Infinity };
let previousLoads = [];

function formatCount(count) {
  return Math.round(count).toLocaleString("en");
}

export function formatSize(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function formatSeconds(millis) {
  return `${(millis / 1000).toFixed(1)} s`;
}

function sumStoredBytes(items) {
  return items.reduce((sum, item) => sum + item.storedBytes, 0);
}

function createAlert(text) {
  return createElement("span", { class: "alert" }, text);
}

function showError(message) {
  showMessage("#dashboard-error", message);
}

/** Fills a table; `columns` maps each heading to the function that makes its cell. */
export function showTable(selector, items, columns) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const rows = items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item))));
  const headings = createRow("th", items.length ? Object.keys(columns) : ["None"]);
  document.querySelector(selector).replaceChildren(headings, ...rows);
}

function showFigures(figures) {
  document.querySelector("#summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

/** A count from an earlier refresh names its snapshot. */
function formatStatements(status) {
  const { statements, snapshot } = lastCount;
  if (!status.leader || !statements) return UNKNOWN;
  const count = `${statements.exact ? "" : "about "}${formatCount(statements.count)}`;
  if (snapshot === status.snapshot) return count;
  return createElement("span", {}, count, createElement("small", {}, ` at snapshot ${formatCount(snapshot)}`));
}

function getLoadName(load) {
  return load.id || load.loader;
}

/** Returns the rate since the previous refresh. */
function formatLoadRate(load) {
  const previous = previousLoads.find((each) => getLoadName(each) === getLoadName(load));
  const elapsedMillis = load.elapsedMillis - previous?.elapsedMillis;
  const statementCount = load.statementCount - previous?.statementCount;
  return elapsedMillis > 0 && statementCount >= 0 ? formatCount((statementCount * 1000) / elapsedMillis) : UNKNOWN;
}

/** Sizes and the snapshot come from the leader. */
function showSummary(status) {
  // Only the report for a restricted user has no nodes.
  const isRestricted = status.nodes.length === 0;
  for (const panel of document.querySelectorAll("#cluster-panels .panel")) panel.hidden = isRestricted;
  if (isRestricted) {
    showFigures({ "Cluster figures": "Need read access to all graphs", Snapshot: status.leader ? formatCount(status.snapshot) : UNKNOWN });
    return;
  }
  showFigures({
    State: status.leader ? (status.settled ? "Settled" : createAlert("Not settled")) : createAlert("No leader"),
    "Reachable nodes": `${status.nodes.filter((node) => node.reachable).length} of ${status.nodes.length}`,
    Statements: formatStatements(status),
    Ranges: formatCount(status.ranges.length),
    "Replication factor": status.replicationFactor,
    "Stored, all replicas": status.leader ? formatSize(sumStoredBytes(status.nodes)) : UNKNOWN,
    Snapshot: status.leader ? formatCount(status.snapshot) : UNKNOWN,
  });
}

function createRangeCell(range, minimumBytes, maximumLoad) {
  const heat = Math.sqrt(range.readWorkPerSecond / maximumLoad);
  const cell = createElement("span", {
    class: range.learners.length ? "filling" : "",
    title: [
      `From ${range.startKey}`,
      `${formatSize(range.storedBytes)}, ${formatCount(range.readWorkPerSecond)} reads/s`,
      `Voters: ${range.voters.join(", ")}`,
      `Read replicas: ${range.readReplicas.join(", ") || "none"}`,
      `Filling: ${range.learners.join(", ") || "none"}`,
    ].join("\n"),
  });
  cell.style.flexGrow = range.storedBytes + minimumBytes;
  cell.style.backgroundColor = `color-mix(in oklab, #d1490f ${Math.round(heat * 100)}%, #bcdcf0)`;
  return cell;
}

function showRanges(ranges) {
  const maximumLoad = ranges.reduce((maximum, range) => Math.max(maximum, range.readWorkPerSecond), 100);
  const rows = [...Map.groupBy(ranges, (range) => range.keyspace)].map(([keyspace, members]) => {
    const minimumBytes = 1 + sumStoredBytes(members) / members.length / 20;
    return createElement(
      "div",
      { class: "keyspace" },
      `${keyspace} · ${formatSize(sumStoredBytes(members))}`,
      createElement("div", {}, ...members.map((range) => createRangeCell(range, minimumBytes, maximumLoad))),
    );
  });
  document.querySelector("#ranges").replaceChildren(...rows);
}

function showStatus(status) {
  showSummary(status);
  const reachableIds = status.nodes.filter((node) => node.reachable).map((node) => node.id);
  for (const [operation, histogram] of Object.entries(status.latencies)) {
    // The sum lacks the counts of a node that has not answered in time.
    if (histogram.nodeCount === reachableIds.length) charts[operation].addHistogram(histogram, reachableIds.join());
  }
  // A node has a lag exactly if the leader has its reports.
  const ifReported = (node, text) => (node.replicaLag === null ? UNKNOWN : text);
  showTable("#nodes", status.nodes, {
    Node: (node) => node.address,
    Zone: (node) => node.zone,
    State: (node) => (node.reachable ? node.state : createAlert("unreachable")),
    "Log role": (node) => node.logRole,
    Lag: (node) => ifReported(node, node.replicaLag),
    Ranges: (node) => formatCount(node.rangeCount),
    Stored: (node) => ifReported(node, formatSize(node.storedBytes)),
    "Free disk": (node) => ifReported(node, formatSize(node.usableDiskBytes)),
    "Reads/s": (node) => ifReported(node, formatCount(node.readWorkPerSecond)),
  });
  showRanges(status.leader ? status.ranges : []);
  showTable("#loads", status.loads, {
    Load: getLoadName,
    Phase: (load) => load.phase,
    Statements: (load) => formatCount(load.statementCount),
    "Statements/s": formatLoadRate,
    Elapsed: (load) => formatSeconds(load.elapsedMillis),
  });
  previousLoads = status.loads;
  showTable("#users", status.users, {
    User: (user) => user.name,
    Requests: (user) => formatCount(user.requests),
    "Long queries": (user) => formatCount(user.longQueries),
    Memory: (user) => formatSize(user.memoryBytes),
    Cores: (user) => user.cores.toFixed(1),
  });
  showRequests(status.queries, formatSeconds);
}

async function fetchStatus() {
  const counts = performance.now() - lastCount.timeMillis > COUNT_INTERVAL_MILLIS;
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MILLIS);
  const status = await (await sendRequest(`status?count=${counts}`, { signal })).json();
  if (counts) lastCount = { timeMillis: performance.now(), statements: status.statements, snapshot: status.snapshot };
  return status;
}

/** Returns whether a refresh would make the browser ask for credentials again. */
export function needsCredentials() {
  return !signInButton.hidden;
}

signInButton.addEventListener("click", refreshDashboard);

export async function refreshDashboard() {
  const view = document.querySelector("#dashboard-view");
  if (refreshing) return;
  refreshing = true;
  try {
    showStatus(await fetchStatus());
    showError("");
    if (view.classList.contains("stale")) refreshSession();
    signInButton.hidden = true;
    view.classList.remove("stale");
  } catch (error) {
    showFigures({ State: createAlert("Unknown") });
    showError(`Cannot read the status: ${error.name === "TimeoutError" ? "this node does not answer." : error.message}`);
    view.classList.add("stale");
    signInButton.hidden = error.status !== 401;
  } finally {
    refreshing = false;
  }
}
