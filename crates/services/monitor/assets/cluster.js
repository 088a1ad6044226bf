// @ts-check
// Health, nodes, shards and events. In a large cluster only what is amiss is named, and the rest are cells.

import { byId, counted, element, empty, number, show, size, small } from "./page.js";

/** @typedef {{replicas: string[], leader: string | null, term: number | null, waiting: string | null}} Group */
/** @typedef {{id: number, group: Group, bytes: number, requests_per_second: number, moving: string | null, splitting: string | null}} Shard */
/**
 * @typedef {object} Member
 * @property {string} name
 * @property {string} role
 * @property {string} address
 * @property {string | null} zone
 * @property {string} state
 * @property {string} standing
 * @property {string | null} sick
 * @property {string[]} cannot_reach
 * @property {unknown[]} warnings
 * @property {{free_bytes: number} | null} disk
 * @property {boolean} primary
 * @property {number} replicas
 * @property {number} bytes
 * @property {number} requests_per_second
 */
/** @typedef {{name: string, can_be_lost: boolean}} Region */
/** @typedef {{nodes: Member[], shards: Shard[], oracle: Group, regions: Region[]}} Status */
/** @typedef {{status: Status | null, health: string | null, remarks: string[], events: [[number, number], {kind: string, text: string}][]}} Cluster */

/** With more nodes or shards than this, they are not named one by one. */
const MAX_NAMED = 30;
const MAX_REMARKS = 8;
const MAX_SINGLED_OUT = 10;
/** An event that fell between two looks further apart than this is given no one time. */
const MAX_BLUR_SECONDS = 3;

/** @type {Record<string, [tone: string, headline: string]>} */
const VERDICTS = {
  healthy: ["", "The cluster is healthy"],
  degraded: ["warn", "The cluster is serving, with less to spare"],
  unavailable: ["bad", "The cluster is unavailable"],
  founding: ["warn", "The cluster is being founded"],
};

/** @param {Cluster} cluster @returns {void} */
export function showCluster({ status, health, remarks, events }) {
  show("events", events.length ? element("ul", {}, ...events.map(eventLine)) : empty("Nothing has changed while you watched."));
  if (!status || !health) {
    for (const id of ["nodes", "shards"]) show(id, empty("Not known until an oracle answers."));
    return showVerdict(...VERDICTS.unavailable, "No oracle answers. Check that they are running, and that this coordinator reaches them.");
  }
  const { nodes, shards, oracle, regions } = status;
  const facts = [
    `${number(nodes.filter((it) => it.state === "up").length)} of ${number(nodes.length)} nodes are up, and`,
    `${number(shards.filter(serves).length)} of ${number(shards.length)} shards are serving.`,
    oracle.leader ? `${oracle.leader} issues timestamps, in term ${oracle.term}.` : "No oracle issues timestamps.",
    // The remarks name each region that could not.
    ...(regions.length && regions.every((it) => it.can_be_lost) ? [`Any one region could be lost now: ${regions.map((it) => it.name).join(", ")}.`] : []),
  ];
  const down = nodes.filter((it) => it.state === "down").map((it) => it.name);
  const lost = down.length ? [`${abridged(down).join(", ")} ${down.length === 1 ? "is" : "are"} down: stopped, frozen or out of reach`] : [];
  showVerdict(...VERDICTS[health], facts.join(" "), abridged([...lost, ...remarks]));
  showNodes(nodes);
  showShards(shards, new Set(down));
}

/** @param {string} tone @param {string} headline @param {string} facts @param {string[]} remarks @returns {void} */
export function showVerdict(tone, headline, facts, remarks = []) {
  const list = element("ul", {}, ...remarks.map((it) => element("li", {}, it)));
  show("health", element("div", { class: `verdict ${tone}` }, element("h1", { class: "dot" }, headline), element("p", {}, facts), list));
}

/** @param {string[]} all @returns {string[]} */
const abridged = (all) => (all.length > MAX_REMARKS ? [...all.slice(0, MAX_REMARKS), `and ${number(all.length - MAX_REMARKS)} more`] : all);

/** @param {Shard} shard @returns {boolean} */
const serves = ({ group }) => group.leader !== null && group.waiting === null;

/** @param {Cluster["events"][number]} event @returns {Element} */
function eventLine([[after, by], { kind, text }]) {
  const [first, last] = [after, by].map((it) => new Date(it * 1000));
  /** @param {Date} it @returns {string} */
  const shown = (it) => (it.toDateString() === new Date().toDateString() ? it.toLocaleTimeString("en-GB") : it.toLocaleString("en-GB"));
  const time = by - after > MAX_BLUR_SECONDS ? `between ${shown(first)} and ${shown(last)}` : shown(last);
  return element("li", {}, small(time), element("span", { class: kind === "trouble" ? "toned warn" : "" }, text));
}

