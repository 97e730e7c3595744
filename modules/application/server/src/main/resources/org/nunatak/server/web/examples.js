/** Queries that work on any data. */
export const EXAMPLES = {
  "Some statements": `SELECT * WHERE {
  ?subject ?predicate ?object
} LIMIT 100`,
  "Classes by size": `SELECT ?class (COUNT(*) AS ?instances) WHERE {
  ?instance a ?class
} GROUP BY ?class ORDER BY DESC(?instances) LIMIT 100`,
  "Predicates by use": `SELECT ?predicate (COUNT(*) AS ?statements) WHERE {
  ?subject ?predicate ?object
} GROUP BY ?predicate ORDER BY DESC(?statements) LIMIT 100`,
  "Named graphs": `# The row without a graph counts the default graph.
SELECT ?graph (COUNT(*) AS ?statements) WHERE {
  { GRAPH ?graph { ?subject ?predicate ?object } } UNION { ?subject ?predicate ?object }
} GROUP BY ?graph ORDER BY DESC(?statements) LIMIT 100`,
  "Search labels": `PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
SELECT ?resource ?label WHERE {
  ?resource rdfs:label ?label
  FILTER CONTAINS(LCASE(?label), "kinase")
} LIMIT 100`,
  "Ranked text search": `PREFIX text: <http://jena.apache.org/text#>
SELECT ?subject ?score ?text WHERE {
  (?subject ?score ?text) text:query ("protein kinas*" 20)
} ORDER BY DESC(?score)`,
  "Ancestors of classes": `PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
SELECT ?class (COUNT(?ancestor) AS ?ancestors) WHERE {
  { SELECT DISTINCT ?class WHERE { ?class rdfs:subClassOf [] } LIMIT 100 }
  ?class rdfs:subClassOf+ ?ancestor
} GROUP BY ?class ORDER BY DESC(?ancestors)`,
};
