const KEY_PREFIX = "nunatak.";
const SIGN_OUT_KEY = "nunatak-sign-out";

let isDiscarded = false;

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

export function readValue(key) {
  return tryStorage(() => JSON.parse(localStorage.getItem(key)));
}

/** Returns whether the browser has stored `value`. */
export function writeValue(key, value) {
  if (isDiscarded) return true;
  const isStored = tryStorage(() => {
    localStorage.setItem(key, JSON.stringify(value));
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
