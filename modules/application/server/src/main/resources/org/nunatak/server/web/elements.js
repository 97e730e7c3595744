const SVG_TAGS = new Set(["svg", "line", "rect", "text"]);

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

/** Returns the request header that gives a commit its message. */
export function createMessageHeader(message) {
  return message.trim() ? { "Nunatak-Message": encodeURIComponent(message.trim().toWellFormed()) } : {};
}

/** Returns the JSON response to a GET request. Empty and undefined `parameters` are omitted. */
export async function fetchJson(path, parameters = {}, signal = undefined) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return (await sendRequest(query.size ? `${path}?${query}` : path, { signal })).json();
}

/** Yields the complete lines of a response. Ending the iteration early cancels the request. */
export async function* readLines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let remainder = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = chunk.value.split("\n");
      lines[0] = remainder + lines[0];
      remainder = lines.pop();
      yield* lines;
    }
  } catch {
    throw new Error("The result is incomplete: the query failed or timed out, or the connection was lost.");
  } finally {
    reader.cancel().catch(() => {});
  }
}

/** Shows `text` in an element, or hides the element if there is none. */
export function showMessage(selector, text = "") {
  const element = document.querySelector(selector);
  element.textContent = text;
  element.hidden = !text;
}
