// The browser's local storage, which may be blocked or full.

/** The keys that begin so, with their values. @param {string} prefix @returns {[string, string][]} */
export function stored(prefix) {
  try {
    return Object.keys(localStorage).flatMap(key => {
      const value = key.startsWith(prefix) && localStorage.getItem(key);
      return value ? [[key, value]] : [];
    });
  } catch {
    return [];
  }
}

/** @param {() => void} change */
export function tryStoring(change) {
  try {
    change();
  } catch {
    // The page plays without it.
  }
}
