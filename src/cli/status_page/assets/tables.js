// The tables of the page. Each function takes the document /api/status.

import {getOwnerColor} from "./arena_map.js";
import {
  createBadge, createElement, createPath, createSwatch, createText, getElement, renderTable,
} from "./elements.js";
import {
  formatByteRate, formatBytes, formatCount, formatDuration, formatLatency, formatRate, formatTime,
} from "./format.js";

const MAX_MEMBER_ROW_COUNT = 200;
// Members that need attention come first.
const STATE_RANKS = {suspended: 0, fencing: 1, fenced: 2, live: 3, left: 4};
const MEMBER_WEIGHTS = {
  name: () => 0,
  bytes: member => member.read_bytes_per_second + member.written_bytes_per_second,
  operations: member => member.operations_per_second,
};
const NAME_COLLATOR = new Intl.Collator("en", {numeric: true});

function createLease(member, leaseSeconds) {
  if (member.state !== "live") return "none";
  const bar = createElement("progress");
  bar.value = member.lease_remaining_seconds / leaseSeconds;
  return createElement("span", "", bar, `${member.lease_remaining_seconds.toFixed(1)} s`);
}

export function renderMembers(status) {
  const filter = getElement("member-filter").value.trim().toLowerCase();
  const getWeight = MEMBER_WEIGHTS[getElement("member-order").value];
  const members = status.members
      .filter(({name, state}) => `${name} ${state}`.toLowerCase().includes(filter))
      .sort((left, right) => (STATE_RANKS[left.state] ?? 9) - (STATE_RANKS[right.state] ?? 9) ||
          getWeight(right) - getWeight(left) || NAME_COLLATOR.compare(left.name, right.name))
      .slice(0, MAX_MEMBER_ROW_COUNT);
  renderSummary("member-summary", members, status.members.length, "Showing");
  renderTable("members", members, [
    ["Member", ({name}) => createElement("span", "", createSwatch(getOwnerColor(name)), name)],
    ["State", member => createBadge(member.state)],
    ["Lease", member => createLease(member, status.membership_lease_seconds)],
    ["Generation", member => member.generation, "number"],
    ["Arenas", member => member.arena_count, "number"],
    ["Write leases", member => member.write_lease_count, "number"],
    ["Locked files", member => member.locked_inode_count, "number"],
    ["Read", member => formatByteRate(member.read_bytes_per_second), "number"],
    ["Write", member => formatByteRate(member.written_bytes_per_second), "number"],
    ["Operations", member => formatRate(member.operations_per_second), "number"],
    ["Store p99", member => formatLatency(member.metadata_p99_seconds), "number"],
    ["Array p99", member => formatLatency(member.data_p99_seconds), "number"],
  ], filter ? "No member matches." : "No member has joined.");
}

export function listServers(status) {
  return [...status.metadata_servers, ...status.block_servers].map(
      ({name, address, state, problem, lun_problems, load}) =>
        ({name, address, state,
          problem: lun_problems || problem || (load === "normal" ? "" : load)}));
}

export function renderServers(status) {
  renderTable("servers", listServers(status), [
    ["Server", server => server.name],
    ["Address", server => server.address],
    ["State", server => createBadge(server.state)],
    ["Problem", server => createText(server.problem), "text"],
  ]);
}

export function renderScrubbing({scrub}) {
  const isVerified = scrub.pass_id !== 0 && scrub.pending_lun_ids.length === 0;
  const fraction = isVerified ? 1 : scrub.verified_bytes / Math.max(scrub.total_bytes, 1);
  getElement("scrub-state").replaceChildren(createBadge(scrub.state));
  getElement("scrub-progress").value = fraction;
  const progress = `${(100 * fraction).toFixed(1)}%, ` +
      `${formatBytes(scrub.verified_bytes)} of ${formatBytes(scrub.total_bytes)}` +
      (scrub.remaining_seconds ? `, ${formatDuration(scrub.remaining_seconds)} left` : "") +
      (scrub.is_check_pending ? ", metadata check pending" : "");
  getElement("scrub").replaceChildren(...[
    ["Latest pass", scrub.pass_id === 0 ? "none has started" : progress],
    ["Started", formatTime(scrub.start_time)],
    ["Last completed", formatTime(scrub.end_time)],
    ["Completed passes", formatCount(scrub.completed_pass_count)],
    ["Cap", scrub.bytes_per_second === 0 ? "none" : formatByteRate(scrub.bytes_per_second)],
    ["Reclaimed", formatBytes(scrub.reclaimed_bytes)],
    ["Scrubbers", scrub.scrubbers.join(", ") || "none is live"],
  ].flatMap(([term, value]) => [createElement("dt", "", term), createElement("dd", "", value)]));
}

function renderSummary(id, rows, totalCount, prefix, suffix = "") {
  getElement(id).textContent = rows.length >= totalCount ? "" :
      `${prefix} ${formatCount(rows.length)} of ${formatCount(totalCount)}${suffix}`;
}

export function renderFindings(status) {
  renderSummary("findings-summary", status.findings, status.scrub.finding_count, "Showing",
                ". “arenafs scrub findings” lists all");
  renderTable("findings", status.findings, [
    ["Found", finding => formatTime(finding.time)],
    ["Kind", finding => finding.kind.replaceAll("_", " ")],
    ["File", finding => finding.detail ? createText(finding.detail) : createPath(finding), "text"],
    ["Offset", finding => formatCount(finding.offset), "number"],
    ["Length", finding => formatCount(finding.length), "number"],
  ], "No damage is known.");
}

function describeConfirmation(fence) {
  if (fence.confirmation_time === null) return createBadge("fencing");
  const delayMs = new Date(fence.confirmation_time) - new Date(fence.time);
  return `after ${formatLatency(Math.max(delayMs, 1) / 1000)}`;
}

export function renderEvents(status) {
  const suffix = ". “arenafs events” lists more";
  renderSummary("fences-summary", status.fences, status.fence_count, "The latest", suffix);
  renderTable("fences", status.fences, [
    ["Time", fence => formatTime(fence.time)],
    ["Member", fence => fence.member],
    ["Generation", fence => fence.generation],
    ["Cause", fence => createText(fence.cause), "text"],
    ["Confirmed", describeConfirmation],
  ], "No fence is recorded.");
  renderSummary("failed-closes-summary", status.failed_closes, status.failed_close_count,
                "The latest", suffix);
  renderTable("failed-closes", status.failed_closes, [
    ["Time", event => formatTime(event.time)],
    ["Member", event => event.member],
    ["File", createPath, "text"],
    ["Cause", event => createText(event.cause), "text"],
  ], "No failed close is recorded.");
}
