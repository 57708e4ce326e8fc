// A table's budgets and latencies over time. Kind is "Reads" or "Writes".

import { card, el } from "./dom.js";
import { count, millis, short } from "./format.js";
import { colour, legend, Plot } from "./plot.js";

const crowds = [["Others", "faint"], ["Hot", "hot"], ["Bystanders", "cool"]];

// axis draws a scale from zero to a round figure, and returns where a value lies on it.
function axis(plot, most) {
  const power = 10 ** Math.floor(Math.log10(most));
  const top = [1, 1.5, 2, 3, 4, 6, 8, 10].find(step => step * power >= most) * power;
  const y = value => plot.y(1 - value / top);
  for (const value of [0, top / 2, top]) {
    plot.line("line", [[plot.left, y(value)], [plot.left + plot.width, y(value)]]);
    plot.text(short(value), plot.left - 8, y(value), "right");
  }
  return y;
}

export function budgetChart(kind, title) {
  const canvas = el("canvas", { role: "img", "aria-label": title });
  const plot = new Plot(canvas, {}, ({ [kind]: flow }) =>
    [`${count(flow.Served)} units served`, `${count(flow.Borrowed)} of them borrowed`, `${count(flow.Refused)} refused`]);
  return {
    node: card(title, legend(["good", "own slice"], ["borrowed", "borrowed"], ["refused", "refused"]), canvas),
    show: (heat, seconds) => plot.show(seconds, () => {
      const budget = kind === "Reads" ? heat.ReadBudget : heat.WriteBudget;
      const y = axis(plot, Math.max(1, budget, ...seconds.map(s => s[kind].Served + s[kind].Refused)));
      for (const { Time, [kind]: flow } of seconds) {
        const x = plot.x(Time), width = (plot.x(Time + 1) - x) * 0.8;
        for (const [tone, height] of [["refused", flow.Served + flow.Refused], ["borrowed", flow.Served], ["good", flow.Served - flow.Borrowed]]) {
          plot.pen.fillStyle = colour(tone);
          plot.pen.fillRect(x, y(height), width, y(0) - y(height));
        }
      }
      plot.line("text", [[plot.left, y(budget)], [plot.left + plot.width, y(budget)]], [4, 4]);
    }),
  };
}

export function latencyChart(kind, title) {
  const canvas = el("canvas", { role: "img", "aria-label": title });
  const plot = new Plot(canvas, {}, second => crowds.filter(([crowd]) => second[crowd][kind].Count).map(([crowd]) => {
    const { P50, P99, Count } = second[crowd][kind];
    return `${crowd}: p50 ${millis(P50)}, p99 ${millis(P99)} ms, of ${count(Count)}`;
  }));
  return {
    node: card(title, legend(...crowds.toReversed().map(([crowd, tone]) => [tone, crowd.toLowerCase()])), canvas),
    show: (_, seconds) => plot.show(seconds, () => {
      const y = axis(plot, Math.max(1, ...seconds.flatMap(s => crowds.map(([crowd]) => s[crowd][kind].P99))));
      plot.pen.lineWidth = 1.75;
      for (const [crowd, tone] of crowds) {
        // A second without such a request is a gap, not a zero.
        let run = [];
        for (const second of [...seconds, null]) {
          const latency = second?.[crowd][kind];
          if (latency?.Count) {
            run.push([plot.x(second.Time + 0.4), y(latency.P99)], [plot.x(second.Time + 0.6), y(latency.P99)]);
          } else {
            plot.line(tone, run);
            run = [];
          }
        }
      }
    }),
  };
}
