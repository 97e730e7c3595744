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
  const response = await fetch(path, options).catch((error) => {
    // Other errors report an aborted signal.
    throw error instanceof TypeError ? new Error(`No response from ${location.host}: the node is down, or the connection failed.`) : error;
  });
  if (!response.ok) {
    const message = (await response.text()).trim() || `The node or a proxy answered with status ${response.status} and no message.`;
    throw Object.assign(new Error(message), { status: response.status });
  }
  return response;
}

/** Shows `text` in an element, or hides the element if there is none. */
export function showMessage(selector, text = "") {
  const element = document.querySelector(selector);
  element.textContent = text;
  element.hidden = !text;
}
