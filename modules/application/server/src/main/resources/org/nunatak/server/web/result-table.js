import { createElement } from "./elements.js";

const ROW_LIMIT = 1000;
const CELL_LIMIT = 20_000;
const TEXT_LENGTH_LIMIT = 8_000_000;
const SHOWN_CELL_LENGTH = 2000;
const XSD = "http://www.w3.org/2001/XMLSchema#";
const NUMERIC_TYPE = /^(decimal|double|float|integer|\w+Integer|(unsigned)?(int|long|short|byte))$/i;
const ESCAPED_CHARACTERS = { t: "\t", n: "\n", r: "\r", b: "\b", f: "\f" };
const TEXT_ORDER = new Intl.Collator("en", { numeric: true });

function unescapeText(text) {
  return text.replace(/\\(?:u(.{4})|U(.{8})|(.))/g, (_, short, long, character) =>
    character ? (ESCAPED_CHARACTERS[character] ?? character) : String.fromCodePoint(parseInt(short ?? long, 16)),
  );
}

/** Parses a term in Turtle syntax. An unbound variable has empty text. */
function parseTerm(syntax) {
  if (syntax.startsWith("<")) return { iri: syntax, text: unescapeText(syntax.slice(1, -1)) };
  if (!syntax.startsWith('"')) return { text: syntax, number: syntax ? Number(syntax) : NaN };
  const end = syntax.lastIndexOf('"');
  const text = unescapeText(syntax.slice(1, end));
  const suffix = syntax.slice(end + 1);
  const xsdType = suffix.startsWith(`^^<${XSD}`) ? suffix.slice(XSD.length + 3, -1) : "";
  return {
    text,
    suffix: xsdType ? `xsd:${xsdType}` : suffix,
    number: NUMERIC_TYPE.test(xsdType) ? Number(text.replace("INF", "Infinity")) : NaN,
  };
}

/** Only the object of a line of N-Triples can contain a space. */
function splitTriple(line) {
  return line.match(/^(\S+) (\S+) (.*) \.$/s).slice(1);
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

/** Orders numbers by value, before all other terms. */
function compareTerms(first, second) {
  const [firstIsNumber, secondIsNumber] = [first, second].map((term) => !Number.isNaN(term.number ?? NaN));
  if (firstIsNumber !== secondIsNumber) return firstIsNumber ? -1 : 1;
  return (firstIsNumber && first.number - second.number) || TEXT_ORDER.compare(first.text, second.text);
}

function createCell(term, createIriLink) {
  const text = term.text.length > SHOWN_CELL_LENGTH ? `${term.text.slice(0, SHOWN_CELL_LENGTH)}…` : term.text;
  if (term.iri) return createElement("td", {}, createIriLink(term.iri, text));
  return createElement("td", {}, text, term.suffix ? createElement("small", {}, term.suffix) : "");
}

/** Fills `element` with `table`, if any. A click on a heading sorts the rows that are shown. */
export function showTable(element, table, createIriLink) {
  if (!table) {
    element.replaceChildren();
    return;
  }
  const headings = table.names.map((name, column) => {
    const order = table.sortColumn === column ? table.sortOrder : "none";
    const button = createElement("button", { type: "button" }, name);
    button.addEventListener("click", () => {
      const sign = order === "ascending" ? -1 : 1;
      Object.assign(table, { sortColumn: column, sortOrder: sign > 0 ? "ascending" : "descending" });
      table.rows.sort((first, second) => sign * compareTerms(first[column], second[column]));
      showTable(element, table, createIriLink);
    });
    return createElement("th", { "aria-sort": order }, button);
  });
  const rows = table.rows.map((row) => createElement("tr", {}, ...row.map((term) => createCell(term, createIriLink))));
  element.replaceChildren(createElement("tr", {}, ...headings), ...rows);
}
