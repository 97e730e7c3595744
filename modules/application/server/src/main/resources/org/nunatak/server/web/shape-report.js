// The node writes a SHACL report with one property per line.
import { parseTerm } from "./terms.js";

const COLUMN_PROPERTIES = {
  "focus node": "sh:focusNode",
  path: "sh:resultPath",
  value: "sh:value",
  message: "sh:resultMessage",
  graph: "<urn:nunatak:dataGraph>",
};

function findValue(lines, property) {
  const syntax = lines.find((line) => line.startsWith(`    ${property} `))?.slice(property.length + 5).replace(/ ;$/, "") ?? "";
  // A complex path is shown as text.
  return parseTerm(/^([<"]|_:|$)/.test(syntax) ? syntax : JSON.stringify(syntax));
}

/** Returns the outcome of an update that `error` refuses with a validation report, or else undefined. */
export function describeShapeViolation({ status, message }) {
  if (status !== 422 || !message.includes("sh:ValidationReport")) return undefined;
  const results = message.split("\n  sh:result [\n").slice(1);
  const rows = results.map((result) => Object.values(COLUMN_PROPERTIES).map((property) => findValue(result.split("\n"), property)));
  const comments = message.split("\n").filter((line) => line.startsWith("# "));
  return {
    error: comments.map((line) => line.slice(2)).join("; "),
    table: rows.length ? { names: Object.keys(COLUMN_PROPERTIES), rows } : undefined,
  };
}
