// The past day. The address holds the period and the table, so that a link to a storm can be passed on.

import { call, poll } from "./api.js";
import { card, el, grid, update } from "./dom.js";
import { count, moment, sum } from "./format.js";
import { legend } from "./plot.js";
import { hottestKeys, hurtingTables, tableLink } from "./traffic.js";

const minute = 60, quarter = 15 * minute, hour = 60 * minute;

export function showHistory({ root, signal }, from, span, table = "") {
  const link = (from, span, only = table) => `#/history/${from}/${span}/${only}`;
  const period = Number(from) ? { From: Number(from), Until: Number(from) + Number(span) } : {};
  poll(signal, 5000, async () => {
    const past = await call("DescribeHistory", { ...period, OnlyTable: table }, signal);
    const strip = (end, step, columns) => timeline(past, link, Math.ceil(end / step) * step - step * columns, step, columns);
    const now = Date.now() / 1000;
    update(root,
      el("div.title", null, el("h1", null, table ? `History of ${table}` : "History"),
        el("span", null, `${moment(past.From)} to ${moment(past.Until)}`),
        period.From && el("a", { href: link(0, 0) }, "The last hour"),
        table && el("a", { href: link(from, span, "") }, "All tables")),
      card("The day, by the quarter hour", legend(["bad", "unavailable"], ["refused", "refused"], ["faint", "something was done"]), strip(now, quarter, 100)),
      card("By the minute", "click a column to see its period", strip(Math.min(now, (past.From + past.Until + hour) / 2), minute, 60)),
      el("div.columns", null,
        el("div.stack", null, hurtingTables(past.Traffic, "requests", "Nothing was refused."), events(past)),
        hottestKeys(past.Traffic, "requests", 50)));
  });
}

// Heights go by the square root, or a storm would hide a small outage.
function timeline(past, link, first, step, length) {
  const columns = Array.from({ length }, (_, i) => {
    const start = first + i * step, minutes = past.Minutes.filter(m => start <= m.Start && m.Start < start + step);
    return { start, bad: sum(minutes, m => m.Unavailable), refused: sum(minutes, m => m.Refused), events: sum(minutes, m => m.Events) };
  });
  const most = Math.max(1, ...columns.map(c => Math.sqrt(c.bad) + Math.sqrt(c.refused)));
  const part = (tone, n) => n > 0 && el(`i.${tone}`, { style: `height: ${Math.max(4, (85 * Math.sqrt(n)) / most)}%` });
  return [
    el("div.timeline", null, columns.map(c => el(past.From < c.start + step && c.start < past.Until ? "a.chosen" : "a", {
      href: link(c.start, step), title: `${moment(c.start)}\n${count(c.bad)} unavailable, ${count(c.refused)} refused, ${count(c.events)} events`,
    }, part("refused", c.refused), part("bad", c.bad), el(c.events ? "b.faint" : "b")))),
    el("div.scale.faint", null, [0, 1, 2, 3, 4].map(i => el("small", null, moment(first + (i * step * length) / 4).slice(0, -3)))),
  ];
}

const events = ({ Events, EventsOmitted, EventsUnattributed }) =>
  card("What was done", ["the latest first", EventsOmitted && `${count(EventsOmitted)} more aren't listed`,
    EventsUnattributed && `the tables of ${count(EventsUnattributed)} others weren't recorded`].filter(Boolean).join("; "),
    grid(Events.toReversed(), "Nothing split, merged or moved.",
      ["When", "plain", event => moment(event.Time)],
      ["Table", "plain", event => event.Table && tableLink(event.Table)],
      ["Event", "prose", event => event.Text]));
