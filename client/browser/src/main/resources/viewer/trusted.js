// For a page that requires Trusted Types. Only the script's own markup and workers pass through here.

const same = (/** @type {string} */ text) => text;
const RULES = { createHTML: same, createScriptURL: same };

/** @returns {typeof RULES} */
function policy() {
  try {
    return Reflect.get(window, 'trustedTypes').createPolicy('lumen', RULES);
  } catch {
    return RULES; // The browser has no such types, or the page allows only its own policies, whose default then decides.
  }
}

export const trusted = policy();
