// RDF terms as the page shows them: { text, resource, suffix, label }. `resource` is an IRI or `_:label`.
import { createElement } from "./elements.js";

const SHOWN_TEXT_LENGTH = 2000;
const XSD = "http://www.w3.org/2001/XMLSchema#";
const ESCAPED_CHARACTERS = { t: "\t", n: "\n", r: "\r", b: "\b", f: "\f" };

function unescapeText(text) {
  return text.replace(/\\(?:u(.{4})|U(.{8})|(.))/g, (_, short, long, character) =>
    character ? (ESCAPED_CHARACTERS[character] ?? character) : String.fromCodePoint(parseInt(short ?? long, 16)),
  );
}

function formatDatatype(iri) {
  if (iri === `${XSD}string`) return "";
  return iri.startsWith(XSD) ? `xsd:${iri.slice(XSD.length)}` : `^^<${iri}>`;
}

/** Parses a term in Turtle syntax, or a blank node of RDF Patch. An unbound variable has empty text. */
export function parseTerm(syntax) {
  if (syntax.startsWith("<")) {
    const text = unescapeText(syntax.slice(1, -1));
    return { syntax: formatIri(text), resource: text, text };
  }
  if (syntax.startsWith("_:")) return { syntax, resource: unescapeText(syntax), text: syntax };
  if (!syntax.startsWith('"')) return { syntax, text: syntax };
  const end = syntax.lastIndexOf('"');
  const suffix = syntax.slice(end + 1);
  return { syntax, text: unescapeText(syntax.slice(1, end)), suffix: suffix.startsWith("^^<") ? formatDatatype(suffix.slice(3, -1)) : suffix };
}

/** Converts a term in the JSON of `/resource`. */
export function convertTerm({ type, value, language, datatype, label }) {
  return type === "literal" ? { text: value, suffix: language ? `@${language}` : formatDatatype(datatype) } : { text: value, resource: value, label };
}

/** Uses eight-digit escapes, because in SPARQL a four-digit one stands for its character even where that ends an IRI. */
export function formatIri(iri) {
  return `<${iri.replace(/[\0- <>"{}|^`\\]/g, (character) => `\\U${character.charCodeAt(0).toString(16).padStart(8, "0")}`)}>`;
}

/** Returns the address of the resource view. It is a fragment, so no IRI becomes the target of a link. */
export function createResourceAddress(resource, snapshot) {
  return `#${new URLSearchParams({ resource, ...(snapshot && { snapshot }) })}`;
}

/** Returns the address of a page that opens `query` in a new tab. It never runs the query. */
export function createQueryAddress(query, unionGraph, snapshot, inference = false) {
  return `#${new URLSearchParams({ query, "union-graph": unionGraph, ...(inference && { inference }), ...(snapshot && { snapshot }) })}`;
}

/** Returns an element that shows `term`, with a link to its resource view at `snapshot` unless it is a literal. */
export function createTermElement({ text, resource, suffix, label }, snapshot) {
  const shownText = text.length > SHOWN_TEXT_LENGTH ? `${text.slice(0, SHOWN_TEXT_LENGTH)}…` : text;
  if (!resource) return createElement("span", {}, shownText, suffix ? createElement("small", {}, suffix) : "");
  const link = createElement("a", { href: createResourceAddress(resource, snapshot), draggable: false }, label ?? shownText);
  link.addEventListener("click", (event) => {
    // The click ends a selection of the IRI.
    if (event.detail > 0 && !getSelection().isCollapsed && getSelection().containsNode(link, true)) event.preventDefault();
  });
  return createElement("span", {}, link, label ? createElement("small", { class: "iri" }, shownText) : "");
}
