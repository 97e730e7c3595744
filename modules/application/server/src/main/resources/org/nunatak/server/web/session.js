import { fetchJson, onFirstClick, showMessage } from "./elements.js";
import { announceSignOut, onSignOut, setStorageOwner } from "./storage.js";

const ROLES = ["restricted", "read", "write", "admin"];
const SIGN_OUT_QUESTION = "Signing out deletes the queries that this browser has saved. Sign out?";

const signInButton = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
let session = { unionGraph: false, retentionMillis: 0, keyLifetimeMillis: 0, prefixes: {} };
let isUnauthorized = false;

export function getSession() {
  return session;
}

/** Returns whether the user has `role` on all graphs. */
export function hasRole(role) {
  return ROLES.indexOf(session.role) >= ROLES.indexOf(role);
}

/** Returns whether a request would make the browser ask for credentials again. */
export function needsCredentials() {
  return isUnauthorized;
}

/** Offers to sign in, after a request has got status 401. */
export function showSignedOut() {
  isUnauthorized = true;
  showMessage("#user", "Not signed in");
  signInButton.hidden = false;
  signOutButton.hidden = true;
}

/** Reads the session again, and shows who is signed in and the controls that this user may use. */
export async function refreshSession() {
  isUnauthorized = false;
  try {
    const previous = session;
    session = await fetchJson("session");
    // The results on the page are those of a user whose credentials the browser has replaced.
    if (previous.anonymous === false && previous.user !== session.user) reloadPage();
    else if (!session.anonymous) setStorageOwner(session.user);
    showMessage("#user", `${session.anonymous ? "Not signed in" : `Signed in as ${session.user}`} · ${session.role} role`);
    signInButton.hidden = !session.canSignIn;
    signOutButton.hidden = !session.canSignOut;
    for (const element of document.querySelectorAll("[data-role]")) element.hidden = !hasRole(element.dataset.role);
  } catch (error) {
    showMessage("#user", error.message);
    if (error.status === 401) showSignedOut();
    // A restricted user without any grant must be able to change to another user.
    if (error.status === 403) signOutButton.hidden = false;
  }
}

/** Calls `listener` after the user has signed in with the button. */
export function onSignIn(listener) {
  onFirstClick(signInButton, async () => {
    try {
      await fetchJson("session", { "sign-in": true });
    } catch (error) {
      // The user has dismissed the prompt. The refresh shows any other failure.
      if (error.status === 401) return;
    }
    await refreshSession();
    listener();
  });
}

/** Discards the results, and the resource or query in the address. */
function reloadPage() {
  const [view] = new URLSearchParams(location.hash.slice(1)).keys();
  history.replaceState(null, "", view && view !== "resource" ? `#${view}` : "#query");
  location.reload();
}

/** Replaces the browser's credentials by anonymous ones, which `fetch` cannot do. */
function signOut() {
  if (!confirm(SIGN_OUT_QUESTION)) return;
  const request = new XMLHttpRequest();
  request.open("POST", "sign-out", true, "(anonymous)", "none");
  request.addEventListener("loadend", () => {
    if (request.status !== 204) {
      showMessage("#user", `Still signed in as ${session.user}: signing out failed. Try again, or close the browser.`);
      return;
    }
    announceSignOut();
    reloadPage();
  });
  request.send();
}

onFirstClick(signOutButton, signOut);
onSignOut(reloadPage);
// A page in the browser's back-forward cache misses the storage event of a sign-out.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
