// @ts-check
// Logs in, and keeps the page up to date.

import { showActivity, showNoActivity } from "./activity.js";
import { showCluster, showVerdict } from "./cluster.js";
import { showLoad } from "./load.js";
import { byId, show } from "./page.js";

const CLUSTER_PAUSE_MS = 1000;
/** Each look at the activity asks every shard and every coordinator. */
const ACTIVITY_PAUSE_MS = 2000;
const TIMEOUT_MS = 12000;
/** The page is marked as out of date once an answer is this late, though it goes on waiting for that. */
const LATE_MS = 3000;

/** Whether the page says that the cluster serves. */
let isServing = false;

/** @param {string} name @param {object} [body] @returns {Promise<any>} */
async function call(name, body) {
  const headers = { Authorization: `Bearer ${sessionStorage.token ?? ""}`, "Content-Type": "application/json" };
  const request = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) };
  const response = await fetch(`api/${name}`, request).catch(explain);
  if (response.status === 401 && name !== "login") startAfresh();
  if (!response.ok) throw new Error((await response.text().catch(explain)).trim());
  return response.json().catch(explain);
}

/** Each browser has its own words for a request that failed, and none helps an operator. @param {Error} error @returns {never} */
function explain(error) {
  throw new Error(error.name === "TimeoutError" ? `the coordinator has not answered for ${TIMEOUT_MS / 1000} s` : "the coordinator cannot be reached");
}

/** Shows the console, or without a token the login. @param {string} token @returns {void} */
function enter(token) {
  sessionStorage.token = token;
  byId("login").hidden = token !== "";
  byId("console").hidden = byId("logout").hidden = byId("who").hidden = token === "";
}

/** Leaves nothing on the page of what the last role saw. @returns {void} */
function startAfresh() {
  sessionStorage.clear();
  location.reload();
}

/** @returns {Promise<void>} */
async function logIn() {
  const form = /** @type {HTMLFormElement} */ (byId("login"));
  show("refusal");
  await call("login", Object.fromEntries(new FormData(form))).then(enter, (error) => show("refusal", error.message));
  form.password.value = "";
}

/**
 * @param {string} name @param {number} pause @param {(answer: any) => void} draw
 * @param {(why: string) => void} excuse @param {() => void} warn @returns {Promise<never>}
 */
async function follow(name, pause, draw, excuse, warn) {
  for (;;) {
    const isIn = Boolean(sessionStorage.token);
    const late = setTimeout(warn, LATE_MS);
    if (isIn) await call(name).then(draw).catch((error) => excuse(error.message));
    clearTimeout(late);
    await new Promise((wake) => setTimeout(wake, isIn ? pause : 100));
  }
}

/** @param {import("./cluster.js").Cluster & {user: string, load: import("./load.js").Load}} overview @returns {void} */
function showOverview(overview) {
  byId("console").classList.remove("stale");
  isServing = overview.health === "healthy" || overview.health === "degraded";
  show("who", overview.user);
  showCluster(overview);
  showLoad(overview.load);
}

/** @param {string} why @returns {void} */
function showNoOverview(why) {
  isServing = false;
  byId("console").classList.add("stale");
  showVerdict("bad", "This coordinator does not answer", "What follows is out of date. Open the console of another.", [why]);
}

/** @returns {void} */
function showLateOverview() {
  byId("console").classList.add("stale");
  if (!isServing) return;
  showVerdict("bad", "This coordinator does not answer", "It is frozen, or waits for the oracles. What follows is out of date.");
}

/** @param {MouseEvent} event @returns {Promise<void>} */
async function signal({ target }) {
  if (!(target instanceof HTMLButtonElement) || !confirm(`${target.textContent} ${target.dataset.pid}? Its transaction will fail.`)) return;
  await call("signal", { pid: Number(target.dataset.pid), signal: target.dataset.signal }).catch((error) => alert(error.message));
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  logIn();
});
byId("logout").addEventListener("click", () => call("logout", {}).finally(startAfresh));
byId("lasting").addEventListener("click", signal);

const node = await call("node");
show("where", node.name);
enter(sessionStorage.token ?? "");
if (!sessionStorage.token && !node.is_secure) await logIn();
follow("cluster", CLUSTER_PAUSE_MS, showOverview, showNoOverview, showLateOverview);
follow("activity", ACTIVITY_PAUSE_MS, showActivity, showNoActivity, () => showNoActivity("the answer is late"));
