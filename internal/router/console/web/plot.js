// What the heat map and the charts share: a canvas with time along the bottom, and a tip under the pointer.

import { el } from "./dom.js";
import { clock } from "./format.js";

export const colour = name => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

export const legend = (...entries) =>
  el("div.legend", null, entries.map(([tone, label]) => el("span", null, el(`i.${tone}`), label)));

export class Plot {
  #margin;
  #seconds = [];
  #draw = () => {};

  // describe is given the second under the pointer, and how far down the plot that is, from 0 to 1.
  constructor(canvas, margin, describe) {
    this.canvas = canvas;
    this.#margin = { left: 44, right: 8, top: 6, bottom: 20, ...margin };
    const tip = document.querySelector("#tip");
    canvas.addEventListener("pointerleave", () => (tip.hidden = true));
    canvas.addEventListener("pointermove", event => {
      const second = this.#seconds.find(s => this.x(s.Time) <= event.offsetX && event.offsetX < this.x(s.Time + 1));
      const down = (event.offsetY - this.top) / this.height;
      if ((tip.hidden = !second || down < 0 || down >= 1)) return;
      tip.textContent = [clock(second.Time), ...describe(second, down)].join("\n");
      tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
      tip.style.top = `${event.clientY + 14}px`;
    });
    new ResizeObserver(() => this.#paint()).observe(canvas);
  }

  show(seconds, draw) {
    this.#seconds = seconds;
    this.#draw = draw;
    this.#paint();
  }

  x(time) { return this.left + (this.width * (time - this.from)) / this.span; }

  y(down) { return this.top + this.height * down; }

  line(tone, points, dash = []) {
    const { pen } = this;
    pen.strokeStyle = colour(tone);
    pen.setLineDash(dash);
    pen.beginPath();
    for (const [x, y] of points) pen.lineTo(x, y);
    pen.stroke();
  }

  text(text, x, y, align, tone = "faint") {
    Object.assign(this.pen, { fillStyle: colour(tone), textAlign: align });
    this.pen.fillText(text, x, y);
  }

  #paint() {
    const { canvas } = this, margin = this.#margin, seconds = this.#seconds;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    this.pen = canvas.getContext("2d");
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(this.pen, { font: "11px Inter, system-ui, sans-serif", textBaseline: "middle", lineJoin: "round" });
    Object.assign(this, {
      left: margin.left, width: canvas.clientWidth - margin.left - margin.right,
      top: margin.top, height: canvas.clientHeight - margin.top - margin.bottom,
    });
    if (!seconds.length) return this.text("Recording begins when somebody looks…", this.left + this.width / 2, this.y(0.5), "center");

    const until = seconds.at(-1).Time + 1;
    this.span = [30, 60].find(span => span >= until - seconds[0].Time) ?? 120;
    this.from = until - this.span;
    const step = [5, 10, 20, 30].find(step => (this.width * step) / this.span > 90) ?? 60;
    for (let time = Math.ceil((this.from + 1) / step) * step; time < until - 1; time += step) {
      this.text(clock(time), this.x(time), this.y(1) + 13, "center");
    }
    this.#draw(this);
  }
}
