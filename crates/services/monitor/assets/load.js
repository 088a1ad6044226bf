// @ts-check
// Throughput and latency. The coordinators give running totals, and each point is the difference of two.

import { byId, element, number, percent, show, small, span } from "./page.js";

/**
 * @typedef {object} Load
 * @property {number} at
 * @property {string[]} silent
 * @property {number} commits
 * @property {number} fast_commits
 * @property {number} retries
 * @property {number} errors
 * @property {Record<string, number>} errors_by_code
 * @property {Record<string, number>} sessions
 * @property {{latencies: Record<string, number>, conflicts: number}} traffic
 */
/** @typedef {Record<"at" | "commits" | "fast" | "retries" | "errors" | "p50" | "p99", number>} Point */

/** A chart spans the first of these that holds all the points, in seconds. */
const WINDOWS = [10, 30, 60, 120, 300];

/** @type {Record<string, string>} */
const ERRORS = {
  23505: "duplicate keys",
  23514: "refusals by a CHECK",
  40001: "conflicts or failed nodes",
  40003: "commits of unknown outcome",
  "40P01": "deadlocks",
  57014: "timeouts or cancels",
};

/** @type {Point[]} */
let points = [];
/** @type {Load | undefined} */
let last;

/** @param {Load} load @returns {void} */
export function showLoad(load) {
  const point = last && between(last, load);
  points = [...points, ...(point ? [point] : [])].filter((it) => load.at - it.at <= Math.max(...WINDOWS));
  const code = last && commonestError(last, load);
  last = load;
  const now = points.at(-1);
  const sessions = Object.values(load.sessions).reduce((sum, count) => sum + count, 0);
  show(
    "figures",
    figure("Commits a second", now && number(now.commits), now && `reads included; ${percent(now.fast, now.commits)} fast path`),
    figure("Latency, p99", now?.commits ? span(now.p99) : undefined, now?.commits ? `median ${span(now.p50)}, reads included` : undefined),
    figure("Errors a second", now && number(now.errors), code ? `mostly ${ERRORS[code] ?? code}` : "seen by clients"),
    figure("Retries a second", now && number(now.retries), "unseen by clients"),
    figure("Sessions", number(sessions), `${number(load.sessions.Active ?? 0)} active`),
  );
  chart("throughput", ["commits"], number, load.at);
  chart("latency", ["p50", "p99"], span, load.at);
}

/**
 * Nothing, if the totals are not of the same coordinators, or one of those has restarted.
 * @param {Load} old @param {Load} load @returns {Point | undefined}
 */
function between(old, load) {
  const seconds = load.at - old.at;
  const before = latencies(old);
  const counts = [...latencies(load)].map(([latency, count]) => [latency, count - (before.get(latency) ?? 0)]);
  const hasFallen = load.commits < old.commits || counts.some(([, count]) => count < 0);
  if (seconds <= 0 || String(old.silent) !== String(load.silent) || hasFallen) return undefined;
  /** @param {"commits" | "fast_commits" | "retries" | "errors"} name @returns {number} */
  const rate = (name) => Math.max(0, load[name] - old[name]) / seconds;
  const [p50, p99] = [0.5, 0.99].map((share) => quantile(share, counts));
  return { at: load.at, commits: rate("commits"), fast: rate("fast_commits"), retries: rate("retries"), errors: rate("errors"), p50, p99 };
}

/** @param {Load} old @param {Load} load @returns {string | undefined} */
function commonestError(old, load) {
  const rises = Object.entries(errors(load)).map(([code, count]) => ({ code, rise: count - (errors(old)[code] ?? 0) }));
  return rises.filter((it) => it.rise > 0).sort((one, other) => other.rise - one.rise)[0]?.code;
}

/** By SQLSTATE, or by cause where one has two. @param {Load} load @returns {Record<string, number>} */
function errors({ errors_by_code: all, traffic }) {
  const { 40001: retriable = 0, ...rest } = all;
  return { ...rest, conflicts: traffic.conflicts, "from nodes that are away": retriable - traffic.conflicts };
}

/** How many commits took so many seconds, the quickest first. @param {Load} load @returns {Map<number, number>} */
function latencies({ traffic }) {
  const starts = Object.keys(traffic.latencies).map(Number);
  return new Map(starts.sort((one, other) => one - other).map((it) => [it / 1e6, traffic.latencies[it]]));
}

/** @param {number} share @param {number[][]} counts @returns {number} */
function quantile(share, counts) {
  let rank = share * counts.reduce((sum, [, count]) => sum + count, 0);
  for (const [latency, count] of counts) {
    if (count > 0 && rank <= count) return latency;
    rank -= count;
  }
  return 0;
}

/** @param {string} name @param {string | undefined} value @param {string | undefined} note @returns {Element} */
const figure = (name, value, note) => element("div", { class: "card figure" }, small(name), element("b", {}, value ?? "–"), small(note ?? "\u00a0"));

/** @param {string} id @param {(keyof Point)[]} series @param {(value: number) => string} label @param {number} now @returns {void} */
function chart(id, series, label, now) {
  const [left, right, top, bottom] = [54, Math.max(200, byId(id).clientWidth), 8, 138];
  const seconds = WINDOWS.find((it) => it >= now - (points[0]?.at ?? now)) ?? Math.max(...WINDOWS);
  const highest = Math.max(0, ...points.flatMap((point) => series.map((name) => point[name]))) || 1;
  const unit = 10 ** Math.floor(Math.log10(highest));
  const ceiling = unit * ([1, 2, 3, 4, 6, 8].find((it) => it * unit >= highest) ?? 10);
  /** @param {number} at @returns {number} */
  const x = (at) => right - ((right - left) * (now - at)) / seconds;
  /** @param {number} value @returns {number} */
  const y = (value) => bottom - ((bottom - top) * value) / ceiling;
  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    element("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    element("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)),
  ]);
  const curves = (points.length ? series : []).flatMap((name, place) => {
    const [curve, tone] = [points.map((it) => `${x(it.at)},${y(it[name])}`).join(" "), place ? "second" : ""];
    const area = `${x(points[0].at)},${bottom} ${curve} ${x(points[points.length - 1].at)},${bottom}`;
    return [element("polygon", { class: tone, points: area }), element("polyline", { class: tone, points: curve })];
  });
  const times = [element("text", { x: left, y: 156 }, `${span(seconds)} ago`), element("text", { x: right, y: 156, "text-anchor": "end" }, "now")];
  show(id, element("svg", { viewBox: `0 0 ${right} 160`, role: "img", "aria-label": id }, ...grid, ...curves, ...times));
}