/** What is amiss with a node, in a word or two. @param {Member} node @returns {string} */
function trouble(node) {
  if (node.state !== "up") return node.state;
  if (node.standing !== "active") return node.standing;
  return node.sick ? "sick" : node.cannot_reach.length ? "cut off" : node.warnings.length ? "needs attention" : "";
}

/** Only so many nodes are named, and a warning that many share must not hide one that is down. @param {Member} node @returns {number} */
const gravity = (node) => (node.state !== "up" ? 3 : node.sick || node.cannot_reach.length ? 2 : Number(node.primary));

/** @param {Member} node @returns {string} */
const toneOf = (node) => (node.state === "down" ? "bad" : trouble(node) ? "warn" : "");

/** @param {Member} node @returns {string} */
function work(node) {
  if (node.role === "data") return `${size(node.bytes)} · ${number(node.requests_per_second)}/s`;
  return node.role === "oracle" ? (node.primary ? "primary oracle" : "standby oracle") : node.role;
}

/** @param {Member} node @returns {string} */
function describe(node) {
  const held = node.role === "data" && counted(node.replicas, "shard");
  return [node.name, node.address, trouble(node), held, work(node), node.disk && `${size(node.disk.free_bytes)} free`].filter(Boolean).join("\n");
}

/** @param {Member[]} nodes @returns {Element} */
function tiles(nodes) {
  const all = nodes.map((it) => element("div", { class: `tile ${toneOf(it)}`, title: describe(it) }, element("b", { class: "dot" }, it.name), small(trouble(it) || work(it))));
  return element("div", { class: "tiles" }, ...all);
}

/** The more there are in all, the smaller each is. @param {Element[]} cells @param {number} all @returns {Element} */
const grid = (cells, all) => element("div", { class: `cells ${all > 1200 ? "most" : all > 400 ? "many" : ""}` }, ...cells);

/** @param {Member[]} nodes @returns {void} */
function showNodes(nodes) {
  const sought = /** @type {HTMLInputElement} */ (byId("search")).value.trim();
  const isLarge = nodes.length > MAX_NAMED;
  const busiest = Math.max(1, ...nodes.map((it) => it.requests_per_second));
  /** @param {Member} it @returns {Element} */
  const cell = (it) => element("div", { class: `cell ${toneOf(it)}`, title: describe(it), share: (it.requests_per_second / busiest).toFixed(1) });
  /** @param {string | null} name @param {Member[]} members @param {Element} body @returns {Element} */
  const section = (name, members, body) => element("div", { class: "zone" }, name && element("h3", {}, `${name} `, small(counted(members.length, "node"))), body);
  const zones = [...new Set(nodes.map((it) => it.zone))].sort();
  const sections = zones.map((zone) => {
    const members = nodes.filter((it) => it.zone === zone);
    return section(zone ?? (zones.length > 1 ? "No zone" : null), members, isLarge ? grid(members.map(cell), nodes.length) : tiles(members));
  });
  const singled = nodes.filter((it) => (sought ? `${it.name} ${it.address}`.includes(sought) : isLarge && (trouble(it) || it.primary)));
  singled.sort((one, other) => gravity(other) - gravity(one));
  const heading = sought ? "Found" : "The primary oracle, and whatever is amiss";
  show("nodes", (sought || isLarge) && section(heading, singled, tiles(singled.slice(0, MAX_SINGLED_OUT))), ...sections);
}

/** @param {Shard[]} shards @param {Set<string>} down @returns {void} */
function showShards(shards, down) {
  const busiest = Math.max(1, ...shards.map((it) => it.requests_per_second));
  const cells = shards.map((shard) => {
    const { id, group, moving, splitting } = shard;
    const share = shard.requests_per_second / busiest;
    const calm = group.replicas.some((it) => down.has(it)) ? "warn" : share < 0.6 ? "faint" : "";
    const tone = !serves(shard) ? "bad" : moving || splitting ? "second" : calm;
    const load = `${size(shard.bytes)}, ${number(shard.requests_per_second)} requests a second`;
    const lines = [`shard ${id}`, `led by ${group.leader ?? "nobody"}`, `on ${group.replicas.join(", ")}`, load, moving, splitting];
    return element("div", { class: `cell ${tone}`, title: lines.filter(Boolean).join("\n"), share: share.toFixed(1) }, shards.length <= MAX_NAMED && String(id));
  });
  show("shards", grid(cells, cells.length));
}
