// The loads that wait for their publication.
import { createElement, fetchJson, onFirstClick, sendRequest, showMessage } from "./elements.js";
import { getSession } from "./session.js";
import { fillTable, formatCount } from "./tables.js";
import { createQueryAddress } from "./terms.js";

const PREVIEW_PREFIX = "held:";
const SAMPLE_QUERY = "SELECT * WHERE { ?s ?p ?o } LIMIT 100";

/** Returns the ID if the value of a Snapshot field, such as `held:12`, names a held load. */
export function findHeldLoad(snapshot) {
  return snapshot?.startsWith(PREVIEW_PREFIX) ? snapshot.slice(PREVIEW_PREFIX.length) : undefined;
}

async function describeChanges(id) {
  const { added, retracted, graphCount } = await fetchJson("held/changes", { load: id });
  return `Load ${id} adds ${formatCount(added)} and retracts ${formatCount(retracted)} statements in ${formatCount(graphCount)} graph(s).`;
}

/** Each action returns its outcome, or nothing if the user declines. */
async function publishLoad(id) {
  if (!confirm(`${await describeChanges(id)} Publish it?`)) return undefined;
  const response = await sendRequest(`held/publish?load=${id}`, { method: "POST" }).catch((error) => {
    if (error.status !== 409 || !confirm(`${error.message}\n\nOverwrite the edits of its graphs, and publish it?`)) throw error;
    return sendRequest(`held/publish?load=${id}&rebase`, { method: "POST" });
  });
  return `Load ${id} is published as commit ${response.headers.get("Nunatak-Snapshot")}.`;
}

async function abortLoad(id) {
  if (!confirm(`Abort load ${id}? This cannot be undone.`)) return undefined;
  await sendRequest(`held?load=${id}`, { method: "DELETE" });
  return `Load ${id} is aborted.`;
}

function createButton(text, id, action, onChange) {
  const button = createElement("button", { type: "button", "aria-label": `${text} load ${id}` }, text);
  onFirstClick(button, async () => {
    showMessage("#held-error");
    try {
      showMessage("#commit-status", await action(id));
    } catch (error) {
      showMessage("#held-error", error.status < 500 ? error.message : `${error.message} It may have taken effect; repeating it is safe.`);
    }
    onChange();
  });
  return button;
}

/** Shows the panel if the user may see a held load. `onChange` follows each action. */
export async function showHeldLoads(onChange) {
  const { write, user } = getSession();
  const { loads } = write?.length ? await fetchJson("held") : { loads: [] };
  const ifOwn = (load, content) => (load.user === user ? content : "");
  document.querySelector("#held-panel").hidden = loads.length === 0;
  fillTable(document.querySelector("#held-table"), loads, {
    Load: ({ id }) => id,
    User: (load) => load.user,
    Expires: ({ expires }) => expires,
    Message: ({ message }) => message,
    Preview: (load) => ifOwn(load, createElement("a", { href: createQueryAddress(SAMPLE_QUERY, true, PREVIEW_PREFIX + load.id) }, "Query")),
    "": (load) =>
      createElement(
        "span",
        { class: "toolbar" },
        ifOwn(load, createButton("Count", load.id, describeChanges, onChange)),
        ifOwn(load, load.dryRun ? "" : createButton("Publish", load.id, publishLoad, onChange)),
        createButton("Abort", load.id, abortLoad, onChange),
      ),
  });
}
