// The idempotency keys of updates whose outcome is unknown. They are stored by the update's text, so a
// retry finds its key after a reload, in another tab or window, and after formatting.
import { formatText } from "./formatting.js";
import { readValue, removeValue, writeValue } from "./storage.js";

/** Uses FNV-1a, because `crypto.subtle` would need HTTPS. The node detects a collision, with status 422. */
function getStorageKey(text) {
  const formatted = formatText(text);
  let hash = 0x811c9dc5;
  for (let index = 0; index < formatted.length; index++) hash = Math.imul(hash ^ formatted.charCodeAt(index), 0x01000193);
  return `nunatak.update.${formatted.length}.${hash >>> 0}`;
}

/** `crypto.randomUUID` would need HTTPS. */
export function createPendingUpdate(text) {
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return { storageKey: getStorageKey(text), idempotencyKey, startMillis: Date.now() };
}

/**
 * Returns the pending update with `text`, if any. `tabUpdate` is that of the tab's last run, which the
 * storage lacks if it is full or if another window has learned the outcome.
 */
export function findPendingUpdate(text, tabUpdate) {
  const storageKey = getStorageKey(text);
  return tabUpdate?.storageKey === storageKey ? tabUpdate : readValue(storageKey);
}

/** Returns whether the key will survive a reload. */
export function savePendingUpdate(update) {
  return writeValue(update.storageKey, update);
}

export function removePendingUpdate(update) {
  if (readValue(update.storageKey)?.idempotencyKey === update.idempotencyKey) removeValue(update.storageKey);
}
