import { sendRequest, showMessage } from "./elements.js";

let session = { unionGraph: false, retentionMillis: 0 };

export function getSession() {
  return session;
}

/** Reads the session again, and shows who is signed in. */
export async function refreshSession() {
  try {
    session = await (await sendRequest("session")).json();
    showMessage("#user", `${session.anonymous ? "Not signed in" : `Signed in as ${session.user}`} · ${session.role} role`);
  } catch (error) {
    showMessage("#user", error.message);
  }
}
