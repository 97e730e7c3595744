import { createElement, onFirstClick, showMessage } from "./elements.js";
import { listKeys, readValue, removeValue, tryStorage, writeValue } from "./storage.js";

const KEY_PREFIX = "nunatak.tab.";
const ACTIVE_KEY = "nunatak.active-tab";

/** The prefix of the keys under which version 0.1.0 stored queries, and their results. */
const OLD_KEY_PREFIX = "yagui_";

/** Keys sort in the order of their creation. */
function createKey() {
  const micros = Math.round((performance.timeOrigin + performance.now()) * 1000);
  return `${KEY_PREFIX}${micros}.${Math.random().toString(36).slice(2)}`;
}

function saveTab({ key, ...content }) {
  const isSaved = writeValue(key, content);
  const warning = `The browser cannot store the text of “${content.name}”. A reload loses its changes.`;
  showMessage("#storage-warning", isSaved ? "" : warning);
}

function migrateOldTabs() {
  for (const key of listKeys(OLD_KEY_PREFIX)) {
    const oldTabs = Object.values(readValue(key)?.val?.tabConfig ?? {});
    localStorage.removeItem(key);
    for (const tab of oldTabs) saveTab({ key: createKey(), name: tab.name, text: tab.yasqe?.value ?? "" });
  }
}

/**
 * The queries of the editor, each stored under its own key. All windows list the same tabs. When
 * another window changes or closes the tab that this one shows, this one keeps its version as a new
 * tab, so that no window loses its query.
 */
export class QueryTabs {
  #container;
  #defaultTab;
  #selectListener;
  #closeListener;
  #tabs;
  #activeTab;
  #closedTabs = [];

  constructor(container, defaultTab, selectListener, closeListener) {
    this.#container = container;
    this.#defaultTab = defaultTab;
    this.#selectListener = selectListener;
    this.#closeListener = closeListener;
    migrateOldTabs();
    this.#tabs = listKeys(KEY_PREFIX)
      .map((key) => ({ ...readValue(key), key }))
      .filter((tab) => typeof tab.text === "string");
    const activeKey = tryStorage(() => sessionStorage.getItem(ACTIVE_KEY));
    this.#activate(this.#tabs.find((tab) => tab.key === activeKey) ?? this.#tabs.at(-1) ?? this.#createTab(defaultTab));
    addEventListener("storage", ({ key }) => key?.startsWith(KEY_PREFIX) && this.#applyForeignChange(key));
  }

  getActiveTab() {
    return this.#activeTab;
  }

  addTab(content) {
    this.#selectTab(this.#createTab(content));
  }

  selectTabByKey(key) {
    const tab = this.#tabs.find((each) => each.key === key);
    if (tab) this.#selectTab(tab);
  }

  hasClosedTab() {
    return this.#closedTabs.length > 0;
  }

  reopenTab() {
    this.addTab(this.#closedTabs.pop());
  }

  updateActiveTab(changes) {
    if (Object.entries(changes).every(([name, value]) => this.#activeTab[name] === value)) return;
    saveTab(Object.assign(this.#activeTab, changes));
  }

  #createTab(content) {
    const tab = { ...content, key: createKey() };
    this.#tabs.push(tab);
    saveTab(tab);
    return tab;
  }

  #selectTab(tab) {
    this.#activate(tab);
    this.#selectListener(tab);
  }

  #activate(tab) {
    this.#activeTab = tab;
    tryStorage(() => sessionStorage.setItem(ACTIVE_KEY, tab.key));
    const addButton = createElement("button", { type: "button", "aria-label": "New tab" }, "+");
    addButton.addEventListener("click", () => this.addTab(this.#defaultTab));
    const hasFocus = this.#container.contains(document.activeElement);
    this.#container.replaceChildren(...this.#tabs.map((each) => this.#createLabel(each)), addButton);
    if (hasFocus) this.#container.querySelector("[aria-current] button").focus();
  }

  #createLabel(tab) {
    const name = createElement("button", { type: "button", title: "Double-click or press F2 to rename" }, tab.name);
    const close = createElement("button", { type: "button", "aria-label": `Close ${tab.name}` }, "×");
    name.addEventListener("click", () => tab === this.#activeTab || this.#selectTab(tab));
    name.addEventListener("dblclick", () => this.#renameTab(tab));
    name.addEventListener("keydown", ({ key }) => key === "F2" && this.#renameTab(tab));
    onFirstClick(close, () => this.#closeTab(tab));
    return createElement("span", tab === this.#activeTab ? { "aria-current": "true" } : {}, name, close);
  }

  #renameTab(tab) {
    saveTab(Object.assign(tab, { name: prompt("Name of the tab", tab.name) || tab.name }));
    this.#activate(this.#activeTab);
  }

  #closeTab(tab) {
    this.#closeListener(tab);
    this.#closedTabs.push(tab);
    this.#tabs = this.#tabs.filter((each) => each !== tab);
    removeValue(tab.key);
    const nextTab = tab === this.#activeTab ? this.#tabs.at(-1) : this.#activeTab;
    this.#selectTab(nextTab ?? this.#createTab(this.#defaultTab));
  }

  #applyForeignChange(key) {
    if (key === this.#activeTab.key) {
      this.#activeTab.key = createKey();
      saveTab(this.#activeTab);
    }
    const content = readValue(key);
    // The editor knows a tab, its outcome and its running request by the identity of this object.
    const knownTab = this.#tabs.find((tab) => tab.key === key);
    if (knownTab && !content) this.#closeListener(knownTab);
    this.#tabs = this.#tabs.filter((tab) => tab !== knownTab).concat(content ? [Object.assign(knownTab ?? {}, content, { key })] : []);
    this.#tabs.sort((first, second) => (first.key < second.key ? -1 : 1));
    this.#activate(this.#activeTab);
  }
}
