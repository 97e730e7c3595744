// The last run of each update: its idempotency key, and its outcome once that is known. Runs are stored by
// the update's text, so the page finds them after a reload, in another tab or window, and after formatting.
import { splitTokens } from "./formatting.js";
import { getSession } from "./session.js";
import { belongsToOtherUser, getStorageOwner, listKeys, readValue, removeValue, writeValue } from "./storage.js";

const KEY_PREFIX = "nunatak.update.";
const FINISHED_UPDATE_LIFETIME_MILLIS = 24 * 3600 * 1000;

/** Uses FNV-1a, because `crypto.subtle` would need HTTPS. The node detects a collision, with status 422. */
function getStorageKey(text) {
  const tokens = splitTokens(text).filter((token) => !/^[\s#]/.test(token)).join(" ");
  let hash = 0x811c9dc5;
  for (let index = 0; index < tokens.length; index++) hash = Math.imul(hash ^ tokens.charCodeAt(index), 0x01000193);
  const key = `${KEY_PREFIX}${tokens.length}.${hash >>> 0}`;
  const ownKey = `${key}.${getStorageOwner()}`;
  return belongsToOtherUser(key) || readValue(ownKey) ? ownKey : key;
}

/** `crypto.randomUUID` would need HTTPS. */
export function createPendingUpdate(text) {
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return { storageKey: getStorageKey(text), idempotencyKey, startMillis: Date.now(), clusterId: getSession().clusterId };
}

/**
 * Returns the last run of `text`, if any. `tabUpdate` is the run that the tab shows as unknown, which the
 * storage lacks if it is full or if another window has run the text since.
 */
export function findEarlierUpdate(text, tabUpdate) {
  const storageKey = getStorageKey(text);
  const update = tabUpdate?.storageKey === storageKey ? tabUpdate : readValue(storageKey);
  // An unknown run still counts, because a recovery continues the data under another ID.
  return update?.outcome && isOfOtherCluster(update) ? undefined : update;
}

function isOfOtherCluster({ clusterId }) {
  return Boolean(clusterId && getSession().clusterId) && clusterId !== getSession().clusterId;
}

/** Returns whether the cluster may no longer know the key of `update`. */
export function mayHaveExpired(update) {
  return Date.now() - update.startMillis >= getSession().keyLifetimeMillis || isOfOtherCluster(update);
}

/** Returns whether the key will survive a reload. */
export function savePendingUpdate(update) {
  return writeValue(update.storageKey, update);
}

/** Keeps `outcome`, a sentence, for the windows that have not shown it. */
export function saveFinishedUpdate(update, outcome) {
  writeValue(update.storageKey, { ...update, outcome, endMillis: Date.now(), clusterId: getSession().clusterId });
}

export function removePendingUpdate(update) {
  if (readValue(update.storageKey)?.idempotencyKey === update.idempotencyKey) removeValue(update.storageKey);
}

/** Requires the session, which names the owner of the stored runs. */
export function removeOldUpdates() {
  for (const key of listKeys(KEY_PREFIX)) {
    if (Date.now() - readValue(key)?.endMillis > FINISHED_UPDATE_LIFETIME_MILLIS) removeValue(key);
  }
}
