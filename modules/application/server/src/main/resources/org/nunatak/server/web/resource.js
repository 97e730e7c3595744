// The view of one IRI or blank node. Its address holds the resource and the snapshot.
import { createCommitsAddress, describeHistoryStart } from "./commits.js";
import { createElement, fetchJson, showMessage } from "./elements.js";
import { findConventionalName } from "./prefixes.js";
import { fetchHistory } from "./resource-history.js";
import { fillTable, formatCount } from "./tables.js";
import { convertTerm, createQueryAddress, createResourceAddress, createTermElement, formatIri } from "./terms.js";

const STATEMENT_LIMITS = [100, 1000, 10_000];
const COLUMN_HEADINGS = { subject: "Subject", predicate: "Predicate", object: "Object", graph: "Graph" };
const POSITIONS = Object.keys(COLUMN_HEADINGS);

/** Other schemes, such as javascript: and data:, could run the data as code. */
const WEB_ADDRESS = /^https?:\/\//i;

const termField = document.querySelector("#resource-term");
const snapshotField = document.querySelector("#resource-snapshot");
let controller;

function createCell(term, snapshot) {
  if (!term) return "";
  return createTermElement({ ...term, label: term.label ?? (term.resource && findConventionalName(term.resource)) }, snapshot);
}

function createButton(text, action) {
  const button = createElement("button", { type: "button" }, text);
  button.addEventListener("click", action);
  return button;
}

function createQueryLink({ resource, snapshot }, position) {
  const [subject, predicate, object, graph] = POSITIONS.map((each) => (each === position ? formatIri(resource) : `?${each}`));
  const pattern = `{ ${subject} ${predicate} ${object} }`;
  const query = `SELECT * WHERE {\n  ${position === "graph" ? "" : `${pattern}\n  UNION `}{ GRAPH ${graph} ${pattern} }\n}`;
  return createElement("a", { href: createQueryAddress(query, false, snapshot) }, "Open all as a query");
}

function createStatementTable(statements, snapshot) {
  const columns = POSITIONS.filter((position) => statements.some((statement) => statement[position])).map((position) => [
    COLUMN_HEADINGS[position],
    (statement) => createCell(statement[position] && convertTerm(statement[position]), snapshot),
  ]);
  return fillTable(createElement("table", { class: "terms" }), statements, Object.fromEntries(columns));
}

/** Fills the section `name` with the elements that `fetchContent` returns, or hides it if there are none. */
async function showSection(name, signal, fetchContent) {
  const section = document.querySelector(`#resource-${name}`);
  const content = await fetchContent().catch((error) => [
    createElement("p", { class: "error", role: "alert" }, error.message),
    createButton("Try again", () => showSection(name, signal, fetchContent)),
  ]);
  if (signal.aborted) return;
  if (section.contains(document.activeElement)) section.focus({ preventScroll: true });
  section.lastElementChild.replaceChildren(...content);
  section.hidden = content.length === 0;
}

function showTitle(text) {
  document.querySelector("#resource-title").textContent = text;
  document.title = `${text} · Nunatak`;
}

/** The history entry holds the limit, so that Back returns to the same rows. */
function showStatements(view, position) {
  const { resource, snapshot, signal } = view;
  const limit = history.state?.limits?.[position] ?? STATEMENT_LIMITS[0];
  const nextLimit = STATEMENT_LIMITS.find((each) => each > limit);
  const showMore = () => {
    history.replaceState({ ...history.state, limits: { ...history.state?.limits, [position]: nextLimit } }, "");
    showStatements(view, position);
  };
  return showSection(position, signal, async () => {
    const parameters = { term: resource, position, limit, snapshot, language: navigator.language };
    const { label, statements, truncated } = await fetchJson("resource", parameters, signal).catch((error) => {
      if (error.status === 410 && snapshot && !signal.aborted) showCurrentResource(view);
      throw error;
    });
    if (label) showTitle(label);
    if (statements.length === 0 && ["predicate", "graph"].includes(position)) return [];
    const table = createStatementTable(statements, snapshot);
    if (!truncated) return [table];
    const actions = [nextLimit ? createButton("Show more", showMore) : "", resource.startsWith("_:") ? "" : createQueryLink(view, position)];
    return [createElement("p", { class: "toolbar" }, `${formatCount(limit)} statements of more.`, ...actions), table];
  });
}

function showHistory({ resource, signal }) {
  return showSection("history", signal, async () => {
    const { changes, truncated, archived } = await fetchHistory(resource, signal);
    const table = fillTable(createElement("table", { class: "terms" }), changes, {
      Snapshot: ({ commit }) =>
        createElement("a", { href: createResourceAddress(resource, commit.timestamp), title: "Show the resource after this commit" }, commit.timestamp),
      Time: ({ commit }) => commit.time ?? "",
      User: ({ commit }) => commit.user ?? "",
      Change: ({ isAdded }) => (isAdded ? "Added" : "Removed"),
      Predicate: ({ predicate }) => createCell(predicate),
      Object: ({ object }) => createCell(object),
      Graph: ({ graph }) => createCell(graph),
      Message: ({ commit }) => commit.message ?? "",
    });
    const extent = truncated ? `Only the latest ${formatCount(changes.length)} are shown.` : describeHistoryStart({ archived });
    const link = createElement("a", { href: createCommitsAddress({ subject: resource }) }, "List or undo the commits");
    return [createElement("p", { class: "note" }, `Changes of its outgoing statements until now, the newest first. ${extent} `, link), table];
  });
}

export function stopResourceRequests() {
  controller?.abort();
}

function showCurrentResource({ resource, snapshot }) {
  stopResourceRequests();
  history.replaceState(history.state, "", createResourceAddress(resource, ""));
  showResource(`Snapshot ${snapshot} is no longer kept. These are the current statements.`);
}

/** Shows the resource of the page's address. The promise resolves when all sections are filled. */
export async function showResource(note = "") {
  const address = new URLSearchParams(location.hash.slice(1));
  const resource = (termField.value = address.get("resource"));
  const snapshot = (snapshotField.value = address.get("snapshot") ?? "");
  document.querySelector("#resource-content").hidden = !resource;
  if (!resource) {
    termField.focus();
    return;
  }
  showTitle(resource);
  document.querySelector("#resource-title").focus({ preventScroll: true });
  showMessage("#resource-snapshot-note", snapshot ? `At snapshot ${snapshot}. Clear the Snapshot field for the current data.` : note);
  const webLink = WEB_ADDRESS.test(resource) && createElement("a", { href: resource, target: "_blank", rel: "noreferrer" }, "Open on the web");
  document.querySelector("#resource-web-link").replaceChildren(webLink || "");
  for (const section of document.querySelectorAll("#resource-content section")) {
    section.lastElementChild.replaceChildren("Loading…");
    section.hidden = section.classList.contains("optional");
  }
  const view = { resource, snapshot, signal: (controller = new AbortController()).signal };
  await Promise.all([...POSITIONS.map((position) => showStatements(view, position)), showHistory(view)]);
}

document.querySelector("#resource-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const address = createResourceAddress(termField.value.trim().replace(/^<(.*)>$/, "$1"), snapshotField.value.trim());
  if (address === location.hash) {
    stopResourceRequests();
    showResource();
  } else {
    location.hash = address;
  }
});
