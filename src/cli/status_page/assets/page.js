// Polls the documents of `arenafs status-page`, and renders them.

import {ArenaMap} from "./arena_map.js";
import {Chart} from "./chart.js";
import {createElement, getElement} from "./elements.js";
import {
  formatByteRate, formatBytes, formatCount, formatLatency, formatPlural, formatRate, formatTime,
} from "./format.js";
import {
  listServers, renderEvents, renderFindings, renderMembers, renderScrubbing, renderServers,
} from "./tables.js";

const POLL_INTERVAL_MS = 2000;
const MAX_ARENA_MAP_AGE_MS = 6000;
const REQUEST_TIMEOUT_MS = 8000;
// As in the alert rules.
const LOW_SPACE_FRACTION = 0.1;
const RECENT_FENCE_MINUTES = 15;
const RECENT_FAILED_CLOSE_MINUTES = 60;

const arenaMap = new ArenaMap();
const charts = [
  new Chart(getElement("charts"), "Array throughput", formatByteRate, 1e6, [
    {field: "read_bytes_per_second", label: "Read", colorIndex: 0},
    {field: "written_bytes_per_second", label: "Write", colorIndex: 1},
    {field: "scrubbed_bytes_per_second", label: "Scrub", colorIndex: 2},
  ]),
  new Chart(getElement("charts"), "Operations at the store", formatRate, 10, [
    {field: "queries_per_second", label: "Queries", colorIndex: 0},
    {field: "mutations_per_second", label: "Mutations", colorIndex: 1},
  ]),
  new Chart(getElement("charts"), "Answered by the mounts’ caches", formatRate, 10, [
    {field: "cache_hits_per_second", label: "Cache hits", colorIndex: 2},
  ]),
  new Chart(getElement("charts"), "Latency", formatLatency, 0.001, [
    {field: "metadata_p99_seconds", label: "Store p99", colorIndex: 0},
    {field: "metadata_p50_seconds", label: "p50", colorIndex: 0, isFaint: true},
    {field: "data_p99_seconds", label: "Array p99", colorIndex: 1},
    {field: "data_p50_seconds", label: "p50", colorIndex: 1, isFaint: true},
  ]),
];

// The latest /api/status. It has `members` once a leader has answered.
let status = {};
let arenasTimeMs = undefined;

function countMembers(...states) {
  return status.members.filter(member => states.includes(member.state)).length;
}

function isSpaceLow() {
  return status.free_bytes < LOW_SPACE_FRACTION * status.capacity_bytes;
}

function describeRecentEvent([latest], minutes, describeEvent) {
  return latest && status.poll_time_ms - new Date(latest.time) < minutes * 60000 &&
      `${describeEvent(latest)} at ${formatTime(latest.time)}.`;
}

function listWarnings() {
  const servers = listServers(status).filter(server => server.problem);
  const stoppedCount = countMembers("suspended", "fencing", "fenced");
  const findingCount = status.scrub.finding_count;
  return [
    ...servers.map(({name, state, problem}) => `${name} is ${state}: ${problem}`),
    stoppedCount > 0 && `${formatPlural(stoppedCount, "member")} suspended or fenced.`,
    findingCount > 0 && `${formatPlural(findingCount, "finding")}: stored data is damaged.`,
    describeRecentEvent(status.fences, RECENT_FENCE_MINUTES, ({member}) => `${member} was fenced`),
    describeRecentEvent(status.failed_closes, RECENT_FAILED_CLOSE_MINUTES,
                        ({member}) => `A close failed on ${member}`),
    isSpaceLow() && `Less than ${100 * LOW_SPACE_FRACTION}% of the space is free.`,
    status.scrub.scrubbers.length === 0 && "No scrubber is live.",
    status.scrub.state === "paused" && "Scrubbing is paused.",
  ].filter(Boolean);
}

function renderHealth(label, level, warnings = []) {
  Object.assign(getElement("health"), {textContent: label, className: `badge ${level}`});
  document.title = `${label} – arenafs ${status.volume ?? ""}`;
  getElement("warnings").hidden = warnings.length === 0;
  getElement("warnings").replaceChildren(...warnings.map(text => createElement("li", "", text)));
  getElement("banner").hidden = level !== "bad";
}

function renderOutage(label, title, detail) {
  renderHealth(label, "bad");
  getElement("banner-title").textContent = title;
  getElement("banner-detail").textContent = detail + (status.update_time_ms ?
    `\nThe grey figures are from ${formatTime(status.update_time_ms)}.` : "");
}

