// The last run of each update: its idempotency key, and its outcome once that is known. Runs are stored by
// the update's text, so the page finds them after a reload, in another tab or window, and after formatting.
import { splitTokens } from "./formatting.js";
import { listKeys, readValue, removeValue, writeValue } from "./storage.js";

const KEY_PREFIX = "nunatak.update.";
const FINISHED_UPDATE_LIFETIME_MILLIS = 24 * 3600 * 1000;

/** Uses FNV-1a, because `crypto.subtle` would need HTTPS. The node detects a collision, with status 422. */
function getStorageKey(text) {
  const tokens = splitTokens(text).filter((token) => !/^[\s#]/.test(token)).join(" ");
  let hash = 0x811c9dc5;
  for (let index = 0; index < tokens.length; index++) hash = Math.imul(hash ^ tokens.charCodeAt(index), 0x01000193);
  return `${KEY_PREFIX}${tokens.length}.${hash >>> 0}`;
}

/** `crypto.randomUUID` would need HTTPS. */
export function createPendingUpdate(text) {
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return { storageKey: getStorageKey(text), idempotencyKey, startMillis: Date.now() };
}

/**
 * Returns the last run of `text`, if any. `tabUpdate` is the run that the tab shows as unknown, which the
 * storage lacks if it is full or if another window has run the text since.
 */
export function findEarlierUpdate(text, tabUpdate) {
  const storageKey = getStorageKey(text);
  return tabUpdate?.storageKey === storageKey ? tabUpdate : readValue(storageKey);
}

/** Returns whether the key will survive a reload. */
export function savePendingUpdate(update) {
  return writeValue(update.storageKey, update);
}

/** Keeps `outcome`, a sentence, for the windows that have not shown it. */
export function saveFinishedUpdate(update, outcome) {
  writeValue(update.storageKey, { ...update, outcome, endMillis: Date.now() });
}

export function removePendingUpdate(update) {
  if (readValue(update.storageKey)?.idempotencyKey === update.idempotencyKey) removeValue(update.storageKey);
}

for (const key of listKeys(KEY_PREFIX)) {
  if (Date.now() - readValue(key)?.endMillis > FINISHED_UPDATE_LIFETIME_MILLIS) removeValue(key);
}
