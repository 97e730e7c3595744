// The dashboard's nodes. Those that need attention come first.
import { createAlert, fillTable, formatCount, formatRate, formatSize, UNKNOWN } from "./tables.js";

const filterField = document.querySelector("#node-filter");
let nodes = [];
let currentSample;
let previousSample;

/** Returns the rate since the previous refresh. A restart makes the difference negative. */
function formatRequestRate(node, operation) {
  const count = currentSample.counts[node.id]?.[operation] - previousSample?.counts[node.id]?.[operation];
  return count >= 0 ? formatRate((count * 1000) / (currentSample.timeMillis - previousSample.timeMillis)) : UNKNOWN;
}

function getState(node) {
  return node.reachable ? node.state : "unreachable";
}

function showMatchingNodes() {
  const text = filterField.value.trim().toLowerCase();
  const matches = nodes.filter((node) => [node.address, node.zone, getState(node), node.logRole].join(" ").toLowerCase().includes(text));
  // A node has a lag exactly if the leader has its reports.
  const ifReported = (node, value) => (node.replicaLag === null ? UNKNOWN : value);
  fillTable(document.querySelector("#nodes"), matches, {
    Node: (node) => node.address,
    Zone: (node) => node.zone,
    State: (node) => (node.reachable ? node.state : createAlert(getState(node))),
    "Log role": (node) => node.logRole,
    Lag: (node) => ifReported(node, node.replicaLag),
    Ranges: (node) => formatCount(node.rangeCount),
    Stored: (node) => ifReported(node, formatSize(node.storedBytes)),
    "Free disk": (node) => ifReported(node, formatSize(node.usableDiskBytes)),
    "Queries/s": (node) => formatRequestRate(node, "query"),
    "Updates/s": (node) => formatRequestRate(node, "update"),
    // Reads of copies, and of a node that stores everything, are not sampled.
    "Range seeks/s": (node) => ifReported(node, node.readWorkPerSecond ? formatRate(node.readWorkPerSecond) : "–"),
  });
}

export function showNodes(status) {
  const getRank = (node) => node.reachable + (getState(node) === "active");
  nodes = status.nodes.toSorted((first, second) => getRank(first) - getRank(second));
  previousSample = currentSample;
  currentSample = { timeMillis: status.sampleEpochMillis, counts: status.requestCounts };
  showMatchingNodes();
}

filterField.addEventListener("input", showMatchingNodes);
