// The map of arenas. All arenas form one sequence, in the order of LUN and index. The map shows a
// range of it in bands, and a cell stands for several arenas if the range is too long.

import {createElement, createSwatch, getColor, getElement, resetCanvas} from "./elements.js";
import {formatBytes, formatCount, formatPlural} from "./format.js";

const MAX_BAND_COUNT = 48;
const MAX_CELL_SIZE = 18;
const MIN_CELL_SIZE = 6;
const TARGET_HEIGHT = 300;
const BAND_GAP = 2;
const MIN_BAND_HEIGHT = 10;
// Cells that stand for the arenas of more owners than this share one color.
const MAX_OWNER_COLOR_COUNT = 32;
const LABEL_WIDTH = 92;
const ZOOM_FACTOR = 16;
const MAX_LISTED_OWNER_COUNT = 10;

// Names that differ in their last digit get distant hues.
export function getOwnerColor(name) {
  let hash = 0;
  for (const character of name) hash = (hash * 10 + character.charCodeAt(0)) % 1000003;
  return `hsl(${hash * 137.508 % 360} 68% ${[46, 56, 66][hash % 3]}%)`;
}

function formatRange(first, last) {
  return first === last ? `${first}` : `${first}–${last}`;
}

export class ArenaMap {
  constructor() {
    Object.assign(this, {canvas: getElement("map"), luns: [], used: new Uint8Array(), zoom: null,
                         offlineIds: new Set()});
    this.canvas.onpointermove = event => this.describeCell(this.findCell(event));
    this.canvas.onpointerleave = () => this.describeCell(null);
    this.canvas.onclick = event => this.zoomIn(this.findCell(event));
    getElement("map-reset").onclick = () => this.setZoom(null);
    getElement("map-filter").oninput = () => this.drawMap();
    this.describeCell(null);
  }

  setLuns(luns) {
    let arenaCount = 0;
    this.luns = luns.map(lun => ({...lun, start: arenaCount, end: arenaCount += lun.arena_count}));
    if (arenaCount !== this.used.length) this.zoom = null;
    this.used = new Uint8Array(arenaCount);
    this.grants = [];
    for (const lun of this.luns) {
      const percentages = atob(lun.used_percentages);
      for (let index = 0; index < percentages.length; ++index) {
        this.used[lun.start + index] = percentages.charCodeAt(index);
      }
      for (const owner of lun.owners) this.grants.push({...owner, position: lun.start + owner.index});
    }
    this.drawMap();
  }

  // Marks the LUNs that their block server in `status` does not report as open.
  setOfflineLuns({luns = [], block_servers: servers = []}) {
    const isOpen = ({id, server}) =>
      servers.some(({name, open_lun_ids}) => name === server && open_lun_ids?.includes(id));
    this.offlineIds = new Set(luns.filter(lun => !isOpen(lun)).map(({id}) => id));
    this.drawMap();
  }

  setZoom(range) {
    this.zoom = range;
    this.drawMap();
  }

  zoomIn(cell) {
    if (!cell) return;
    const {start, end} = cell.band;
    if (this.bands.length > 1) {
      this.setZoom({start, end});
    } else if (this.arenasPerCell > 1) {
      const length = Math.ceil((end - start) / ZOOM_FACTOR);
      const first = Math.max(start, Math.min(cell.start - (length >> 1), end - length));
      this.setZoom({start: first, end: first + length});
    }
  }

