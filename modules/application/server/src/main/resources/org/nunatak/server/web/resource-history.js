// The changes of one subject, from the list of commits and the change feed.
import { fetchJson, readLines, sendRequest } from "./elements.js";
import { parseTerm } from "./terms.js";

const CHANGE_LIMIT = 1000;
const COMMIT_LIMIT = 200;
const ATTEMPT_LIMIT = 3;
const TERM = /"[^"\\]*(?:\\.[^"\\]*)*"[^ ]*|[^ ]+/g;

async function readChanges(response) {
  const changes = [];
  let commit = {};
  let truncated = false;
  for await (const line of readLines(response)) {
    const [code, ...terms] = line.match(TERM).slice(0, -1);
    if (code === "H") commit[terms[0]] = parseTerm(terms[1]).text;
    if (code === "TC") commit = {};
    if (code !== "A" && code !== "D") continue;
    const [, predicate, object, graph] = terms.map(parseTerm);
    if (changes.push({ commit, isAdded: code === "A", predicate, object, graph }) > CHANGE_LIMIT) {
      changes.shift();
      truncated = true;
    }
  }
  return { changes: changes.reverse(), truncated };
}

/** Returns the latest changes, the newest first. */
export async function fetchHistory(subject, signal) {
  for (let attempt = 1; ; attempt++) {
    const { commits, archived } = await fetchJson("commits", { subject, limit: COMMIT_LIMIT }, signal);
    if (commits.length === 0) return { changes: [], truncated: false, archived };
    const parameters = new URLSearchParams({ after: commits.at(-1).timestamp - 1, snapshot: commits[0].timestamp, subject });
    try {
      const { changes, truncated } = await readChanges(await sendRequest(`changes?${parameters}`, { signal }));
      return { changes, truncated: truncated || commits.length === COMMIT_LIMIT, archived };
    } catch (error) {
      // The oldest commit can be collected between the two requests.
      if (error.status !== 410 || attempt === ATTEMPT_LIMIT) throw error;
    }
  }
}
