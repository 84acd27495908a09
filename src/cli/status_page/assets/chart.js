// A line chart of some fields of the history.

import {createElement, createSwatch, getColor, resetCanvas} from "./elements.js";
import {formatTimeOfDay} from "./format.js";

const HEIGHT = 150;
const MARGIN = {left: 62, right: 4, top: 12, bottom: 22};
// A longer interval between two samples is an outage, and interrupts the lines.
const MAX_GAP_MS = 5000;

// Returns the smallest of 1, 2, 4 and 6 times a power of ten that reaches `value`.
function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].find(factor => factor * power >= value) * power;
}

export class Chart {
  // Each series is {field, label, colorIndex, isFaint}. The axis reaches at least `minScale`.
  constructor(parent, title, formatValue, minScale, series) {
    Object.assign(this, {formatValue, minScale, series, pointerX: null});
    this.canvas = createElement("canvas");
    this.canvas.role = "img";
    this.canvas.ariaLabel = title;
    this.legend = createElement("div", "legend");
    parent.append(createElement("div", "", createElement("h3", "", title), this.canvas, this.legend));
    this.canvas.onpointermove = event => this.movePointer(event.offsetX);
    this.canvas.onpointerleave = () => this.movePointer(null);
  }

  // Each sample has `time` and the fields of the series.
  setSamples(samples, startTime, endTime) {
    Object.assign(this, {samples, startTime, endTime});
    this.drawChart();
  }

  movePointer(x) {
    this.pointerX = x;
    if (this.samples) this.drawChart();
  }

  getX(time) {
    const width = this.canvas.clientWidth - MARGIN.left - MARGIN.right;
    return MARGIN.left + width * (time - this.startTime) / (this.endTime - this.startTime);
  }

  getY(value) {
    return HEIGHT - MARGIN.bottom - (HEIGHT - MARGIN.top - MARGIN.bottom) * value / this.scale;
  }

  drawChart() {
    const values = this.samples.flatMap(sample => this.series.map(({field}) => sample[field]));
    this.scale = roundUpScale(Math.max(this.minScale, ...values));
    const context = resetCanvas(this.canvas, HEIGHT);
    this.drawAxes(context);
    let selected = this.samples.at(-1);
    if (this.pointerX !== null && selected) {
      selected = this.samples.find(sample => this.getX(sample.time) >= this.pointerX) ?? selected;
      context.fillRect(this.getX(selected.time), MARGIN.top, 1, this.getY(0) - MARGIN.top);
    }
    for (const series of this.series.toReversed()) this.drawSeries(context, series);
    this.legend.replaceChildren(...this.series.map(series => createElement(
        "span", "", createSwatch(this.getSeriesColor(series)), `${series.label} `,
        createElement("b", "", selected ? this.formatValue(selected[series.field]) : ""))));
    if (this.pointerX !== null && selected) this.legend.append(formatTimeOfDay(selected.time));
  }

  drawAxes(context) {
    context.textAlign = "right";
    for (const value of [0, this.scale / 2, this.scale]) {
      const y = Math.round(this.getY(value));
      context.fillStyle = getColor("line");
      context.fillRect(MARGIN.left, y, this.getX(this.endTime) - MARGIN.left, 1);
      context.fillStyle = getColor("muted");
      context.fillText(value === 0 ? "0" : this.formatValue(value), MARGIN.left - 6, y);
    }
    for (const [fraction, alignment] of [[0, "left"], [0.5, "center"], [1, "right"]]) {
      const time = this.startTime + fraction * (this.endTime - this.startTime);
      context.textAlign = alignment;
      context.fillText(formatTimeOfDay(time), this.getX(time), HEIGHT - 9);
    }
  }

  getSeriesColor({colorIndex, isFaint}) {
    return getColor(`series-${colorIndex}`) + (isFaint ? "66" : "");
  }

  drawSeries(context, series) {
    Object.assign(context, {
      strokeStyle: this.getSeriesColor(series), lineWidth: 1.75, lineJoin: "round", lineCap: "round",
    });
    context.beginPath();
    let previousTime = -Infinity;
    for (const sample of this.samples) {
      if (sample[series.field] === null) continue;
      const [x, y] = [this.getX(sample.time), this.getY(sample[series.field])];
      // An isolated sample becomes a dot.
      if (sample.time - previousTime > MAX_GAP_MS) context.moveTo(x - 0.1, y);
      context.lineTo(x, y);
      previousTime = sample.time;
    }
    context.stroke();
  }
}
