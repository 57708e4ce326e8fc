// Who is refused and which keys are hot: now, on the first page, or over a period of the history.

import { bar, card, el, grid, state } from "./dom.js";
import { count, percent } from "./format.js";

export const tableLink = name => el("a", { href: `#/tables/${name}` }, name);

// A global index has a page like a table's.
export const indexLink = ({ TableName, IndexName }) => tableLink(`${TableName}/index/${IndexName}`);

// condition returns the tone and the word for the worst that can be said of a table, or nothing.
export function condition(requests, leaderless) {
  if (leaderless || requests.Unavailable) return ["bad", "unavailable"];
  if (requests.TableBudget) return ["refused", "over budget"];
  if (requests.PartitionCeiling) return ["refused", "at a ceiling"];
  if (requests.HotKey) return ["refused", "hot keys refused"];
}

const figure = (n, tone) => el(n ? `span.${tone}` : "span.faint", null, count(n && Math.max(1, n)));

export function hurtingTables({ Tables }, unit, whenEmpty) {
  const asked = t => t.Served + t.Refused + t.Unavailable;
  return card("Tables that hurt", `the worst first, in ${unit}`,
    grid(Tables.filter(t => condition(t, t.LeaderlessPartitions)), whenEmpty,
      ["Table", "name", t => tableLink(t.Table)],
      ["State", "plain", t => state(...condition(t, t.LeaderlessPartitions))],
      ["Leaderless", "number", t => figure(t.LeaderlessPartitions, "bad")],
      ["Unavailable", "number", t => figure(t.Unavailable, "bad")],
      ["Of which busy", "number", t => figure(t.Busy, "bad")],
      ["Refused", "number", t => figure(t.Refused, "refused")],
      ["Served", "number", t => count(t.Served)],
      ["Not served", "number", t => percent(asked(t) - t.Served, asked(t))],
      ["", "plain", t => bar(["bad", t.Unavailable / asked(t)], ["refused", t.Refused / asked(t)])]));
}

export function hottestKeys({ Keys }, unit, shown) {
  const most = Keys[0]?.Requests;
  return card("Hottest keys", unit,
    grid(Keys.slice(0, shown), "No key is hot.",
      ["Key", "name", key => [
        el("span.mono", { title: `${key.Name}\nhash ${key.Hash}` }, key.Name || key.Hash),
        bar(["hot", (key.Requests - key.Refused) / most], ["refused", key.Refused / most])]],
      ["Table", "brief", key => tableLink(key.Table)],
      ["Asked", "number", key => count(key.Requests)],
      ["Refused", "number", key => figure(key.Refused, "refused")]));
}
