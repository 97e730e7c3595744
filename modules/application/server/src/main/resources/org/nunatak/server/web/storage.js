/** Returns the result of `action`, or undefined if the storage is full, forbidden or damaged. */
export function tryStorage(action) {
  try {
    return action();
  } catch {
    return undefined;
  }
}

export function readValue(key) {
  return tryStorage(() => JSON.parse(localStorage.getItem(key)));
}

/** Returns whether the browser has stored `value`. */
export function writeValue(key, value) {
  const isStored = tryStorage(() => {
    localStorage.setItem(key, JSON.stringify(value));
    return true;
  });
  return isStored ?? false;
}

export function removeValue(key) {
  tryStorage(() => localStorage.removeItem(key));
}
