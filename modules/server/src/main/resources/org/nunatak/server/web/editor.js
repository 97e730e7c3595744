import { createElement, sendRequest } from "./elements.js";
import { EXAMPLES } from "./examples.js";

function getEndpoint() {
  const path = document.querySelector("#union-graph").checked ? "sparql?union-graph=true" : "sparql";
  return new URL(path, location.href).href;
}

async function showPlan(query, mode) {
  const plan = document.querySelector("#plan");
  const body = new URLSearchParams({ query, explain: mode });
  document.querySelector("#plan-panel").hidden = false;
  plan.className = "";
  plan.textContent = "…";
  try {
    plan.textContent = await (await sendRequest(getEndpoint(), { method: "POST", body })).text();
  } catch (error) {
    plan.className = "error";
    plan.textContent = error.message;
  }
}

export function startEditor() {
  // The other completers send what the user types to public services.
  Yasgui.Yasqe.defaults.autocompleters = ["variables"];
  Yasgui.Yasqe.defaults.value = Object.values(EXAMPLES)[0];
  Yasgui.Yasqe.defaults.editorHeight = "240px";
  // Results stay out of the browser's storage.
  Yasgui.Yasr.defaults.maxPersistentResponseSize = 0;
  const yasgui = new Yasgui(document.querySelector("#editor"), { requestConfig: { endpoint: getEndpoint } });

  const examples = document.querySelector("#examples");
  examples.append(...Object.keys(EXAMPLES).map((name) => createElement("option", {}, name)));
  examples.addEventListener("change", () => {
    const tab = yasgui.addTab(true, { ...Yasgui.Tab.getDefaults(yasgui), name: examples.value });
    tab.setQuery(EXAMPLES[examples.value]);
    examples.value = "";
  });

  const getQuery = () => yasgui.getTab().getYasqe().getValue();
  document.querySelector("#explain").addEventListener("click", () => showPlan(getQuery(), "plan"));
  document.querySelector("#analyze").addEventListener("click", () => showPlan(getQuery(), "analyze"));
  document.querySelector("#close-plan").addEventListener("click", () => {
    document.querySelector("#plan-panel").hidden = true;
  });
}
