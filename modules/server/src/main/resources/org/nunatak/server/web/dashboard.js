import { createElement, sendRequest } from "./elements.js";
import { LatencyChart } from "./latency-chart.js";

const charts = {
  query: new LatencyChart(document.querySelector("#query-chart")),
  update: new LatencyChart(document.querySelector("#update-chart")),
};
let refreshing = false;

function formatCount(count) {
  return Math.round(count).toLocaleString("en");
}

function formatSize(byteCount) {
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
  const element = document.querySelector("#dashboard-error");
  element.textContent = message;
  element.hidden = !message;
}

/** Fills a table; `columns` maps each heading to the function that makes its cell. */
function showTable(selector, items, columns) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const rows = items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item))));
  const headings = createRow("th", items.length ? Object.keys(columns) : ["None"]);
  document.querySelector(selector).replaceChildren(headings, ...rows);
}

function showSummary(status) {
  const figures = {
    State: status.leader ? (status.settled ? "Settled" : createAlert("Not settled")) : createAlert("No leader"),
    "Reachable nodes": `${status.nodes.filter((node) => node.reachable).length} of ${status.nodes.length}`,
    Ranges: formatCount(status.ranges.length),
    "Replication factor": status.replicationFactor,
    "Stored, all replicas": formatSize(sumStoredBytes(status.nodes)),
    Snapshot: formatCount(status.snapshot),
  };
  document.querySelector("#summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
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

function createCancelButton(request) {
  if (!request.text) return "";
  const button = createElement("button", { type: "button" }, "Cancel");
  button.addEventListener("click", () =>
    sendRequest(`cancel?id=${request.id}`, { method: "POST" }).then(refreshDashboard, (error) =>
      showError(error.message),
    ),
  );
  return button;
}

function showStatus(status) {
  showSummary(status);
  const nodeSetKey = status.nodes.filter((node) => node.reachable).map((node) => node.id).join();
  for (const [operation, histogram] of Object.entries(status.latencies)) {
    charts[operation].addHistogram(histogram, nodeSetKey);
  }
  showTable("#nodes", status.nodes, {
    Node: (node) => node.address,
    Zone: (node) => node.zone,
    State: (node) => (node.reachable ? node.state : createAlert("unreachable")),
    "Log role": (node) => node.logRole,
    Lag: (node) => node.replicaLag ?? "?",
    Ranges: (node) => formatCount(node.rangeCount),
    Stored: (node) => formatSize(node.storedBytes),
    "Free disk": (node) => formatSize(node.usableDiskBytes),
    "Reads/s": (node) => formatCount(node.readWorkPerSecond),
  });
  showRanges(status.ranges);
  showTable("#loads", status.loads, {
    Load: (load) => load.id,
    Phase: (load) => load.phase,
    Statements: (load) => formatCount(load.statementCount),
    "Statements/s": (load) => formatCount((load.statementCount * 1000) / Math.max(1, load.elapsedMillis)),
    Elapsed: (load) => formatSeconds(load.elapsedMillis),
  });
  showTable("#requests", status.queries, {
    Node: (request) => request.node,
    User: (request) => request.user,
    Elapsed: (request) => formatSeconds(request.elapsedMillis),
    Text: (request) => createElement("code", { title: request.text }, request.text || request.operation),
    "": createCancelButton,
  });
}

export async function refreshDashboard() {
  if (refreshing) return;
  refreshing = true;
  try {
    showStatus(await (await sendRequest("status")).json());
    showError("");
  } catch (error) {
    showError(`Cannot read the status: ${error.message}`);
  } finally {
    refreshing = false;
  }
}
