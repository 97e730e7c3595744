import { refreshDashboard } from "./dashboard.js";
import { startEditor } from "./editor.js";

const REFRESH_INTERVAL_MILLIS = 2000;
let editorStarted = false;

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
  } else if (!editorStarted) {
    // The editor measures its container, so it starts only once that is visible.
    editorStarted = true;
    startEditor();
  }
}

addEventListener("hashchange", showView);
showView();
setInterval(() => {
  if (getViewName() === "dashboard" && !document.hidden) refreshDashboard();
}, REFRESH_INTERVAL_MILLIS);
