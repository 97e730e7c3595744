// The view that creates, lists and drops named snapshots.
import { createElement, onFirstClick, sendRequest, showMessage } from "./elements.js";
import { hasRole } from "./session.js";
import { fillTable, formatSize } from "./tables.js";
import { createQueryAddress } from "./terms.js";

const SAMPLE_QUERY = "SELECT * WHERE { ?s ?p ?o } LIMIT 100";

/** Returns the named snapshots, oldest first, and suggests them in the fields that take one. */
export async function fetchSnapshots() {
  const { snapshots } = await (await sendRequest("snapshots")).json();
  document.querySelector("#snapshot-names").replaceChildren(...snapshots.map(({ name }) => createElement("option", { value: name })));
  return snapshots;
}

/** Returns whether the change succeeded. */
async function sendChange(method, name) {
  try {
    await sendRequest(`snapshots?${new URLSearchParams({ name })}`, { method });
  } catch (error) {
    showMessage("#snapshots-error", error.message);
    return false;
  }
  await refreshSnapshots();
  return true;
}

function createDropButton(name) {
  const button = createElement("button", { type: "button", "aria-label": `Drop ${name}` }, "Drop");
  onFirstClick(button, () => {
    if (confirm(`Drop the snapshot “${name}”? This cannot be undone.`)) sendChange("DELETE", name);
  });
  return button;
}

function createQueryLink(name) {
  const href = createQueryAddress(SAMPLE_QUERY, true, name);
  return createElement("a", { href, title: "Query this snapshot" }, name);
}

function createDiffLink(from, to) {
  const href = `diff?${new URLSearchParams(to ? { from, to } : { from })}`;
  return createElement("a", { href, download: `${from}-${to ?? "now"}.rdfp` }, `until ${to ?? "now"}`);
}

export async function refreshSnapshots() {
  try {
    const snapshots = await fetchSnapshots();
    fillTable(document.querySelector("#snapshot-table"), snapshots, {
      Name: ({ name }) => createQueryLink(name),
      Snapshot: ({ snapshot }) => snapshot,
      Created: ({ created }) => created,
      Size: ({ retainedBytes }) => (retainedBytes === null ? "?" : formatSize(retainedBytes)),
      "Net change": (item) => createDiffLink(item.name, snapshots[snapshots.indexOf(item) + 1]?.name),
      "": ({ name }) => (hasRole("admin") ? createDropButton(name) : ""),
    });
    showMessage("#snapshots-error");
  } catch (error) {
    showMessage("#snapshots-error", error.message);
  }
}

document.querySelector("#snapshot-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const field = document.querySelector("#new-snapshot-name");
  if (await sendChange("POST", field.value.trim())) field.value = "";
});
