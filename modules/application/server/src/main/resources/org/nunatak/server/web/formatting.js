const INDENT = "  ";

/** An unterminated long literal extends to the end of the text, and a short one to that of its line. */
const LITERAL = /("""|''')(?:\\[^]?|[^\\])*?(?:\1|$)|"(?:\\.|[^"\\\n])*"?|'(?:\\.|[^'\\\n])*'?/;

/** An IRI with a scheme may have characters that the standard grammar excludes. */
const IRI = /<[A-Za-z][A-Za-z\d+.-]*:[^<>\0- ]*>|<[^<>"{}|^`\0- ]*>/;

/** A literal, an IRI, a comment, white space, a word with its escapes, or any other character. */
const TOKEN = new RegExp(`${LITERAL.source}|${IRI.source}|${/#[^\n]*|[ \t\n]+|(?:\\.|[\w:?$-])+|[^]/.source}`, "g");

/** SPARQL replaces these escapes first, so they can begin or end a literal, an IRI or a comment. */
const ESCAPED_DELIMITER = /\\u(?:0000)?00(?:0a|0d|22|23|27|3c|3e|5c)/i;

/** Without `//`, such an IRI can also be a comparison that a literal or a comment follows: `?a<x:b||?c='>'`. */
const AMBIGUOUS_IRI = /^<(?=.*["{}|^`\\])(?=.*["'#])[a-z][a-z\d+.-]*:(?!\/\/)/is;
const CLAUSE_KEYWORD = /^(PREFIX|BASE|SELECT|CONSTRUCT|DESCRIBE|ASK|INSERT|DELETE|OPTIONAL|FILTER|BIND|MINUS|VALUES)$/i;

export function splitTokens(text) {
  return text.match(TOKEN) ?? [];
}

function hasAmbiguousTokens(text) {
  return ESCAPED_DELIMITER.test(text) || splitTokens(text).some((token) => AMBIGUOUS_IRI.test(token));
}

/** Returns `text` with new line breaks and indentation. Only white space between tokens changes. */
export function formatText(text) {
  if (hasAmbiguousTokens(text)) return text;
  let formatted = "";
  let previous = "";
  let space = "";
  let depth = 0;
  for (const [token] of text.matchAll(TOKEN)) {
    if (/^[ \t\n]/.test(token)) {
      space = token;
      continue;
    }
    if (token === "}") depth = Math.max(0, depth - 1);
    const startsLine =
      (previous === "{") !== (token === "}") || (space && (/^[.;]$/.test(previous) || CLAUSE_KEYWORD.test(token)));
    const lineBreaks = space.replace(/[^\n]/g, "").slice(0, 2) || (startsLine && !token.startsWith("#") ? "\n" : "");
    const indent = INDENT.repeat(depth > 0 && previous === ";" && token !== "}" ? depth + 1 : depth);
    if (previous) formatted += lineBreaks ? lineBreaks + indent : space && " ";
    formatted += token;
    if (token === "{") depth++;
    previous = token;
    space = "";
  }
  return formatted;
}

/** Indents the lines `firstLine` to `lastLine`, except those that begin inside a literal. */
function indentLines(editor, firstLine, lastLine, direction) {
  const text = editor.getValue();
  if (hasAmbiguousTokens(text)) return;
  const literalLines = new Set();
  let line = 0;
  for (const [token] of text.matchAll(TOKEN)) {
    for (let count = token.split("\n").length; count > 1; count--) {
      line++;
      if (/^["']/.test(token)) literalLines.add(line);
    }
  }
  for (line = firstLine; line <= lastLine; line++) {
    if (!literalLines.has(line)) editor.indentLine(line, direction, true);
  }
}

function indentSelection(editor, direction) {
  indentLines(editor, editor.getCursor("from").line, editor.getCursor("to").line, direction);
}

function insertAndIndent(editor, text) {
  editor.replaceSelection(text, "end", "+input");
  indentSelection(editor, "smart");
}

function formatDocument(editor) {
  editor.replaceRange(formatText(editor.getValue()), { line: 0, ch: 0 }, { line: editor.lastLine() });
}

/** Replaces each way in which the editor changes white space, because its own also change literals. */
export const FORMATTING_OPTIONS = {
  electricChars: false,
  extraKeys: {
    "Shift-Ctrl-F": formatDocument,
    Enter: (editor) => insertAndIndent(editor, "\n"),
    "'}'": (editor) => insertAndIndent(editor, "}"),
    Tab: (editor) => (editor.somethingSelected() ? indentSelection(editor, "add") : editor.execCommand("insertTab")),
    "Shift-Tab": (editor) => indentSelection(editor, "smart"),
  },
};
