// Hash range against time. Colour is demand, whether or not it was served.

import { card, el, update } from "./dom.js";
import { count, place, sum } from "./format.js";
import { colour, legend, Plot } from "./plot.js";

// The ramp keeps to the hue of heat. It gets lighter all the way, so it reads without colour too.
const ramp = [[16, 19, 30], [52, 38, 34], [104, 62, 36], [176, 100, 44], [255, 148, 64], [255, 214, 165]];
const notch = 0.4; // of a cell's width marks refusals, at most: the hottest cells must still look it
const labelled = 8; // keys
const labelWidth = 130, labelHeight = 14;

function shade(share) {
  const at = Math.sqrt(share) * (ramp.length - 1), i = Math.min(Math.floor(at), ramp.length - 2);
  return `rgb(${ramp[i].map((from, channel) => from + (ramp[i + 1][channel] - from) * (at - i))})`;
}

const prefix = down => Math.min(0xffff, Math.floor(down * 0x10000)).toString(16).padStart(4, "0");

export function heatMap() {
  const canvas = el("canvas.map", { role: "img", "aria-label": "Demand by hash range and time" });
  const key = el("div");
  const plot = new Plot(canvas, { right: labelWidth }, (second, down) => {
    const bands = second.Demand.length, band = Math.floor(down * bands);
    return [`hashes ${prefix(band / bands)}… to ${prefix((band + 1) / bands)}…`,
      `${count(second.Demand[band])} units asked, ${count(second.Refused[band])} refused`];
  });
  return {
    node: card("Heat, by hash range", key, canvas),
    show(heat, seconds) {
      const most = scale(seconds);
      const gradient = el("i.ramp", { style: `background: linear-gradient(to right, ${[0, 0.04, 0.16, 0.36, 0.64, 1].map(s => `${shade(s)} ${100 * s}%`)})` });
      update(key, el("div.legend", null, el("span", null, "0", gradient, `${count(most)} units a second`), legend(["refused", "some refused"]), "[ split  ] merge"));
      plot.show(seconds, () => {
        drawCells(plot, seconds, most);
        drawPartitions(plot, heat);
        drawKeys(plot, heat.Keys.filter(k => k.Hot).slice(0, labelled));
      });
    },
  };
}

// scale leaves room above an even load, which would otherwise look white-hot.
function scale(seconds) {
  return Math.max(10, ...seconds.map(s => Math.max(...s.Demand, (8 * sum(s.Demand, units => units)) / s.Demand.length)));
}

function drawCells(plot, seconds, most) {
  const { pen } = plot, refused = colour("refused");
  for (const second of seconds) {
    const x = Math.round(plot.x(second.Time)), width = Math.round(plot.x(second.Time + 1)) - x;
    second.Demand.forEach((units, band, { length }) => {
      const y = Math.round(plot.y(band / length)), height = Math.round(plot.y((band + 1) / length)) - y;
      pen.fillStyle = shade(units / most);
      pen.fillRect(x, y, width, height);
      pen.fillStyle = refused;
      if (second.Refused[band]) pen.fillRect(x, y, Math.max(1, (notch * width * second.Refused[band]) / units), height);
    });
  }
  for (const down of [0, 0.25, 0.5, 0.75, 1]) plot.text(prefix(down), plot.left - 8, plot.y(down), "right");
}

// Each split is a bracket over the range that it cut, and a merge is one the other way round. Ticks at the edge are the boundaries now.
function drawPartitions(plot, heat) {
  const edge = plot.left + plot.width;
  for (const partition of heat.Partitions) {
    const y = plot.y(place(partition.FirstHash));
    plot.line("faint", [[edge + 1, y], [edge + 6, y]]);
  }
  plot.pen.lineWidth = 2;
  for (const split of heat.Splits) {
    const x = plot.x(split.Time), from = plot.y(place(split.FirstHash)), to = plot.y(place(split.LastHash));
    const tip = x + (split.Pieces > 1 ? 4 : -4);
    if (plot.left <= x && x <= edge) plot.line("text", [[tip, from], [x, from], [x, to], [tip, to]]);
  }
  plot.pen.lineWidth = 1;
}

// Labels keep to hash order, and are pushed apart where they would overlap.
function drawKeys(plot, keys) {
  const edge = plot.left + plot.width;
  let floor = plot.top;
  keys.toSorted((a, b) => place(a.Hash) - place(b.Hash)).forEach((key, i) => {
    const y = plot.y(place(key.Hash));
    const at = Math.min(Math.max(y, floor), plot.y(1) - (keys.length - 1 - i) * labelHeight);
    floor = at + labelHeight;
    const name = key.Name || key.Hash;
    plot.line("hot", [[edge + 1, y], [edge + 8, y], [edge + 18, at]]);
    plot.text(name.length > 17 ? `${name.slice(0, 7)}…${name.slice(-9)}` : name, edge + 22, at, "left", "text");
  });
}
