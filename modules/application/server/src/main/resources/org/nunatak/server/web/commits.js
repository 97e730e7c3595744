// The view that lists commits and undoes them. Its address holds the filters.
import { createElement, createMessageHeader, fetchJson, onFirstClick, sendRequest, showMessage } from "./elements.js";
import { showHeldLoads } from "./held-loads.js";
import { getSession } from "./session.js";
import { fillTable, formatCount } from "./tables.js";

const PAGE_SIZE = 100;

const form = document.querySelector("#commit-filters");
const fields = [...form.querySelectorAll("input")];
let controller;

/** Returns the address of the view with `filters`, which are parameters of `/commits`. */
export function createCommitsAddress(filters) {
  return `#${new URLSearchParams([["commits", ""], ...Object.entries(filters).filter(([, value]) => value)])}`;
}

/** Returns a sentence about the start of a response of `/commits` without `after`. */
export function describeHistoryStart({ archived }) {
  return archived ? "The history reaches back to the start of the archive." : `The history reaches back ${formatRetention(getSession().retentionMillis)}; an archive keeps it for longer.`;
}

function formatRetention(millis) {
  const [unit, unitMillis] = Object.entries({ day: 86_400_000, hour: 3_600_000, minute: 60_000 }).find(([, each]) => millis % each === 0) ?? ["second", 1000];
  return (millis / unitMillis).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
}

async function undoCommit({ timestamp }) {
  const message = prompt(`Undo all changes of commit ${timestamp} as a new commit, with this message?`, `Undo commit ${timestamp}`);
  if (message === null) return;
  showMessage("#commits-error");
  showMessage("#commit-status", `Undoing commit ${timestamp}…`);
  try {
    const report = await (await sendRequest(`undo?commit=${timestamp}`, { method: "POST", headers: createMessageHeader(message) })).json();
    showMessage("#commit-status", `Commit ${report.timestamp} has undone commit ${timestamp}.`);
    await showCommits();
  } catch (error) {
    showMessage("#commit-status");
    showMessage("#commits-error", error.status < 500 ? error.message : `${error.message} The undo may have been committed. Repeat it: a commit is undone at most once.`);
  }
}

function createUndoButton(commit) {
  const button = createElement("button", { type: "button", "aria-label": `Undo commit ${commit.timestamp}` }, "Undo");
  onFirstClick(button, () => undoCommit(commit));
  return button;
}

function createPatchLink({ timestamp }) {
  const href = `changes?${new URLSearchParams({ after: timestamp - 1, snapshot: timestamp })}`;
  return createElement("a", { href, download: `${timestamp}.rdfp`, title: "Download all its changes" }, timestamp);
}

export async function showCommits() {
  const address = new URLSearchParams(location.hash.slice(1));
  const filters = Object.fromEntries(fields.map((field) => [field.name, (field.value = address.get(field.name) ?? "")]));
  controller?.abort();
  const { signal } = (controller = new AbortController());
  const table = document.querySelector("#commit-table");
  const note = document.querySelector("#commits-note");
  note.replaceChildren("Loading…");
  showHeldLoads(showCommits).catch((error) => showMessage("#held-error", error.message));
  try {
    const list = await fetchJson("commits", { ...filters, limit: PAGE_SIZE }, signal);
    fillTable(table, list.commits, {
      Commit: createPatchLink,
      Time: ({ time }) => time ?? "",
      User: ({ user }) => user ?? "",
      Added: ({ addedCount }) => formatCount(addedCount),
      Retracted: ({ retractedCount }) => formatCount(retractedCount),
      Message: ({ message }) => message ?? "",
      "": (commit) => (getSession().write?.length ? createUndoButton(commit) : ""),
    });
    const href = list.commits.length === PAGE_SIZE && createCommitsAddress({ ...filters, snapshot: list.commits.at(-1).timestamp - 1 });
    note.replaceChildren(href ? createElement("a", { href }, "Earlier commits") : filters.after ? "" : describeHistoryStart(list));
    showMessage("#commits-error");
  } catch (error) {
    if (signal.aborted) return;
    table.replaceChildren();
    note.replaceChildren();
    showMessage("#commits-error", error.message);
  }
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  showMessage("#commit-status");
  const address = createCommitsAddress(Object.fromEntries(fields.map(({ name, value }) => [name, value.trim().replace(/^<(.*)>$/, "$1")])));
  if (address === location.hash) showCommits();
  else location.hash = address;
});
