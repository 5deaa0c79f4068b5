// The only way that data reaches the page: as text, never as markup.

export const byId = id => document.getElementById(id);

/** Makes an element from one of the page's templates. */
export const stamp = template =>
  document.importNode(/** @type {HTMLTemplateElement} */ (byId(template)).content.firstElementChild, true);

export const field = (root, name) => root.querySelector(`[data-field="${name}"]`);

/** Sets the text of each named field. */
export function fill(root, texts) {
  for (const [name, text] of Object.entries(texts)) {
    const element = field(root, name);
    if (element.textContent !== String(text)) element.textContent = text;
  }
}

/** Shows one element for each item, in order. Elements are kept, so that focus and clicks survive. */
export function list(parent, template, items, show) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  while (parent.children.length < items.length) parent.append(stamp(template));
  for (const [i, item] of items.entries()) show(parent.children[i], item, i);
}

/** Shows each notice's sentence, in its colour. */
export function showSentences(parent, notices) {
  list(parent, 'banner', notices, (line, { sentence, tone }) => {
    if (line.textContent !== sentence) line.textContent = sentence;
    line.dataset.tone = tone;
  });
}

/** Keeps a choice in the address, so that it outlives a reload. */
export function setQuery(choices) {
  history.replaceState(null, '', `?${new URLSearchParams({ ...Object.fromEntries(new URLSearchParams(location.search)), ...choices })}`);
}
