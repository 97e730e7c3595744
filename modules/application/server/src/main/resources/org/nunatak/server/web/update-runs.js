// Sends the editor's updates, so that each commits once for each time that the user means to run it.
import { createMessageHeader, sendRequest } from "./elements.js";
import { createPendingUpdate, findEarlierUpdate, mayHaveExpired, removePendingUpdate, saveFinishedUpdate, savePendingUpdate } from "./pending-updates.js";
import { describeShapeViolation } from "./shape-report.js";
import { isStorageDiscarded } from "./storage.js";

export const UNKNOWN_OUTCOME = "The update may or may not have been committed.";
const RETRY_ADVICE = "Run it again unchanged: within the key lifetime, that commits it at most once.";
const UNSAVED_KEY_WARNING = "Do not reload the page before that: the browser cannot store the update's key.";
const EXPIRED_KEY_QUESTION =
  "An earlier run of this update may have been committed, and its idempotency key has expired. Run it, and risk a second commit?";
const RETRY_QUESTION =
  "An earlier run of this update may have been committed. Retry that run? If it was committed, the retry changes nothing, and the next run is a new one.";
const EXPIRED_KEY_WARNING = "The earlier run may also have been committed.";
const CHANGED_RETRY_OUTCOME = "The node has already processed this update with other white space or settings.";

/** The keys of the commits that this page has reported. Running one of those again is deliberate. */
const reportedKeys = new Set();
const messageField = document.querySelector("#commit-message");
let lastSentKey;
let runningCount = 0;

export function describeFailure(error, signal, warning = "") {
  const message = error.message.trim();
  if (signal.aborted) return { status: `Stopped. ${warning}`.trim() };
  return { error: warning ? `${message.replace(/[^.]$/, "$&.")} ${warning}` : message, httpStatus: error.status };
}

/** Returns the outcome of the last run of `text` before this page was loaded, or in another window. */
export function findStoredOutcome(text) {
  const update = findEarlierUpdate(text);
  if (!update) return undefined;
  return update.outcome ? { status: `Last run: ${update.outcome}` } : { error: `${UNKNOWN_OUTCOME} ${RETRY_ADVICE}`, unknownUpdate: update };
}

/** Returns what to ask before a run that follows `earlierUpdate`, unless the user's intent is clear. */
function findQuestion(earlierUpdate, unknownUpdate) {
  const { outcome, idempotencyKey } = earlierUpdate;
  if (outcome) return reportedKeys.has(idempotencyKey) ? undefined : `Last run: ${outcome} Run it again, as a second commit?`;
  if (mayHaveExpired(earlierUpdate)) return EXPIRED_KEY_QUESTION;
  return earlierUpdate === unknownUpdate && (lastSentKey ?? idempotencyKey) === idempotencyKey ? undefined : RETRY_QUESTION;
}

/** Returns the current snapshot, or undefined if the node does not tell it. */
async function fetchSnapshot(signal) {
  const body = new URLSearchParams({ query: "ASK {}" });
  const response = await sendRequest("sparql", { method: "POST", body, signal }).catch(() => undefined);
  return response?.headers.get("Nunatak-Snapshot");
}

function describeRetry(update, snapshot, snapshotBeforeRetry) {
  if (snapshotBeforeRetry && BigInt(snapshot) <= BigInt(snapshotBeforeRetry)) return " by the earlier run; this run changed nothing.";
  return mayHaveExpired(update) ? `. ${EXPIRED_KEY_WARNING}` : ", once for this run and the earlier one.";
}

/**
 * Returns the outcome to show. A browser silently repeats a request whose connection closes, so every update
 * has a key. `unknownUpdate` is the run that the tab shows as unknown; a retry keeps its key.
 */
export async function sendUpdate(body, signal, unknownUpdate) {
  const text = body.get("update");
  const earlierUpdate = findEarlierUpdate(text, unknownUpdate);
  const isRetry = Boolean(earlierUpdate) && !earlierUpdate.outcome;
  const question = earlierUpdate && findQuestion(earlierUpdate, unknownUpdate);
  if (question && !confirm(question)) {
    return isRetry ? { status: `Not run. ${UNKNOWN_OUTCOME}`, unknownUpdate: earlierUpdate } : { status: `Not run. Last run: ${earlierUpdate.outcome}` };
  }
  const update = isRetry ? earlierUpdate : createPendingUpdate(text);
  // The page may be closed before the response arrives.
  savePendingUpdate(update);
  lastSentKey = update.idempotencyKey;
  runningCount++;
  try {
    const snapshotBeforeRetry = isRetry && (await fetchSnapshot(signal));
    const message = messageField.value;
    const headers = { "Idempotency-Key": update.idempotencyKey, ...createMessageHeader(message) };
    const response = await sendRequest("sparql", { method: "POST", headers, body, signal });
    const snapshot = response.headers.get("Nunatak-Snapshot");
    if (!snapshot) throw new Error("The response is incomplete.");
    saveFinishedUpdate(update, `This update was committed at snapshot ${snapshot}.`);
    reportedKeys.add(update.idempotencyKey);
    if (messageField.value === message) messageField.value = "";
    return { status: `Update committed at snapshot ${snapshot}${isRetry ? describeRetry(update, snapshot, snapshotBeforeRetry) : "."}` };
  } catch (error) {
    // Even a 503 may answer the browser's repetition of a request that has committed.
    const isRefused = isRetry ? [400, 403, 409, 422].includes(error.status) : error.status < 500;
    if (!isRefused) {
      const advice = savePendingUpdate(update) ? RETRY_ADVICE : `${RETRY_ADVICE} ${UNSAVED_KEY_WARNING}`;
      return { ...describeFailure(error, signal, `${UNKNOWN_OUTCOME} ${advice}`), unknownUpdate: update };
    }
    const violation = describeShapeViolation(error);
    if (isRetry && error.status === 422 && !violation) {
      saveFinishedUpdate(update, CHANGED_RETRY_OUTCOME);
      return { error: `Not run. ${CHANGED_RETRY_OUTCOME} Check the data before you run it again.` };
    }
    removePendingUpdate(update);
    const warning = isRetry && mayHaveExpired(update) ? "The earlier run may still have been committed." : "";
    return violation ? { ...violation, error: `${violation.error} ${warning}`.trim() } : describeFailure(error, signal, warning);
  } finally {
    runningCount--;
  }
}

addEventListener("beforeunload", (event) => {
  if (runningCount > 0 && !isStorageDiscarded()) event.preventDefault();
});
