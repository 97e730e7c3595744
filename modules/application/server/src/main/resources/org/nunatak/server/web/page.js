import { showCommits } from "./commits.js";
import { refreshDashboard } from "./dashboard.js";
import { showEditor } from "./editor.js";
import { removeOldUpdates } from "./pending-updates.js";
import { showResource, stopResourceRequests } from "./resource.js";
import { needsCredentials, onSignIn, refreshSession } from "./session.js";
import { fetchSnapshots, refreshSnapshots } from "./snapshots.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const VIEWS = { query: showEditor, resource: showResource, commits: showCommits, dashboard: refreshDashboard, snapshots: refreshSnapshots };

function getViewName() {
  const address = new URLSearchParams(location.hash.slice(1));
  return Object.keys(VIEWS).find((name) => address.has(name)) ?? "query";
}

function listLinks(href) {
  return [...document.querySelectorAll("main:not([hidden]) a")].filter((link) => link.href === href);
}

/** Stores where the user leaves the current history entry. */
function savePosition({ target }) {
  const link = target.closest("a[href^='#']");
  if (link) history.replaceState({ ...history.state, scrollY, href: link.href, linkIndex: listLinks(link.href).indexOf(link) }, "");
}

async function showView() {
  const { hash } = location;
  const position = history.state;
  for (const link of document.querySelectorAll("body > header a")) {
    const selected = link.hash === `#${getViewName()}`;
    link.ariaCurrent = selected ? "page" : null;
    document.querySelector(`${link.hash}-view`).hidden = !selected || needsCredentials();
  }
  document.title = "Nunatak";
  stopResourceRequests();
  scrollTo(0, 0);
  document.querySelector("#signed-out-view").hidden = !needsCredentials();
  if (needsCredentials()) return;
  await VIEWS[getViewName()]();
  if (position?.href && hash === location.hash) {
    listLinks(position.href)[position.linkIndex]?.focus({ preventScroll: true });
    scrollTo(0, position.scrollY);
  }
}

// The fields also work without their suggestions.
for (const field of document.querySelectorAll("[list=snapshot-names]")) field.addEventListener("focus", () => fetchSnapshots().catch(() => {}));
// The browser would scroll before a view has its content.
history.scrollRestoration = "manual";
addEventListener("click", savePosition);
onSignIn(showView);
await refreshSession();
removeOldUpdates();
addEventListener("hashchange", showView);
showView();
setInterval(() => {
  if (getViewName() === "dashboard" && !document.hidden && !needsCredentials()) refreshDashboard();
}, REFRESH_INTERVAL_MILLIS);
