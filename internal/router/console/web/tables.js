// The list of tables. Control searches and pages it, so the browser never holds more than a page.

import { call, poll } from "./api.js";
import { el, grid, state, update } from "./dom.js";
import { bytes, count } from "./format.js";
import { condition, tableLink } from "./traffic.js";

const pageSize = 50;
const typingPause = 120;

export function showTables({ root, signal }) {
  const search = el("input", { type: "search", placeholder: "Search by any part of a name", "aria-label": "Search tables" });
  const [previous, next] = ["Previous", "Next"].map(label => el("button", { disabled: "" }, label));
  const list = el("section.card");
  root.append(el("div.title", null, el("h1", null, "Tables"), search), list, el("div.pages", null, previous, next));

  let starts, last, typing;
  let asking = new AbortController();
  function turnTo(pages) {
    asking.abort();
    asking = new AbortController();
    starts = pages;
    previous.disabled = next.disabled = true;
    const either = AbortSignal.any([signal, asking.signal]);
    const input = { Containing: search.value.trim(), After: starts.at(-1), Limit: pageSize };
    poll(either, 1000, async () => {
      const page = await call("FindTables", input, either);
      last = page.Tables.at(-1)?.Name;
      previous.disabled = starts.length === 1;
      next.disabled = !page.More;
      update(list, rows(page.Tables));
    });
  }
  search.addEventListener("input", () => {
    clearTimeout(typing);
    typing = setTimeout(turnTo, typingPause, [""]);
  });
  previous.addEventListener("click", () => turnTo(starts.slice(0, -1)));
  next.addEventListener("click", () => turnTo([...starts, last]));
  turnTo([""]);
  search.focus();
}

const status = table =>
  condition(table.Requests, table.LeaderlessPartitions) ??
    (table.Status !== "ACTIVE" ? ["faint", table.Status.toLowerCase()] : table.UnhealthyPartitions ? ["warn", "short of a replica"] : ["good", "healthy"]);

const rows = tables =>
  grid(tables, "No such table, among those that this access key may see.",
    ["Table", "plain", table => tableLink(table.Name)],
    ["Status", "plain", table => state(...status(table))],
    ["Read budget", "number", table => count(table.ReadBudget)],
    ["Write budget", "number", table => count(table.WriteBudget)],
    ["Read units/s", "number", table => (table.Consumed ? count(table.Consumed.Reads) : "–")],
    ["Write units/s", "number", table => (table.Consumed ? count(table.Consumed.Writes) : "–")],
    ["Partitions", "number", table => count(table.Partitions)],
    ["Indexes", "number", table => count(table.Indexes.length + table.GlobalIndexes.length)],
    ["Items", "number", table => count(table.Items)],
    ["Size", "number", table => bytes(table.Bytes)]);
