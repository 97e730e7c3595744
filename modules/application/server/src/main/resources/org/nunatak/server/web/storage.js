const KEY_PREFIX = "nunatak.";
const SIGN_OUT_KEY = "nunatak-sign-out";

let isDiscarded = false;

/** The signed-in user. Each value names its owner, and one without an owner was saved anonymously. */
let owner;

/** Returns the result of `action`, or undefined if the storage is full, forbidden or damaged. */
export function tryStorage(action) {
  try {
    return action();
  } catch {
    return undefined;
  }
}

export function listKeys(prefix) {
  return (tryStorage(() => Object.keys(localStorage)) ?? []).filter((key) => key.startsWith(prefix)).sort();
}

function readStoredValue(key) {
  return tryStorage(() => JSON.parse(localStorage.getItem(key)));
}

export function belongsToOtherUser(key) {
  return (readStoredValue(key)?.owner ?? owner) !== owner;
}

export function readValue(key) {
  return belongsToOtherUser(key) ? null : readStoredValue(key);
}

/** Gives `user` the values that were saved anonymously, and shows that user's own ones to this window. */
export function setStorageOwner(user) {
  if (user === owner) return;
  owner = user;
  for (const key of listKeys(KEY_PREFIX)) {
    const value = readValue(key);
    if (value?.owner) dispatchEvent(new StorageEvent("storage", { key }));
    else if (value) writeValue(key, value);
  }
}

export function getStorageOwner() {
  return owner;
}

/** Returns whether the browser has stored `value`. */
export function writeValue(key, value) {
  if (isDiscarded) return true;
  const isStored = tryStorage(() => {
    localStorage.setItem(key, JSON.stringify({ ...value, owner }));
    return true;
  });
  return isStored ?? false;
}

export function removeValue(key) {
  tryStorage(() => localStorage.removeItem(key));
}

/** Returns whether the user has signed out, after which this page stores nothing. */
export function isStorageDiscarded() {
  return isDiscarded;
}

function discardStorage() {
  isDiscarded = true;
  listKeys(KEY_PREFIX).forEach(removeValue);
}

/** Deletes all that the page has stored, and makes the other windows call their `onSignOut` listener. */
export function announceSignOut() {
  const notifyWindows = () => tryStorage(() => localStorage.setItem(SIGN_OUT_KEY, Math.random()));
  // A window that saw the deletion first would save its tab again. A full storage takes only the second write.
  notifyWindows();
  discardStorage();
  notifyWindows();
}

export function onSignOut(listener) {
  addEventListener("storage", ({ key }) => {
    if (key !== SIGN_OUT_KEY || isDiscarded) return;
    discardStorage();
    listener();
  });
}
