const SVG_TAGS = new Set(["svg", "line", "path", "text"]);

/** Creates an element. Children that are not nodes become text, never markup. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Calls `action` once for a click, and once for a double click. */
export function onFirstClick(element, action) {
  element.addEventListener("click", (event) => {
    if (event.detail <= 1) action(event);
  });
}

/** Returns the response to a request to this node, or throws the node's error message. */
export async function sendRequest(path, options) {
  const response = await fetch(path, options);
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response;
}

/** Shows `text` in an element, or hides the element if there is none. */
export function showMessage(selector, text = "") {
  const element = document.querySelector(selector);
  element.textContent = text;
  element.hidden = !text;
}
