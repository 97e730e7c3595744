// The dashboard's running requests. A row belongs to one request for its whole life, and does not move
// while the user points at the table or has the keyboard focus in it.
import { createElement, onFirstClick, sendRequest, showMessage } from "./elements.js";
import { formatSeconds } from "./tables.js";

const ROW_LIMIT = 100;
const HEADINGS = ["", "State", "Node", "User", "Elapsed", "Text"];

const panel = document.querySelector("#requests-panel");
const table = document.querySelector("#requests");
const contentAbove = document.querySelector("#cluster-panels");
const headings = table.appendChild(createElement("tr", {}));
const rowsById = new Map();

/** The rows that the user may be aiming at. Later ones are appended below them. */
let pinnedIds = new Set();

function pinLayout() {
  pinnedIds = new Set(rowsById.keys());
  contentAbove.style.height ||= `${contentAbove.getBoundingClientRect().height}px`;
  panel.style.minHeight = `${panel.getBoundingClientRect().height}px`;
}

function unpinLayout() {
  pinnedIds = new Set();
  contentAbove.style.height = "";
  panel.style.minHeight = "";
}

async function cancelRequest(request, row, event) {
  // A finger does not hover, so the rows may have moved just before it touched.
  if (event.pointerType === "touch" && !confirm(`Cancel this request of ${request.user}?\n\n${request.text}`)) return;
  row.button.disabled = true;
  row.state.replaceChildren("Cancelling…");
  try {
    await sendRequest(`cancel?id=${request.id}`, { method: "POST" });
    row.state.replaceChildren("Cancelled");
  } catch (error) {
    row.state.replaceChildren(createElement("span", { class: "alert", role: "alert" }, `Not cancelled: ${error.message}`));
    row.button.disabled = row.hasEnded;
  }
}

function createText({ text, operation }) {
  const code = createElement("code", {}, text || operation);
  return text ? createElement("details", {}, createElement("summary", {}, code), createElement("pre", {}, text)) : code;
}

function addRow(request) {
  const row = {
    button: createElement("button", { type: "button" }, "Cancel"),
    runningLabel: new Text("Running"),
    elapsed: createElement("td", {}),
    hasEnded: false,
  };
  row.state = createElement("td", {}, row.runningLabel);
  onFirstClick(row.button, (event) => cancelRequest(request, row, event));
  row.element = createElement(
    "tr",
    {},
    // The node omits the text of a request that this user may not cancel.
    createElement("td", {}, request.text ? row.button : ""),
    row.state,
    createElement("td", {}, request.node),
    createElement("td", {}, request.user),
    row.elapsed,
    createElement("td", {}, createText(request)),
  );
  table.append(row.element);
  rowsById.set(request.id, row);
  return row;
}

/** A request reappears if its node has missed one refresh. */
function setEnded(row, hasEnded) {
  if (row.hasEnded === hasEnded) return;
  row.hasEnded = row.button.disabled = hasEnded;
  row.runningLabel.data = hasEnded ? "Ended" : "Running";
}

/** Shows the first of `requests`, which are the longest-running ones. */
export function showRequests(requests) {
  if (!panel.matches(":hover, :has(:focus-visible)")) unpinLayout();
  for (const request of requests.filter(({ id }, index) => index < ROW_LIMIT || rowsById.has(id))) {
    const { elapsed } = rowsById.get(request.id) ?? addRow(request);
    elapsed.textContent = formatSeconds(request.elapsedMillis);
    // A text of varying length in the cell would move the rows.
    elapsed.title = request.progress ?? "";
  }
  showMessage("#request-limit", requests.length > ROW_LIMIT ? "only the longest-running ones" : "");
  const runningIds = new Set(requests.map((request) => request.id));
  for (const [id, row] of rowsById) {
    setEnded(row, !runningIds.has(id));
    if (row.hasEnded && !pinnedIds.has(id)) {
      row.element.remove();
      rowsById.delete(id);
    }
  }
  headings.replaceChildren(...(rowsById.size ? HEADINGS : ["None"]).map((name) => createElement("th", {}, name)));
}

for (const type of ["pointerover", "pointermove", "focusin"]) panel.addEventListener(type, pinLayout);
