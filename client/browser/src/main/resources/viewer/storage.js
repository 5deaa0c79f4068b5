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

/** Gives nothing if storage refuses, and the page plays without it. @template T @param {() => T} use */
export function tryStoring(use) {
  try {
    return use();
  } catch {
    return undefined;
  }
}

/** Keeps a tab's own state where a host's page does not say otherwise. @type {import('./lumen.js').TabState} */
export const SESSION_STATE = {
  get: () => tryStoring(() => JSON.parse(sessionStorage.getItem('lumen-tab') ?? 'null')),
  set: state => tryStoring(() => sessionStorage.setItem('lumen-tab', JSON.stringify(state))),
};
