// Turns values into text.

const NO_VALUE = "–";

function formatScaled(value, units) {
  let index = 0;
  for (; value >= 999.5 && index + 1 < units.length; ++index) value /= 1000;
  return Number(value.toPrecision(3)) + units[index];
}

export function formatBytes(byteCount) {
  return formatScaled(byteCount, [" B", " kB", " MB", " GB", " TB", " PB", " EB"]);
}

export function formatByteRate(rate) {
  return `${formatBytes(rate)}/s`;
}

export function formatRate(rate) {
  return `${formatScaled(rate, ["", "k", "M"])}/s`;
}

export function formatLatency(seconds) {
  return seconds === null ? NO_VALUE : formatScaled(seconds * 1e6, [" µs", " ms", " s"]);
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatPlural(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${(seconds / 3600).toFixed(1)} h`;
  return `${(seconds / 86400).toFixed(1)} days`;
}

// Both use the browser's time zone. Swedish dates follow ISO 8601.
export function formatTime(time) {
  return time ? new Date(time).toLocaleString("sv-SE") : NO_VALUE;
}

export function formatTimeOfDay(time) {
  return new Date(time).toLocaleTimeString("sv-SE");
}
