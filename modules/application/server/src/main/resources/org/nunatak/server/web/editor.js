import { createElement, sendRequest, showMessage } from "./elements.js";
import { EXAMPLES } from "./examples.js";
import { QueryTabs } from "./query-tabs.js";
import { readTable, showTable } from "./result-table.js";

const TABLE_MEDIA_TYPES = "text/tab-separated-values, application/n-triples";
const TABLE_DOWNLOADS = { CSV: "csv", TSV: "tsv", JSON: "json" };
const GRAPH_DOWNLOADS = { Turtle: "turtle", "N-Triples": "ntriples", "JSON-LD": "jsonld" };
const STORE_CONTENT_QUERY = `SELECT ?default ?named {
  BIND(EXISTS { ?s ?p ?o } AS ?default) BIND(EXISTS { GRAPH ?g { ?s ?p ?o } } AS ?named) }`;

/** An update's first keyword, after any comments and prologue. */
const UPDATE_START =
  /^(\s|#.*[\r\n]|<[^>]*>|BASE|PREFIX\s+[^\s:]*:)*(INSERT|DELETE|WITH|LOAD|CLEAR|CREATE|DROP|COPY|MOVE|ADD)/i;

const unionCheckbox = document.querySelector("#union-graph");
let yasqe;
let tabs;
let unionDefault = false;

/** The last outcome of each tab, by tab. Results stay out of the browser's storage. */
const outcomes = new WeakMap();
let planController;

function createParameters(values) {
  return new URLSearchParams({ ...values, "union-graph": unionCheckbox.checked });
}

/** Returns the address of a page that opens `query` in a new tab. It never runs the query. */
function createLink(query, unionGraph) {
  return `#${new URLSearchParams({ query, "union-graph": unionGraph })}`;
}

function createStatementsQuery(iri) {
  const patterns = `{ ${iri} ?predicate ?object } UNION { ?subject ?predicate ${iri} }`;
  return `SELECT ?subject ?predicate ?object ?graph WHERE {
  ${patterns}
  UNION { GRAPH ?graph { ${patterns} } }
} LIMIT 1000`;
}

function createIriLink(iri, text) {
  const query = createStatementsQuery(iri);
  const link = createElement("a", { href: createLink(query, false), title: "Show its statements" }, text);
  link.addEventListener("click", (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    tabs.addTab({ name: text.replace(/.*[/#](?=.)/, ""), text: query, unionGraph: false });
    runRequest();
  });
  return link;
}

/** The node sends a download straight to a file, so it may have any size. */
function createDownloadLinks({ parameters, table }) {
  if (table.isBoolean) return [];
  const links = Object.entries(table.isGraph ? GRAPH_DOWNLOADS : TABLE_DOWNLOADS).map(([name, format]) =>
    createElement("a", { href: `sparql?${parameters}&format=${format}&download=true`, download: "" }, name),
  );
  return ["Run again and download:", ...links];
}

function showOutcome() {
  const outcome = outcomes.get(tabs.getActiveTab()) ?? {};
  document.querySelector("#run").disabled = Boolean(outcome.controller);
  document.querySelector("#stop").disabled = !outcome.controller;
  showMessage("#request-error", outcome.error);
  showMessage("#request-status", outcome.status);
  document.querySelector("#downloads").replaceChildren(...(outcome.table ? createDownloadLinks(outcome) : []));
  showTable(document.querySelector("#results"), outcome.table, createIriLink);
}

async function showStoreHint() {
  const body = new URLSearchParams({ query: STORE_CONTENT_QUERY, "union-graph": false });
  const { results } = await (await sendRequest("sparql", { method: "POST", body })).json();
  const [hasDefault, hasNamed] = ["default", "named"].map((name) => results.bindings[0][name].value === "true");
  let hint = "";
  if (!hasDefault && !hasNamed) {
    hint = "The store is empty. Add data with “nunatak load FILE”, or run an INSERT DATA update here.";
  } else if (!hasDefault && !unionCheckbox.checked) {
    hint = "All statements are in named graphs. Use GRAPH, or select “Union of all graphs”.";
  }
  showMessage("#store-hint", hint);
}

function refreshStoreHint() {
  showStoreHint().catch(() => showMessage("#store-hint", ""));
}

function describeTable(table) {
  if (table.isBoolean) return "Answered";
  const count = `${table.rows.length.toLocaleString("en")} ${table.isGraph ? "statement" : "row"}`;
  if (table.isTruncated) return `Showing the first ${count}s of more, read`;
  return table.rows.length === 1 ? count : `${count}s`;
}

async function sendText(text, isUpdate, signal) {
  const startMillis = performance.now();
  const parameters = createParameters({ [isUpdate ? "update" : "query"]: text });
  const response = await sendRequest("sparql", {
    method: "POST",
    headers: { Accept: TABLE_MEDIA_TYPES },
    body: parameters,
    signal,
  });
  const snapshot = response.headers.get("Nunatak-Snapshot");
  if (isUpdate) return { status: `Update committed at snapshot ${snapshot}.` };
  const table = await readTable(response);
  const seconds = ((performance.now() - startMillis) / 1000).toFixed(3);
  return { parameters, table, status: `${describeTable(table)} in ${seconds} s at snapshot ${snapshot}.` };
}

function describeFailure(error, isUpdate, signal) {
  // Only a status below 500, or 503, says that nothing was applied.
  const isUnknown = isUpdate && !(error.status < 500 || error.status === 503);
  const warning = isUnknown ? " The update may or may not have been committed." : "";
  return signal.aborted ? { status: `Stopped.${warning}` } : { error: `${error.message.trim()}${warning}` };
}

async function runRequest() {
  const tab = tabs.getActiveTab();
  if (outcomes.get(tab)?.controller) return;
  const controller = new AbortController();
  const isUpdate = UPDATE_START.test(yasqe.getValue());
  outcomes.set(tab, { controller, status: "Running…" });
  showOutcome();
  const outcome = await sendText(yasqe.getValue(), isUpdate, controller.signal).catch((error) =>
    describeFailure(error, isUpdate, controller.signal),
  );
  outcomes.set(tab, outcome);
  showOutcome();
  if (!outcome.error) refreshStoreHint();
}

function stopRequest(tab) {
  outcomes.get(tab)?.controller?.abort();
}

async function showPlan(mode) {
  planController?.abort();
  const { signal } = (planController = new AbortController());
  const plan = document.querySelector("#plan");
  const body = createParameters({ query: yasqe.getValue(), explain: mode });
  document.querySelector("#plan-panel").hidden = false;
  plan.className = "";
  plan.textContent = "…";
  try {
    plan.textContent = await (await sendRequest("sparql", { method: "POST", body, signal })).text();
  } catch (error) {
    if (signal.aborted) return;
    plan.className = "error";
    plan.textContent = error.message;
  }
}

function closePlan() {
  planController?.abort();
  document.querySelector("#plan-panel").hidden = true;
}

function showLink() {
  const field = document.querySelector("#link");
  field.value = new URL(createLink(yasqe.getValue(), unionCheckbox.checked), location.href).href;
  field.hidden = false;
  field.select();
}

function showTab(tab) {
  document.querySelector("#link").hidden = true;
  unionCheckbox.checked = tab.unionGraph ?? unionDefault;
  if (yasqe.getValue() !== tab.text) {
    yasqe.setValue(tab.text);
    // Otherwise an undo would bring another tab's text into this one.
    yasqe.clearHistory();
  }
  showOutcome();
}

function startEditor() {
  // The other completers send what the user types to public services.
  Yasgui.Yasqe.defaults.autocompleters = ["variables"];
  yasqe = new Yasgui.Yasqe(document.querySelector("#editor"), {
    editorHeight: "240px",
    persistenceId: null,
    showQueryButton: false,
    createShareableLink: null,
    consumeShareLink: null,
    // The node knows prefixes and syntax that the editor's grammar lacks.
    syntaxErrorCheck: false,
    extraKeys: { "Ctrl-Enter": runRequest, "Cmd-Enter": runRequest },
  });
  const defaultTab = { name: "Query", text: Object.values(EXAMPLES)[0] };
  tabs = new QueryTabs(document.querySelector("#tabs"), defaultTab, showTab, stopRequest);
  showTab(tabs.getActiveTab());
  yasqe.on("change", () => tabs.updateActiveTab({ text: yasqe.getValue() }));

  const examples = document.querySelector("#examples");
  examples.append(...Object.keys(EXAMPLES).map((name) => createElement("option", {}, name)));
  examples.addEventListener("change", () => {
    tabs.addTab({ name: examples.value, text: EXAMPLES[examples.value], unionGraph: unionCheckbox.checked });
    examples.value = "";
  });
  unionCheckbox.addEventListener("change", () => {
    tabs.updateActiveTab({ unionGraph: unionCheckbox.checked });
    refreshStoreHint();
  });
  const actions = {
    "#run": runRequest,
    "#stop": () => stopRequest(tabs.getActiveTab()),
    "#explain": () => showPlan("plan"),
    "#analyze": () => showPlan("analyze"),
    "#close-plan": closePlan,
    "#share": showLink,
  };
  for (const [selector, action] of Object.entries(actions)) {
    document.querySelector(selector).addEventListener("click", action);
  }
}

/** Shows the editor, whose container must be visible, and opens the query of a shared link. */
export function showEditor(session) {
  unionDefault = session?.unionGraph ?? false;
  if (!yasqe) startEditor();
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.get("query")) {
    const unionGraph = link.has("union-graph") ? link.get("union-graph") === "true" : undefined;
    tabs.addTab({ name: "Shared query", text: link.get("query"), unionGraph });
    history.replaceState(null, "", "#query");
  }
  yasqe.refresh();
  refreshStoreHint();
}
