// Completes prefixes, classes and predicates from the data.
import { fetchJson, showMessage } from "./elements.js";
import { splitTokens } from "./formatting.js";
import { fetchPrefixes } from "./prefixes.js";
import { getSession } from "./session.js";
import { formatIri } from "./terms.js";

const SUGGESTION_LIMIT = 50;
const CONTEXT_LENGTH = 600;
const PARTIAL_TERM = /(<[^<>\s"]*|[?$]?[\p{L}\p{N}_:][\p{L}\p{N}_:.-]*|[?$])?$/u;
const LOCAL_NAME = /^\w([\w.-]*[\w-])?$/;
const CLASS_CONTEXT = /((^|[\s;[{(/|])a|(rdf:|-ns#)type|[:#](subClassOf|domain|range|equivalentClass|targetClass|class))>?[*+?)]*\s+$/;

function findPartialTerm(editor) {
  const to = editor.getCursor();
  const textBefore = editor.getRange({ line: 0, ch: 0 }, to).slice(-CONTEXT_LENGTH);
  const { 0: text, index } = textBefore.match(PARTIAL_TERM);
  return { text, context: textBefore.slice(0, index), from: { line: to.line, ch: to.ch - text.length }, to };
}

/** Returns the prefixes that the text can use, by name. */
function findDeclaredPrefixes(editor) {
  const prefixes = new Map(Object.entries(getSession().prefixes));
  const tokens = splitTokens(editor.getValue()).filter((token) => !/^[\s#]/.test(token));
  tokens.forEach((token, index) => {
    const match = /^PREFIX$/i.test(token) && tokens.slice(index + 1, index + 9).join("").match(/^([^:<]*):<([^>]*)>/);
    if (match) prefixes.set(match[1], match[2]);
  });
  return prefixes;
}

function formatDeclaration(name, namespace) {
  return `${name}: ${formatIri(namespace)}`;
}

function selectPrefixes(prefixes, text) {
  return [...prefixes].filter(([name]) => `${name}:`.toLowerCase().startsWith(text.toLowerCase()));
}

/** One open list of suggestions, which follows the typing. */
class Completion {
  #editor;
  #snapshot;
  #declaredPrefixes;
  #prefixes;
  #controller;

  constructor(editor, snapshot) {
    this.#editor = editor;
    this.#snapshot = snapshot;
    this.#declaredPrefixes = findDeclaredPrefixes(editor);
  }

  async fetchHints() {
    this.#controller?.abort();
    const { signal } = (this.#controller = new AbortController());
    const { text, context, from, to } = findPartialTerm(this.#editor);
    let suggestions = [];
    try {
      this.#prefixes ??= await fetchPrefixes(this.#declaredPrefixes, this.#snapshot, signal);
      suggestions = this.#suggestDeclarations(text, context) ?? (await this.#suggestTerms(text, context, signal));
      showMessage("#completion-status", suggestions.length ? "" : "No suggestions. In a large vocabulary, type more letters.");
    } catch (error) {
      if (!signal.aborted) showMessage("#completion-status", `No suggestions: ${error.message}`);
    }
    return { from, to, list: suggestions.map((each) => ({ ...each, hint: () => this.#applySuggestion(each) })) };
  }

  /** Returns undefined outside a PREFIX declaration. */
  #suggestDeclarations(text, context) {
    if (/\bPREFIX\s+$/i.test(context)) {
      return selectPrefixes(this.#prefixes, text).map(([name, namespace]) => ({ text: formatDeclaration(name, namespace) }));
    }
    const declaredName = context.match(/\bPREFIX\s+(\S*):\s*$/i)?.[1];
    if (declaredName === undefined) return undefined;
    return [...this.#prefixes]
      .filter(([, namespace]) => namespace.includes(text.replace("<", "")))
      .sort(([first], [second]) => (second === declaredName) - (first === declaredName))
      .map(([, namespace]) => ({ text: formatIri(namespace) }));
  }

  async #suggestTerms(text, context, signal) {
    const kind = CLASS_CONTEXT.test(context) ? "class" : "predicate";
    const fetchIris = async (pattern) =>
      (await fetchJson("completions", { kind, ...pattern, limit: SUGGESTION_LIMIT, snapshot: this.#snapshot }, signal)).iris;
    if (text.startsWith("<")) return (await fetchIris({ text: text.slice(1) })).map((iri) => ({ text: formatIri(iri) }));
    const [, name, localText] = text.match(/^([^:]*):(.*)/) ?? [];
    if (name !== undefined) {
      const namespace = this.#prefixes.get(name);
      if (!namespace) throw new Error(`the prefix ${name}: is not declared.`);
      return (await fetchIris({ namespace, text: localText })).map((iri) => this.#suggestIri(iri, [[name, namespace]]));
    }
    const prefixSuggestions = selectPrefixes(text ? this.#prefixes : [], text).map(([prefix, namespace]) => ({
      text: `${prefix}:`,
      displayText: formatDeclaration(prefix, namespace),
      prefix,
    }));
    return [...prefixSuggestions, ...(await fetchIris({ text })).map((iri) => this.#suggestIri(iri, [...this.#prefixes]))];
  }

  #suggestIri(iri, prefixes) {
    const [prefix, namespace] = prefixes.find(([, each]) => iri.startsWith(each) && LOCAL_NAME.test(iri.slice(each.length))) ?? [];
    return namespace ? { text: `${prefix}:${iri.slice(namespace.length)}`, prefix } : { text: formatIri(iri) };
  }

  /** Finds the replaced text again, because the user may have typed since the list was made. */
  #applySuggestion({ text, prefix }) {
    const editor = this.#editor;
    const term = findPartialTerm(editor);
    const { line, ch } = term.to;
    const [remainder] = editor.getLine(line).slice(ch).match(term.text.startsWith("<") ? /^([^<>\s]*>)?/ : /^[\w:-]*/);
    editor.replaceRange(text, term.from, { line, ch: ch + remainder.length }, "complete");
    if (prefix !== undefined && !this.#declaredPrefixes.has(prefix)) {
      editor.replaceRange(`PREFIX ${formatDeclaration(prefix, this.#prefixes.get(prefix))}\n`, { line: 0, ch: 0 });
    }
  }
}

/** Opens the suggestions for the term at the cursor, from the data at `snapshot`. */
export function completeTerm(editor, snapshot) {
  if (/^[?$]/.test(findPartialTerm(editor).text)) {
    editor.autocomplete();
    return;
  }
  const completion = new Completion(editor, snapshot);
  editor.showHint({ hint: () => completion.fetchHints(), completeSingle: false, closeCharacters: /[\s>"?${}();,]/ });
}
