// The dashboard's loads and uploads.
import { createElement, onFirstClick, sendRequest, showMessage } from "./elements.js";
import { createAlert, fillTable, formatCount, formatSeconds, UNKNOWN } from "./tables.js";

let previousLoads = [];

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

/** The question names the load, because rows can move under the pointer. */
function createCancelButton(load) {
  const button = createElement("button", { type: "button", "aria-label": `Cancel ${getLoadName(load)}` }, "Cancel");
  onFirstClick(button, () => {
    if (!confirm(`Cancel the load ${getLoadName(load)} of ${load.user}?`)) return;
    showMessage("#load-error");
    sendRequest(`cancel?id=${load.cancelId}`, { method: "POST" }).catch((error) => showMessage("#load-error", `Not cancelled: ${error.message}`));
  });
  return button;
}

export function showLoads(loads) {
  const ifCounted = (load, text) => (load.phase === "uploading" ? UNKNOWN : text);
  fillTable(document.querySelector("#loads"), loads, {
    Load: getLoadName,
    User: (load) => load.user,
    Phase: (load) => (load.phase === "disconnected" ? createAlert(load.phase) : load.phase),
    Statements: (load) => ifCounted(load, formatCount(load.statementCount)),
    "Statements/s": (load) => ifCounted(load, formatLoadRate(load)),
    Elapsed: (load) => formatSeconds(load.elapsedMillis),
    "": (load) => (load.cancelId ? createCancelButton(load) : ""),
  });
  previousLoads = loads;
}
