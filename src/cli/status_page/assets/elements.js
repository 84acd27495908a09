// Builds elements. Every string becomes a text node, never markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

const STATE_LEVELS = {
  live: "good", leader: "good", follower: "good", open: "good", running: "good",
  suspended: "warning", recovering: "warning", paused: "warning",
  fencing: "bad", fenced: "bad", closed: "bad", unreachable: "bad",
};

export function createBadge(state) {
  return createElement("span", `badge ${STATE_LEVELS[state] ?? "neutral"}`, state);
}

export function createSwatch(color) {
  const swatch = createElement("span", "swatch");
  swatch.style.background = color;
  return swatch;
}

// Control and format characters, which include the bidirectional ones.
const INVISIBLE_CHARACTER = /([\p{Cc}\p{Cf}\p{Zl}\p{Zp}])/u;

function createEscape(code, prefix, digitCount) {
  return createElement("span", "escape", prefix + code.toString(16).padStart(digitCount, "0"));
}

// Shows each invisible character of `text` as an escape sequence.
export function createText(text, className = "") {
  const parts = text.split(INVISIBLE_CHARACTER).map(
      (part, index) => index % 2 === 0 ? part : createEscape(part.codePointAt(0), "\\u", 4));
  return createElement("span", className, ...parts);
}

// A path that is not UTF-8 is shown as bytes.
export function createPath({path, path_base64}) {
  if (path_base64 === undefined) return createText(path, "path");
  const parts = [...atob(path_base64)].map(
      byte => /[ -~]/.test(byte) ? byte : createEscape(byte.charCodeAt(0), "\\x", 2));
  return createElement("span", "path", ...parts);
}

const renderedRows = new Map();

// Each column is [heading, function from a row to a cell, optional class]. A table whose rows are
// unchanged is kept, and with it the user's selection.
export function renderTable(id, rows, columns, emptyText) {
  const serializedRows = JSON.stringify(rows);
  if (renderedRows.get(id) === serializedRows) return;
  renderedRows.set(id, serializedRows);
  const createRow = (tag, getContent) => createElement(
      "tr", "", ...columns.map(column => createElement(tag, column[2], getContent(column))));
  getElement(id).replaceChildren(rows.length === 0 ?
    createElement("p", "empty", emptyText) :
    createElement("table", "",
                  createElement("thead", "", createRow("th", column => column[0])),
                  createElement("tbody", "",
                                ...rows.map(row => createRow("td", column => column[1](row))))));
}

export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

// Clears the canvas, and returns a context whose unit is the CSS pixel.
export function resetCanvas(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.textBaseline = "middle";
  return context;
}
