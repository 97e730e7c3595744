import { completeTerm } from "./completion.js";
import { createElement, onFirstClick, sendRequest, showMessage } from "./elements.js";
import { EXAMPLES } from "./examples.js";
import { FORMATTING_OPTIONS } from "./formatting.js";
import { findHeldLoad } from "./held-loads.js";
import { QueryTabs } from "./query-tabs.js";
import { readTable, showTable, sortTable } from "./result-table.js";
import { getSession, hasRole, refreshSession } from "./session.js";
import { createQueryAddress } from "./terms.js";
import { describeFailure, findStoredOutcome, sendUpdate, UNKNOWN_OUTCOME } from "./update-runs.js";

const TABLE_MEDIA_TYPES = "text/tab-separated-values, application/n-triples";
const TABLE_DOWNLOADS = { CSV: "csv", TSV: "tsv", JSON: "json" };
const GRAPH_DOWNLOADS = { Turtle: "turtle", "N-Triples": "ntriples", "JSON-LD": "jsonld" };

/** Proxies refuse request lines of about 8 KB. */
const DOWNLOAD_URL_LENGTH_LIMIT = 4000;
const STORE_CONTENT_QUERY = `SELECT ?default ?named {
  BIND(EXISTS { ?s ?p ?o } AS ?default) BIND(EXISTS { GRAPH ?g { ?s ?p ?o } } AS ?named) }`;

const PARTIAL_SORT_WARNING = "Only the rows shown are sorted. Use ORDER BY to sort the whole result.";
const INFERENCE_NOTE = " A link shows only the stored statements of its resource.";

/** Two key presses within this time count as one, as the clicks of a double click do. */
const DOUBLE_PRESS_MILLIS = 500;