  // Sets the bands, the size of a cell and its number of arenas. Returns the height.
  computeLayout() {
    const {start, end} = this.zoom ?? {start: 0, end: this.used.length};
    const luns = this.luns.filter(lun => lun.start < end && lun.end > start);
    const groupSize = Math.ceil(luns.length / MAX_BAND_COUNT);
    this.bands = [];
    for (let index = 0; index < luns.length; index += groupSize) {
      const [first, last] = [luns[index], luns[Math.min(index + groupSize, luns.length) - 1]];
      this.bands.push({label: `LUN ${formatRange(first.id, last.id)}`,
                       isOffline: luns.slice(index, index + groupSize)
                           .some(({id}) => this.offlineIds.has(id)),
                       start: Math.max(first.start, start), end: Math.min(last.end, end)});
    }
    const bandHeight = Math.max(Math.floor(TARGET_HEIGHT / this.bands.length) - BAND_GAP,
                                MIN_BAND_HEIGHT);
    const arenaCount = Math.max(...this.bands.map(band => band.end - band.start));
    const width = Math.max(this.canvas.clientWidth - LABEL_WIDTH, MAX_CELL_SIZE);
    const countCells = size => Math.floor(width / size) * Math.floor(bandHeight / size);
    let size = Math.min(MAX_CELL_SIZE, bandHeight);
    while (size > MIN_CELL_SIZE && countCells(size) < arenaCount) --size;
    this.arenasPerCell = Math.ceil(arenaCount / countCells(size));
    // The longest band fills the width.
    const cellCount = Math.ceil(arenaCount / this.arenasPerCell);
    const rowCount = Math.ceil(cellCount / Math.floor(width / size));
    this.columnCount = Math.ceil(cellCount / rowCount);
    this.cellWidth = width / this.columnCount;
    this.cellHeight = Math.min(MAX_CELL_SIZE, Math.floor(bandHeight / rowCount));
    const pitch = rowCount * this.cellHeight + BAND_GAP;
    this.bands.forEach((band, index) => Object.assign(band, {
      top: index * pitch, cellCount: Math.ceil((band.end - band.start) / this.arenasPerCell),
    }));
    return this.bands.length * pitch;
  }

  getCell(band, index) {
    const start = band.start + index * this.arenasPerCell;
    return {band, start, end: Math.min(start + this.arenasPerCell, band.end)};
  }

  findCell({offsetX, offsetY}) {
    const band = this.bands?.findLast(({top}) => top <= offsetY);
    const column = Math.floor((offsetX - LABEL_WIDTH) / this.cellWidth);
    if (!band || column < 0 || column >= this.columnCount) return null;
    const index = Math.floor((offsetY - band.top) / this.cellHeight) * this.columnCount + column;
    return index < band.cellCount ? this.getCell(band, index) : null;
  }

  getUsedFraction({start, end}) {
    let sum = 0;
    for (let position = start; position < end; ++position) sum += this.used[position];
    return sum / (end - start) / 100;
  }

  fillCell(context, band, index, color, opacity) {
    Object.assign(context, {fillStyle: color, globalAlpha: opacity});
    const column = index % this.columnCount;
    const [left, right] = [column, column + 1].map(edge => Math.round(edge * this.cellWidth));
    const top = band.top + Math.floor(index / this.columnCount) * this.cellHeight;
    context.fillRect(LABEL_WIDTH + left, top, right - left - 1, this.cellHeight - 1);
  }

  drawMap() {
    this.canvas.style.visibility = this.used.length === 0 ? "hidden" : "";
    if (this.used.length === 0) {
      getElement("map-summary").textContent = "Listing the arenas…";
      getElement("map-legend").replaceChildren();
      return;
    }
    const context = resetCanvas(this.canvas, this.computeLayout());
    const filter = getElement("map-filter").value.trim().toLowerCase();
    const grants = this.grants.filter(({name}) => name.toLowerCase().includes(filter));
    const [freeColor, fullColor] = [getColor("arena-free"), getColor("arena-full")];
    const sharedColor = this.arenasPerCell > 1 &&
        new Set(grants.map(({name}) => name)).size > MAX_OWNER_COLOR_COUNT && getColor("series-0");
    for (const band of this.bands) {
      Object.assign(context, {fillStyle: getColor(band.isOffline ? "bad" : "muted"), globalAlpha: 1});
      context.fillText(band.label, 0, band.top + Math.max(this.cellHeight, MIN_BAND_HEIGHT) / 2);
      for (let index = 0; index < band.cellCount; ++index) {
        const fraction = this.getUsedFraction(this.getCell(band, index));
        this.fillCell(context, band, index, freeColor, 1);
        if (fraction === 0) continue;
        this.fillCell(context, band, index, fullColor, (0.15 + 0.85 * fraction) * (filter ? 0.3 : 1));
      }
      for (const {position, name, is_revoked} of grants) {
        if (position < band.start || position >= band.end) continue;
        this.fillCell(context, band, Math.floor((position - band.start) / this.arenasPerCell),
                      sharedColor || getOwnerColor(name), sharedColor || is_revoked ? 0.35 : 1);
      }
      for (let index = 0; band.isOffline && index < band.cellCount; ++index) {
        this.fillCell(context, band, index, getColor("bad"), 0.6);
      }
    }
    this.renderCaptions(grants, sharedColor);
  }

