import { createElement, sendRequest } from "./elements.js";

const ROW_LIMIT = 1000;
const CELL_LIMIT = 20_000;
const TEXT_LENGTH_LIMIT = 8_000_000;
const SHOWN_CELL_LENGTH = 2000;
const XSD = "http://www.w3.org/2001/XMLSchema#";
const ESCAPED_CHARACTERS = { t: "\t", n: "\n", r: "\r", b: "\b", f: "\f" };

function unescapeText(text) {
  return text.replace(/\\(?:u(.{4})|U(.{8})|(.))/g, (_, short, long, character) =>
    character ? (ESCAPED_CHARACTERS[character] ?? character) : String.fromCodePoint(parseInt(short ?? long, 16)),
  );
}

/** Parses a term in Turtle syntax. An unbound variable has empty text. */
function parseTerm(syntax) {
  if (syntax.startsWith("<")) {
    // In SPARQL, a four-digit escape stands for its character even where that ends an IRI.
    const iri = syntax.replaceAll("\\u", "\\U0000");
    return { syntax: iri, iri, text: unescapeText(syntax.slice(1, -1)) };
  }
  if (!syntax.startsWith('"')) return { syntax, text: syntax };
  const end = syntax.lastIndexOf('"');
  const suffix = syntax.slice(end + 1);
  const xsdType = suffix.startsWith(`^^<${XSD}`) ? suffix.slice(XSD.length + 3, -1) : "";
  return { syntax, text: unescapeText(syntax.slice(1, end)), suffix: xsdType ? `xsd:${xsdType}` : suffix };
}

/** Only the object of a line of N-Triples can contain a space. */
function splitTriple(line) {
  return line.match(/^([^ ]+) ([^ ]+) (.*) \.$/s).slice(1);
}

/** Yields the complete lines of a response. Ending the iteration early cancels the request. */
async function* readLines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let remainder = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = chunk.value.split("\n");
      lines[0] = remainder + lines[0];
      remainder = lines.pop();
      yield* lines;
    }
  } catch {
    throw new Error("The result is incomplete: the query failed or timed out, or the connection was lost.");
  } finally {
    reader.cancel().catch(() => {});
  }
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

function createCell(term, createIriLink) {
  const text = term.text.length > SHOWN_CELL_LENGTH ? `${term.text.slice(0, SHOWN_CELL_LENGTH)}…` : term.text;
  if (term.iri) return createElement("td", {}, createIriLink(term.iri, text));
  return createElement("td", {}, text, term.suffix ? createElement("small", {}, term.suffix) : "");
}

/** Fills `element` with `table`, if any. A click on a heading calls `sortListener`. */
export function showTable(element, table, createIriLink, sortListener) {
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
  const rows = table.rows.map((row) => createElement("tr", {}, ...row.map((term) => createCell(term, createIriLink))));
  element.replaceChildren(createElement("tr", {}, ...headings), ...rows);
}
