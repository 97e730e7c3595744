import { needsCredentials, refreshDashboard } from "./dashboard.js";
import { showEditor } from "./editor.js";
import { refreshSession } from "./session.js";
import { fetchSnapshots, refreshSnapshots } from "./snapshots.js";

const REFRESH_INTERVAL_MILLIS = 2000;

function getViewName() {
  return ["#dashboard", "#snapshots"].includes(location.hash) ? location.hash.slice(1) : "query";
}

function showView() {
  for (const link of document.querySelectorAll("body > header a")) {
    const selected = link.hash === `#${getViewName()}`;
    link.ariaCurrent = selected ? "page" : null;
    document.querySelector(`${link.hash}-view`).hidden = !selected;
  }
  if (getViewName() === "dashboard") {
    refreshDashboard();
  } else if (getViewName() === "snapshots") {
    refreshSnapshots();
  } else {
    showEditor();
  }
}

// The field also works without its suggestions.
document.querySelector("#query-snapshot").addEventListener("focus", () => fetchSnapshots().catch(() => {}));
await refreshSession();
addEventListener("hashchange", showView);
showView();
setInterval(() => {
  if (getViewName() === "dashboard" && !document.hidden && !needsCredentials()) refreshDashboard();
}, REFRESH_INTERVAL_MILLIS);