/** An update's first keyword, after any comments and prologue. */
const UPDATE_START =
  /^(\s|#[^\r\n]*[\r\n]|<[^>]*>|BASE|PREFIX(\s|#[^\r\n]*[\r\n])+[^\s:#]*:)*(INSERT|DELETE|WITH|LOAD|CLEAR|CREATE|DROP|COPY|MOVE|ADD)/i;

const unionCheckbox = document.querySelector("#union-graph");
const inferenceCheckbox = document.querySelector("#inference");
const snapshotField = document.querySelector("#query-snapshot");
let yasqe;
let tabs;
let shownTab;

/** The last outcome of each tab, by tab. Results stay out of the browser's storage. */
const outcomes = new WeakMap();
const undoHistories = new WeakMap();

/** Exists while a plan is being requested. */
let planController;
let lastKeyPressMillis = -Infinity;

function createParameters(values) {
  const { snapshot } = tabs.getActiveTab();
  const inference = inferenceCheckbox.checked && { inference: true };
  const held = findHeldLoad(snapshot);
  return new URLSearchParams({ ...values, "union-graph": unionCheckbox.checked, ...inference, ...(held ? { held } : snapshot && { snapshot }) });
}

/** Saves the result of a query that is too long for a URL. */
async function downloadByPost(parameters) {
  const response = await sendRequest("sparql", { method: "POST", body: parameters });
  const href = URL.createObjectURL(await response.blob());
  const download = response.headers.get("Content-Disposition").replace(/.*filename=/, "");
  createElement("a", { href, download }).click();
  URL.revokeObjectURL(href);
}

/** The node sends a download straight to a file, so it may have any size. */
function createDownloadLink(name, parameters) {
  const href = `sparql?${parameters}`;
  if (href.length <= DOWNLOAD_URL_LENGTH_LIMIT) return createElement("a", { href, download: "" }, name);
  const link = createElement("a", { href: "#query" }, name);
  link.addEventListener("click", (event) => {
    event.preventDefault();
    downloadByPost(parameters).catch((error) => showMessage("#request-error", `The download failed: ${error.message}`));
  });
  return link;
}

function createDownloadLinks({ parameters, table }) {
  if (table.isBoolean) return [];
  const links = Object.entries(table.isGraph ? GRAPH_DOWNLOADS : TABLE_DOWNLOADS).map(([name, format]) =>
    createDownloadLink(name, new URLSearchParams(`${parameters}&format=${format}&download=true`)),
  );
  return ["Run again and download:", ...links];
}

function showButtons() {
  const isRunning = Boolean(outcomes.get(tabs.getActiveTab())?.controller);
  document.querySelector("#run").disabled = isRunning;
  document.querySelector("#stop").disabled = !isRunning && !planController;
}

/** Returns the text and settings of the active tab, for comparison with those of its outcome. */
function describeRequest() {
  return String(createParameters({ text: yasqe.getValue() }));
}

/** Gives a tab that has run nothing since the page was loaded the stored outcome of its update. */
function restoreOutcome(tab) {
  const outcome = !outcomes.has(tab) && UPDATE_START.test(tab.text) && findStoredOutcome(tab.text);
  if (outcome) outcomes.set(tab, { ...outcome, request: describeRequest() });
}

function showOutdatedNote() {
  const request = outcomes.get(tabs.getActiveTab())?.request;
  document.querySelector("#outdated-note").hidden = !request || request === describeRequest();
}

function changeActiveTab(changes) {
  hideLink();
  tabs.updateActiveTab(changes);
  showOutdatedNote();
}

function showOutcome() {
  const outcome = outcomes.get(tabs.getActiveTab()) ?? {};
  showOutdatedNote();
  showButtons();
  showMessage("#request-error", outcome.error);
  showMessage("#request-status", outcome.status);
  showMessage("#sort-warning", outcome.table?.isTruncated && outcome.table.sortOrder ? PARTIAL_SORT_WARNING : "");
  document.querySelector("#downloads").replaceChildren(...(outcome.parameters ? createDownloadLinks(outcome) : []));
  showTable(document.querySelector("#results"), outcome.table, outcome.snapshot, sortResult);
}

async function sortResult(table, column) {
  try {
    await sortTable(table, column);
    showOutcome();
    document.querySelectorAll("#results th button")[column]?.focus();
  } catch (error) {
    showMessage("#request-error", `Cannot sort the rows: ${error.message}`);
  }
}

async function showStoreHint() {
  const body = new URLSearchParams({ query: STORE_CONTENT_QUERY, "union-graph": false });
  const { results } = await (await sendRequest("sparql", { method: "POST", body })).json();
  const [hasDefault, hasNamed] = ["default", "named"].map((name) => results.bindings[0][name].value === "true");
  let hint = "";
  if (!hasDefault && !hasNamed && !hasRole("read")) {
    hint = "The graphs that you may read are empty.";
  } else if (!hasDefault && !hasNamed) {
    const endpoint = location.origin + location.pathname.replace(/\/$/, "");
    hint = `The store is empty. Add data with “nunatak load --endpoint ${endpoint} FILE”, or run an INSERT DATA update here.`;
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

async function sendQuery(text, signal) {
  const startMillis = performance.now();
  const parameters = createParameters({ query: text });
  try {
    const headers = { Accept: TABLE_MEDIA_TYPES };
    const response = await sendRequest("sparql", { method: "POST", headers, body: parameters, signal });
    const snapshot = response.headers.get("Nunatak-Snapshot");
    const table = await readTable(response);
    const seconds = ((performance.now() - startMillis) / 1000).toFixed(3);
    const source = parameters.has("held") ? `in a preview of load ${parameters.get("held")}; links show the published data` : `at snapshot ${snapshot}`;
    const status = `${describeTable(table)} in ${seconds} s ${source}.${parameters.has("inference") && !table.isBoolean ? INFERENCE_NOTE : ""}`;
    return { parameters, table, snapshot: parameters.get("snapshot") ?? snapshot, status };
  } catch (error) {
    return describeFailure(error, signal);
  }
}

async function runUpdate(text, signal, unknownUpdate) {
  if (tabs.getActiveTab().snapshot) {
    return { error: "An update changes the current data. Clear the Snapshot field to run it.", unknownUpdate };
  }
  return sendUpdate(createParameters({ update: text }), signal, unknownUpdate);
}

function runOnKeyPress() {
  const isDoublePress = performance.now() - lastKeyPressMillis < DOUBLE_PRESS_MILLIS;
  lastKeyPressMillis = performance.now();
  if (!isDoublePress || !UPDATE_START.test(yasqe.getValue())) runRequest();
}

async function runRequest() {
  const tab = tabs.getActiveTab();
  const previous = outcomes.get(tab);
  if (previous?.controller) return;
  closePlan();
  showMessage("#closed-tab-warning");
  const controller = new AbortController();
  const text = yasqe.getValue();
  const isUpdate = UPDATE_START.test(text);
  const request = describeRequest();
  outcomes.set(tab, { controller, isUpdate, request, status: "Running…" });
  showOutcome();
  const { signal } = controller;
  const outcome = await (isUpdate ? runUpdate(text, signal, previous?.unknownUpdate) : sendQuery(text, signal));
  outcomes.set(tab, { ...outcome, request });
  showOutcome();
  if (!outcome.error) refreshStoreHint();
  // The browser may have asked for other credentials. After a dismissed prompt it would ask again.
  if (!outcome.error || (outcome.httpStatus && outcome.httpStatus !== 401)) refreshSession();
}

function stopRequests() {
  outcomes.get(tabs.getActiveTab())?.controller?.abort();
  if (planController) closePlan();
}

function closeTab(tab) {
  const outcome = outcomes.get(tab);
  outcome?.controller?.abort();
  if (outcome?.isUpdate) showMessage("#closed-tab-warning", `“${tab.name}” was closed while it ran. ${UNKNOWN_OUTCOME}`);
}

async function showPlan(mode) {
  planController?.abort();
  const { signal } = (planController = new AbortController());
  const plan = document.querySelector("#plan");
  const body = createParameters({ query: yasqe.getValue(), explain: mode });
  document.querySelector("#plan-panel").hidden = false;
  plan.className = "";
  plan.textContent = "…";
  showButtons();
  try {
    if (UPDATE_START.test(yasqe.getValue())) throw new Error("An update has no plan. Nothing was run.");
    plan.textContent = await (await sendRequest("sparql", { method: "POST", body, signal })).text();
  } catch (error) {
    if (signal.aborted) return;
    plan.className = "error";
    plan.textContent = error.message;
  }
  planController = undefined;
  showButtons();
}

function closePlan() {
  planController?.abort();
  planController = undefined;
  document.querySelector("#plan-panel").hidden = true;
  showButtons();
}

/** A key that is held down would run the text again as soon as it has ended. */
function ignoreRepeatedRun(event) {
  if (event.repeat && event.key === "Enter" && (event.ctrlKey || event.metaKey || event.target.id === "run")) {
    event.preventDefault();
    event.stopPropagation();
  }
}

function hideLink() {
  document.querySelector("#link").hidden = true;
}

function showLink() {
  const field = document.querySelector("#link");
  const address = createQueryAddress(yasqe.getValue(), unionCheckbox.checked, tabs.getActiveTab().snapshot, inferenceCheckbox.checked);
  field.value = new URL(address, location.href).href;
  field.hidden = false;
  field.select();
}

function showTab(tab) {
  hideLink();
  closePlan();
  unionCheckbox.checked = tab.unionGraph ?? getSession().unionGraph;
  inferenceCheckbox.checked = Boolean(tab.inference);
  snapshotField.value = tab.snapshot ?? "";
  if (tab !== shownTab) {
    if (shownTab) undoHistories.set(shownTab, yasqe.getHistory());
    shownTab = tab;
    yasqe.setValue(tab.text);
    // Otherwise an undo would bring another tab's text into this one.
    yasqe.clearHistory();
    if (undoHistories.has(tab)) yasqe.setHistory(undoHistories.get(tab));
  }
  document.querySelector("#reopen").hidden = !tabs.hasClosedTab();
  restoreOutcome(tab);
  showOutcome();
}

function startEditor() {
  // The other completers send what the user types to public services.
  Yasgui.Yasqe.defaults.autocompleters = ["variables"];
  // A list that opens by itself would take the Enter key, and replace the variable just typed.
  Yasgui.Yasqe.Autocompleters.variables.autoShow = false;
  yasqe = new Yasgui.Yasqe(document.querySelector("#editor"), {
    editorHeight: "240px",
    persistenceId: null,
    showQueryButton: false,
    createShareableLink: null,
    consumeShareLink: null,
    // The node knows prefixes and syntax that the editor's grammar lacks.
    syntaxErrorCheck: false,
    ...FORMATTING_OPTIONS,
    screenReaderLabel: "Query or update",
    extraKeys: {
      ...FORMATTING_OPTIONS.extraKeys,
      "Ctrl-Enter": runOnKeyPress,
      "Cmd-Enter": runOnKeyPress,
      "Ctrl-Space": () => completeTerm(yasqe, createParameters({}).get("snapshot")),
      Esc: () => document.querySelector("#run:enabled, #stop").focus(),
    },
  });
  const defaultTab = { name: "Query", text: Object.values(EXAMPLES)[0] };
  tabs = new QueryTabs(document.querySelector("#tabs"), defaultTab, showTab, closeTab);
  showTab(tabs.getActiveTab());
  yasqe.on("change", () => {
    showMessage("#completion-status");
    changeActiveTab({ text: yasqe.getValue() });
  });
  addEventListener("popstate", ({ state }) => tabs.selectTabByKey(state?.tabKey));
  addEventListener("keydown", ignoreRepeatedRun, { capture: true });

  const examples = document.querySelector("#examples");
  examples.append(...Object.keys(EXAMPLES).map((name) => createElement("option", {}, name)));
  examples.addEventListener("change", () => {
    tabs.addTab({ name: examples.value, text: EXAMPLES[examples.value], unionGraph: unionCheckbox.checked });
    examples.value = "";
  });
  unionCheckbox.addEventListener("change", () => {
    changeActiveTab({ unionGraph: unionCheckbox.checked });
    refreshStoreHint();
  });
  inferenceCheckbox.addEventListener("change", () => changeActiveTab({ inference: inferenceCheckbox.checked }));
  snapshotField.addEventListener("input", () => changeActiveTab({ snapshot: snapshotField.value.trim() }));
  const actions = {
    "#run": ({ detail }) => (detail === 0 ? runOnKeyPress() : runRequest()),
    "#stop": stopRequests,
    "#explain": () => showPlan("plan"),
    "#analyze": () => showPlan("analyze"),
    "#close-plan": closePlan,
    "#share": showLink,
    "#reopen": () => tabs.reopenTab(),
  };
  for (const [selector, action] of Object.entries(actions)) {
    onFirstClick(document.querySelector(selector), action);
  }
}

/** Shows the editor, whose container must be visible, and opens the query of a shared link. */
export function showEditor() {
  if (!yasqe) startEditor();
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.get("query")) {
    const unionGraph = link.has("union-graph") ? link.get("union-graph") === "true" : undefined;
    const inference = link.get("inference") === "true";
    tabs.addTab({ name: "Shared query", text: link.get("query"), unionGraph, inference, snapshot: link.get("snapshot") });
    history.replaceState(null, "", "#query");
  }
  yasqe.refresh();
  refreshStoreHint();
}