function renderTiles() {
  const {totals, scrub} = status;
  const stoppedCount = countMembers("suspended", "fencing", "fenced");
  const describeLatest = events =>
    events.length === 0 ? "since the format" : `last ${formatTime(events[0].time)}`;
  getElement("tiles").replaceChildren(...[
    ["Live members", formatCount(countMembers("live")),
     `${formatCount(stoppedCount)} suspended or fenced`, stoppedCount > 0 && "warning"],
    ["Free space", formatBytes(status.free_bytes),
     `of ${formatBytes(status.capacity_bytes)}, ${formatPlural(status.inode_count, "inode")}` +
         (status.trash_entry_count > 0 ? `, ${formatBytes(status.trash_bytes)} in the trash` : "") +
         (status.snapshot_count > 0 ? `, ${formatBytes(status.snapshot_bytes)} in snapshots` : ""),
     isSpaceLow() && "bad"],
    ["Throughput", formatByteRate(totals.read_bytes_per_second + totals.written_bytes_per_second),
     `${formatCount(Math.round(totals.operations_per_second))} operations/s`],
    ["Findings", formatCount(scrub.finding_count), "damaged ranges",
     scrub.finding_count > 0 && "bad"],
    ["Fences", formatCount(status.fence_count), describeLatest(status.fences)],
    ["Failed closes", formatCount(status.failed_close_count), describeLatest(status.failed_closes)],
  ].map(([label, value, note, level]) => createElement(
      "div", "tile", createElement("span", "note", label), createElement("strong", level, value),
      createElement("span", "note", note))));
}

function renderCharts() {
  const {fields, rows} = status.history;
  const endTime = status.poll_time_ms;
  const rangeStart = endTime - 1000 * getElement("time-range").value;
  const samples = rows.filter(([time]) => time >= rangeStart).map(([time, ...values]) =>
    ({time, ...Object.fromEntries(fields.map((field, index) => [field, values[index]]))}));
  // A short history fills the width.
  const startTime = Math.max(rangeStart, Math.min(rows[0][0], endTime - 30000));
  for (const chart of charts) chart.setSamples(samples, startTime, endTime);
}

function renderLeaderData() {
  if (!status.members) return;
  renderTiles();
  renderCharts();
  for (const render of [renderMembers, renderScrubbing, renderFindings, renderEvents]) {
    render(status);
  }
}

function renderStatus() {
  getElement("volume").textContent = status.volume;
  if (!status.poll_time_ms) return;
  document.body.className = status.problem ? "stale" : "";
  document.querySelector("main").hidden = false;
  for (const element of document.querySelectorAll(".leader-data")) element.hidden = !status.members;
  getElement("updated").textContent =
      (status.problem ? "" : `Leader ${status.leader}, term ${status.term} · `) +
      formatTime(status.poll_time_ms);
  renderServers(status);
  renderLeaderData();
  if (status.problem) {
    renderOutage("unreachable", "The cluster is unreachable", status.problem);
  } else if (listWarnings().length > 0) {
    renderHealth("needs attention", "warning", listWarnings());
  } else {
    renderHealth("healthy", "good");
  }
}

async function fetchDocument(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) throw new Error(`${path}: HTTP status ${response.status}`);
  return response.json();
}

async function pollDocuments() {
  try {
    status = await fetchDocument("api/status");
    renderStatus();
    // The server lists the arenas again only after a request for them.
    if (status.members && status.arenas_time_ms !== arenasTimeMs && !document.hidden) {
      const arenas = await fetchDocument("api/arenas");
      arenasTimeMs = arenas.time_ms;
      // The first request after a pause gets the listing from before the pause.
      const isObsolete = status.update_time_ms - arenas.time_ms > MAX_ARENA_MAP_AGE_MS;
      arenaMap.setLuns(isObsolete ? [] : arenas.luns);
    }
    arenaMap.setOfflineLuns(status);
  } catch (error) {
    document.body.className = "stale disconnected";
    renderOutage("disconnected", "The status page’s server does not answer",
                 `The state of the cluster is unknown. Is “arenafs status-page” running? (${error})`);
  }
  setTimeout(pollDocuments, POLL_INTERVAL_MS);
}

function redrawPage() {
  renderLeaderData();
  arenaMap.drawMap();
}

for (const id of ["time-range", "member-order", "member-filter"]) {
  getElement(id).oninput = renderLeaderData;
}
addEventListener("resize", redrawPage);
matchMedia("(prefers-color-scheme: dark)").onchange = redrawPage;
pollDocuments();
