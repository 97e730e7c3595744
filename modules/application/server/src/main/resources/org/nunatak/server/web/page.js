import { refreshDashboard } from "./dashboard.js";
import { showEditor } from "./editor.js";
import { sendRequest, showMessage } from "./elements.js";

const REFRESH_INTERVAL_MILLIS = 2000;

function getViewName() {
  return location.hash === "#dashboard" ? "dashboard" : "query";
}

/** Shows who is signed in, and returns the session, or nothing if the node refuses. */
async function fetchSession() {
  try {
    const session = await (await sendRequest("session")).json();
    showMessage("#user", `${session.anonymous ? "Not signed in" : `Signed in as ${session.user}`} · ${session.role} role`);
    return session;
  } catch (error) {
    showMessage("#user", error.message);
    return undefined;
  }
}

function showView(session) {
  for (const link of document.querySelectorAll("body > header a")) {
    const selected = link.hash === `#${getViewName()}`;
    link.ariaCurrent = selected ? "page" : null;
    document.querySelector(`${link.hash}-view`).hidden = !selected;
  }
  if (getViewName() === "dashboard") {
    refreshDashboard();
  } else {
    showEditor(session);
  }
}

const session = await fetchSession();
addEventListener("hashchange", () => showView(session));
showView(session);
setInterval(() => {
  if (getViewName() === "dashboard" && !document.hidden) refreshDashboard();
}, REFRESH_INTERVAL_MILLIS);
