// @ts-check
// Blocked transactions, hot keys and statements: the rows of `activity.sql`.

import { byId, counted, element, empty, number, percent, show, small, span, table } from "./page.js";

/**
 * @typedef {object} Session
 * @property {number} pid
 * @property {string} coordinator
 * @property {string} role
 * @property {string} application
 * @property {string} state
 * @property {string} query
 * @property {string | null} began
 * @property {number | null} age
 * @property {boolean} [is_past] Whether `blocks` is that of the look before.
 * @property {number | null} blocks
 * @property {string | null} holds
 * @property {number | null} blocked_by
 * @property {string | null} wants
 */
/** @typedef {{blocked_by: number, wants: string, waiters: number}} UnnamedWait */
/** @typedef {{table: string, key: string | null, busy: number, waiters: number, shard: number}} HotKey */
/** @typedef {Record<"calls" | "total" | "mean" | "longest" | "errors" | "round_trips" | "fast_path_calls", number> & {query: string, slow_path_reason: string | null}} Statement */
/** @typedef {"total" | "mean" | "errors"} Order */
/** @typedef {{lasting: Session[], lasting_count: number, unnamed_waits: UnnamedWait[], hot_keys: HotKey[]} & Record<Order, Statement[]>} Activity */

/** The rows of the look before. @type {Session[]} */
let earlier = [];

/** A look may fall between two tries of a blocker's waiters, so it keeps those of the look before. @param {Session} it @returns {Session} */
function withRecentWaiters(it) {
  const before = earlier.find((old) => old.pid === it.pid && old.began === it.began);
  return it.blocks === null && before ? { ...it, blocks: before.blocks, holds: before.holds, is_past: true } : it;
}

/** @param {Activity} activity @returns {void} */
export function showActivity(activity) {
  const { lasting_count: count, hot_keys: keys } = activity;
  const lasting = activity.lasting.map(withRecentWaiters);
  earlier = activity.lasting;
  const chosen = activity[/** @type {Order} */ (/** @type {HTMLSelectElement} */ (byId("order")).value)];
  const rest = count > lasting.length && empty(`pg_stat_activity has ${number(count - lasting.length)} more.`);
  const waits = activity.unnamed_waits.map(unnamedWait);
  show("lasting", count ? sessions(lasting) : !waits.length && empty("Nothing is blocked, and no transaction is over a second old."), ...waits, rest);
  show("hot-keys", ...(keys.length ? keys.map(hotKey) : [empty("No row is in much demand.")]));
  show("statements", chosen.length ? statements(chosen) : empty("There are none yet."));
}

/** @param {string} why @returns {void} */
export function showNoActivity(why) {
  for (const id of ["lasting", "hot-keys", "statements"]) show(id, empty(`Not known just now: ${why}`));
}

/** @param {string} query @returns {Element} */
const code = (query) => element("code", { title: query }, query);

/** @param {Session[]} rows @returns {Element} */
function sessions(rows) {
  /** @param {Session} it @param {string} signal @param {string} name @returns {Element} */
  const button = (it, signal, name) => element("button", { class: signal === "Terminate" ? "bad" : "", "data-pid": it.pid, "data-signal": signal }, name);
  return table(rows, [
    ["Session", "", (it) => [`${it.pid} on ${it.coordinator}`, small([it.role, it.application].filter(Boolean).join(" · "))]],
    ["State", "", (it) => [it.state, small(it.age !== null && `began ${span(Math.max(0, it.age))} ago`)]],
    [
      "Locks",
      "locks",
      (it) => [
        it.blocks !== null && element("div", { class: "toned bad" }, `${it.is_past ? "just blocked" : "blocks"} ${counted(it.blocks, "other")}`, small(it.holds)),
        it.blocked_by !== null && element("div", { class: "toned warn" }, `waits for ${it.blocked_by || "a commit"}`, small(it.wants)),
      ],
    ],
    ["Latest statement", "statement", (it) => [code(it.query)]],
    ["", "number", (it) => [it.state === "active" && button(it, "Cancel", "Cancel statement"), button(it, "Terminate", "End session")]],
  ]);
}

/** A lock that many transactions on the fast path share belongs to no one session. @param {UnnamedWait} it @returns {Element} */
function unnamedWait({ blocked_by: blocker, wants, waiters }) {
  const text = `${counted(waiters, "fast-path transaction")} waiting for ${blocker || "a commit"}, which has ${wants}. `;
  return element("p", { class: "toned warn note" }, text, small("Their sessions show as active."));
}

/** @param {HotKey} it @returns {Element} */
function hotKey(it) {
  const queue = it.waiters >= 0.05 ? ` · ${number(it.waiters)} waiting` : "";
  const name = element("code", { title: `shard ${it.shard}` }, `${it.table} ${it.key ?? "(key not shown)"}`);
  const bar = element("div", { class: it.waiters >= 1 ? "bar warn" : "bar", share: it.busy.toFixed(2) });
  return element("div", {}, element("div", { class: "spread" }, name, small(percent(it.busy) + queue)), bar);
}

/** @param {Statement[]} rows @returns {Element} */
function statements(rows) {
  return table(rows, [
    ["Statement", "statement", (it) => [code(it.query), it.slow_path_reason && small(`Last left the fast path because ${it.slow_path_reason}`)]],
    ["Calls", "number", (it) => [number(it.calls)]],
    ["Total", "number", (it) => [span(it.total / 1000)]],
    ["Mean", "number", (it) => [span(it.mean / 1000)]],
    ["Longest", "number", (it) => [span(it.longest / 1000)]],
    ["Round trips", "number", (it) => [number(it.round_trips / (it.calls - it.errors || 1))]],
    ["Fast path", "number", (it) => [it.round_trips || it.fast_path_calls ? percent(it.fast_path_calls, it.calls - it.errors) : "–"]],
    ["Errors", "number", (it) => [number(it.errors)]],
  ]);
}