  renderCaptions(grants, sharedColor) {
    const canZoom = this.bands.length > 1 || this.arenasPerCell > 1;
    this.canvas.style.cursor = canZoom ? "zoom-in" : "";
    getElement("map-reset").hidden = this.zoom === null;
    getElement("map-summary").textContent =
        `${formatPlural(this.used.length, "arena")}, ${formatCount(this.grants.length)} granted` +
        (this.arenasPerCell > 1 ? `, ${formatCount(this.arenasPerCell)} per cell` : "") +
        (this.offlineIds.size > 0 ? `, ${formatPlural(this.offlineIds.size, "LUN")} offline` : "");
    const counts = new Map();
    for (const {name} of grants) counts.set(name, (counts.get(name) ?? 0) + 1);
    const owners = [...counts].sort((left, right) =>
      right[1] - left[1] || left[0].localeCompare(right[0], "en", {numeric: true}));
    const createEntry = (color, ...text) => createElement("span", "", createSwatch(color), ...text);
    const omittedCount = owners.length - MAX_LISTED_OWNER_COUNT;
    const ownerEntries = sharedColor ? [createEntry(
        sharedColor, `granted to ${formatCount(owners.length)} owners: zoom in or highlight one`)] : [
      ...owners.slice(0, MAX_LISTED_OWNER_COUNT).map(([name, count]) =>
        createEntry(getOwnerColor(name), `${name} `, createElement("b", "", count))),
      omittedCount > 0 ? `and ${formatPlural(omittedCount, "more owner")}` : "",
    ];
    getElement("map-legend").replaceChildren(
        createEntry(getColor("arena-free"), "no owner, empty"),
        createEntry(getColor("arena-full"), "no owner, full"),
        this.offlineIds.size > 0 ? createEntry(getColor("bad"), "LUN offline") : "",
        ...ownerEntries);
  }

  describeCell(cell) {
    const detail = getElement("map-detail");
    if (!cell) {
      detail.textContent = "A member owns an arena while it holds a grant to write there. " +
          "Point at a cell for details, and click to zoom.";
      return;
    }
    const lun = this.luns.find(({end}) => cell.start < end);
    const end = Math.min(cell.end, lun.end);
    const names = new Set(this.grants
        .filter(({position}) => position >= cell.start && position < cell.end)
        .map(({name, is_revoked}) => is_revoked ? `${name} (revoked)` : name));
    const omittedCount = names.size - MAX_LISTED_OWNER_COUNT;
    detail.textContent =
        `LUN ${lun.id} on ${lun.server}${this.offlineIds.has(lun.id) ? " (offline)" : ""}, ` +
        `arena ${formatRange(cell.start - lun.start, end - 1 - lun.start)} ` +
        `(${formatBytes(lun.arena_size * (end - cell.start))}): ` +
        `${Math.round(100 * this.getUsedFraction(cell))}% used, ` +
        (names.size === 0 ? "no owner" :
          `owned by ${[...names].slice(0, MAX_LISTED_OWNER_COUNT).join(", ")}`) +
        (omittedCount > 0 ? ` and ${omittedCount} more` : "");
  }
}
