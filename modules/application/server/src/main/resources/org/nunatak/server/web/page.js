import { needsCredentials, refreshDashboard } from "./dashboard.js";
import { showEditor } from "./editor.js";
import { refreshSession } from "./session.js";

const REFRESH_INTERVAL_MILLIS = 2000;

function getViewName() {
  return location.hash === "#dashboard" ? "dashboard" : "query";
}

function showView() {
  for (const link of document.querySelectorAll("body > header a")) {
    const selected = link.hash === `#${getViewName()}`;
    link.ariaCurrent = selected ? "page" : null;
    document.querySelector(`${link.hash}-view`).hidden = !selected;
  }
  if (getViewName() === "dashboard") {
    refreshDashboard();
  } else {
    showEditor();
  }
}

await refreshSession();
addEventListener("hashchange", showView);
showView();
setInterval(() => {
  if (getViewName() === "dashboard" && !document.hidden && !needsCredentials()) refreshDashboard();
}, REFRESH_INTERVAL_MILLIS);
