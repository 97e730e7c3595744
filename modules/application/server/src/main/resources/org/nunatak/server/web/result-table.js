import { createElement, readLines, sendRequest } from "./elements.js";
import { createTermElement, parseTerm } from "./terms.js";

const ROW_LIMIT = 1000;
const CELL_LIMIT = 20_000;
const TEXT_LENGTH_LIMIT = 8_000_000;

/** Only the object of a line of N-Triples can contain a space. */
function splitTriple(line) {
  return line.match(/^([^ ]+) ([^ ]+) (.*) \.$/s).slice(1);
}

/** Reads as much of a result in TSV or N-Triples as the page shows. */
export async function readTable(response) {
  const isGraph = response.headers.get("Content-Type").startsWith("application/n-triples");
  let names = isGraph ? ["subject", "predicate", "object"] : undefined;
  const rows = [];
  let textLength = 0;
  for await (const line of readLines(response)) {
    if (!names) {
      names = line.split("\t").map((name) => name.slice(1));
    } else if (rows.length === ROW_LIMIT || rows.length * names.length >= CELL_LIMIT || textLength > TEXT_LENGTH_LIMIT) {
      return { names, rows, isGraph, isTruncated: true };
    } else {
      textLength += line.length;
      rows.push((isGraph ? splitTriple(line) : line.split("\t")).map(parseTerm));
    }
  }
  const isBoolean = names[0] === "_askResult";
  return { names: isBoolean ? ["answer"] : names, rows, isGraph, isBoolean };
}

/** Returns the distinct `terms`, in Turtle syntax, in the order of ORDER BY, which the node decides. */
async function fetchOrder(terms) {
  const distinctTerms = [...new Set(terms)];
  const isUnsendable = (term) => term === "" || term.startsWith("_:");
  const rows = distinctTerms.flatMap((term, index) => (isUnsendable(term) ? [] : [`(${index} ${term})`]));
  const query = `SELECT ?index { VALUES (?index ?term) { ${rows.join(" ")} } } ORDER BY ?term`;
  const body = new URLSearchParams({ query, format: "json" });
  const { results } = await (await sendRequest("sparql", { method: "POST", body })).json();
  // Unbound variables and blank nodes come first.
  return [...distinctTerms.filter(isUnsendable).sort(), ...results.bindings.map(({ index }) => distinctTerms[index.value])];
}

/** Sorts the rows by `column`, or reverses that order. */
export async function sortTable(table, column) {
  const order = await fetchOrder(table.rows.map((row) => row[column].syntax));
  const ranks = new Map(order.map((term, rank) => [term, rank]));
  const sign = table.sortColumn === column && table.sortOrder === "ascending" ? -1 : 1;
  Object.assign(table, { sortColumn: column, sortOrder: sign > 0 ? "ascending" : "descending" });
  table.rows.sort((first, second) => sign * (ranks.get(first[column].syntax) - ranks.get(second[column].syntax)));
}

/** Fills `element` with `table`, if any, whose links lead to `snapshot`. A click on a heading calls `sortListener`. */
export function showTable(element, table, snapshot, sortListener) {
  if (!table) {
    element.replaceChildren();
    return;
  }
  const headings = table.names.map((name, column) => {
    const order = table.sortColumn === column ? table.sortOrder : "none";
    const button = createElement("button", { type: "button" }, name);
    button.addEventListener("click", () => sortListener(table, column));
    return createElement("th", { "aria-sort": order }, button);
  });
  const rows = table.rows.map((row) => createElement("tr", {}, ...row.map((term) => createElement("td", {}, createTermElement(term, snapshot)))));
  element.replaceChildren(createElement("tr", {}, ...headings), ...rows);
}
