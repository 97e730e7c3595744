// RDF stores no prefixes, so the page names the namespaces of the data.
import { fetchJson } from "./elements.js";

const NAMESPACE_LIMIT = 1000;
const CONVENTIONAL_NAMES = new Map([
  ["http://www.w3.org/1999/02/22-rdf-syntax-ns#", "rdf"],
  ["http://www.w3.org/2000/01/rdf-schema#", "rdfs"],
  ["http://www.w3.org/2001/XMLSchema#", "xsd"],
  ["http://www.w3.org/2002/07/owl#", "owl"],
  ["http://www.w3.org/2004/02/skos/core#", "skos"],
  ["http://www.w3.org/ns/shacl#", "sh"],
  ["http://purl.org/dc/terms/", "dcterms"],
  ["http://purl.org/dc/elements/1.1/", "dc"],
  ["http://jena.apache.org/text#", "text"],
]);

/** Returns the last word of the path, or else the first one of the host. */
function deriveName(namespace) {
  const [, host, path] = namespace.match(/^[^:]*:(?:\/\/(?:www\.)?([^/#]*))?(.*)/s);
  const word = /(?<![a-z0-9])(?!v\d)[a-z][a-z0-9]*/gi;
  return path.match(word)?.at(-1) ?? host?.match(word)?.[0] ?? "ns";
}

/** Returns a prefixed name if `iri` is in a standard vocabulary. */
export function findConventionalName(iri) {
  const [namespace, name] = [...CONVENTIONAL_NAMES].find(([each]) => iri.startsWith(each)) ?? [];
  return name && `${name}:${iri.slice(namespace.length)}`;
}

/** Returns a map from prefix to namespace: `declaredPrefixes`, then those of the data, then conventional ones. */
export async function fetchPrefixes(declaredPrefixes, snapshot, signal) {
  const { iris } = await fetchJson("completions", { kind: "namespace", limit: NAMESPACE_LIMIT, snapshot }, signal);
  const prefixes = new Map(declaredPrefixes);
  const declaredNamespaces = new Set(declaredPrefixes.values());
  const reservedNames = new Set(CONVENTIONAL_NAMES.values());
  for (const namespace of new Set([...iris, ...CONVENTIONAL_NAMES.keys()])) {
    if (declaredNamespaces.has(namespace)) continue;
    const baseName = CONVENTIONAL_NAMES.get(namespace) ?? deriveName(namespace);
    const isTaken = (name) => prefixes.has(name) || (reservedNames.has(name) && !CONVENTIONAL_NAMES.has(namespace));
    let name = baseName;
    for (let number = 2; isTaken(name); number++) name = baseName + number;
    prefixes.set(name, namespace);
  }
  return prefixes;
}
