// What tables have consumed. The address holds the query, so that a link to a bill can be passed on.

import { call, poll } from "./api.js";
import { card, el, grid, notice, update } from "./dom.js";
import { bytes, count, moment } from "./format.js";
import { legend } from "./plot.js";

const hour = 3600;
const freshFor = 60000;
const shown = 100;
const longestPage = 10000;
const periods = [["A day", 24], ["A week", 7 * 24], ["35 days", 35 * 24]];

export function showUsage({ root, signal }, parameters = "") {
  const asked = Object.fromEntries(new URLSearchParams(parameters));
  const link = changes => `#/usage/${new URLSearchParams(Object.entries({ ...asked, ...changes }).filter(([, value]) => value))}`;
  const hours = periods.find(([, hours]) => hours === Number(asked.hours))?.[1] ?? 24;
  const query = () => ({
    From: (Math.floor(Date.now() / 1000 / hour) + 1 - hours) * hour, OnlyTable: asked.table, TagKey: asked.tag, TagValue: asked.tag && asked.value,
  });
  const only = asked.table ?? (asked.tag && `tables with ${asked.value ? `${asked.tag}=${asked.value}` : `no ${asked.tag}`}`);

  const byTag = el("input", { type: "search", placeholder: "Add up by a tag, such as team", "aria-label": "Add up by a tag", value: asked.by ?? "" });
  byTag.addEventListener("change", () => (location.hash = link({ by: byTag.value.trim() })));
  const figures = el("div.stack"), failure = el("span.bad", { role: "alert" });
  const downloads = ["CSV", "JSON"].map(format => {
    const button = el("button", null, `Download ${format}`);
    button.addEventListener("click", async () => {
      button.disabled = true;
      failure.textContent = "";
      await download({ ...query(), ByTag: asked.by }, format, signal).catch(trouble => (failure.textContent = trouble.message));
      button.disabled = false;
    });
    return button;
  });
  root.append(
    el("div.title", null, el("h1", null, only ? `Usage of ${only}` : "Usage"),
      periods.map(([label, length]) => (length === hours ? el("b", null, label) : el("a", { href: link({ hours: length }) }, label))),
      only && el("a", { href: link({ table: "", tag: "", value: "" }) }, "All tables"), byTag),
    figures, el("div.pages", null, failure, downloads));

  const name = row => (asked.by
    ? el("a", { href: link({ by: "", tag: asked.by, value: row.Name }) }, row.Name || el("span.faint", null, "(none)"))
    : el("a", { href: link({ table: row.Name }) }, row.Name));
  let staleAt = 0; // the polls are more frequent, so that a tab is filled as soon as it is looked at
  poll(signal, 1000, async () => {
    if (Date.now() < staleAt) return;
    const totals = await call("DescribeUsage", { ...query(), ByTag: asked.by, Busiest: true, Limit: shown }, signal);
    const hourly = await call("DescribeUsage", { ...query(), Together: true, Hourly: true, Limit: longestPage }, signal);
    staleAt = Date.now() + freshFor;
    update(figures,
      totals.Gaps.filter(gap => gap.Kind !== "unfinished").map(gap => notice("warn", `Incomplete from ${moment(gap.From)} to ${moment(gap.Until)}: ${gap.Why}.`)),
      card("Units by the hour", legend(["good", "consumed"], ["refused", "refused"], ["warn", "incomplete"]), timeline(hourly)),
      card(asked.by ? `By ${asked.by}` : "By table", `${totals.Rows.length === shown ? `the ${shown} busiest` : "the busiest first"}, in units${reported(totals)}`,
        grid(totals.Rows, "No table was recorded, among those that this access key may see.",
          [asked.by ?? "Table", "name", name],
          ["Read", "number", row => count(row.ReadUnits)],
          ["Written", "number", row => count(row.WriteUnits)],
          ["Reads refused", "number", row => refused(row.RefusedReadUnits)],
          ["Writes refused", "number", row => refused(row.RefusedWriteUnits)],
          ["Of which over budget", "number", row => refused(row.OverBudgetUnits)],
          ["Peak reads/s", "number", row => count(Math.ceil(row.PeakReadUnits))],
          ["Peak writes/s", "number", row => count(Math.ceil(row.PeakWriteUnits))],
          ["Size", "number", row => bytes(row.Bytes)],
          ["Incomplete", "plain", row => el("span.warn", null, lasting(row.Incomplete).join(", "))])));
  });
}

const refused = units => el(units ? "span.refused" : "span.faint", null, count(Math.ceil(units)));

const lasting = kinds => kinds.filter(kind => kind !== "unfinished");

function reported({ Gaps }) {
  const gap = Gaps.find(gap => gap.Kind === "unfinished");
  return gap ? `, as of ${moment(gap.From)}` : "";
}

function timeline({ From, Until, Rows, Gaps }) {
  const rows = new Map(Rows.map(row => [row.From, row]));
  const columns = Array.from({ length: (Until - From) / hour }, (_, i) => {
    const start = From + i * hour, row = rows.get(start);
    const gaps = lasting(row?.Incomplete ?? Gaps.filter(gap => gap.From < start + hour && start < gap.Until).map(gap => gap.Kind));
    return { start, row, gaps, good: row ? row.ReadUnits + row.WriteUnits : 0, refused: row ? row.RefusedReadUnits + row.RefusedWriteUnits : 0 };
  });
  const most = Math.max(1, ...columns.map(c => c.good + c.refused));
  const part = (tone, n) => n > 0 && el(`i.${tone}`, { style: `height: ${Math.max(1, (92 * n) / most)}%` });
  const tip = ({ start, row, refused, gaps }) => [
    moment(start), row && `${count(row.ReadUnits)} read, ${count(row.WriteUnits)} written, ${count(refused)} refused`,
    row && `${bytes(row.Bytes)} stored`, gaps.length && `incomplete: ${gaps.join(", ")}`,
  ].filter(Boolean).join("\n");
  return [
    el(columns.length > 200 ? "div.timeline.tall.dense" : "div.timeline.tall", null,
      columns.map(c => el("a", { title: tip(c) }, part("refused", c.refused), part("good", c.good), el(c.gaps.length ? "b.warn" : "b")))),
    el("div.scale.faint", null, [0, 1, 2, 3, 4].map(i => el("small", null, moment(From + (i * (Until - From)) / 4).slice(0, -3)))),
  ];
}

// download saves every row, and not only those that are shown.
async function download(query, format, signal) {
  const pages = [];
  for (let more = query; more;) {
    const page = await call("DescribeUsage", { ...more, Limit: longestPage, AsCSV: format === "CSV" }, signal);
    pages.push(page);
    more = page.Next && { ...query, From: page.From, Until: page.Until, Start: page.Next };
  }
  const whole = format === "CSV" ? pages.map(page => page.CSV ?? "") : [JSON.stringify({ ...pages.at(-1), Rows: pages.flatMap(page => page.Rows) })];
  const href = URL.createObjectURL(new Blob(whole));
  el("a", { href, download: `usage.${format.toLowerCase()}` }).click();
  URL.revokeObjectURL(href);
}
