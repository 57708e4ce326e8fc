// One table, or one of its global indexes, live.

import { call, poll } from "./api.js";
import { budgetChart, latencyChart } from "./charts.js";
import { bar, card, el, grid, notice, state, tile, update } from "./dom.js";
import { announced, bytes, count, millis, moment, percent, range, sum } from "./format.js";
import { heatMap } from "./heatmap.js";
import { indexLink, tableLink } from "./traffic.js";

const history = 120; // seconds
const recent = 3; // seconds that the tiles are taken from
const keysShown = 16, rowsShown = 20;

export function showTable(page, name) {
  const watch = view(page, name);
  poll(page.signal, 1000, watch);
}

// showBusiest moves on when another table has twice the load. When traffic stops, the last picture stays.
export function showBusiest(page) {
  let name, watch, rounds = 0;
  page.root.append(el("h1", null, "Busiest table"),
    notice("faint", "No table has traffic. This page will turn to the first that does. To open a tournament, run the ",
      el("code", null, "heatsink bench tournament"), " command that ", el("code", null, "heatsink dev"), " printed."));
  poll(page.signal, 1000, async () => {
    if (!watch || rounds++ % 2) {
      const { Tables } = await call("FindTables", { Busiest: true, Limit: 10 }, page.signal);
      if (Tables[0]?.Load > 2 * (Tables.find(table => table.Name === name)?.Load ?? 0) && Tables[0].Name !== name) {
        name = Tables[0].Name;
        watch = view(page, name);
      }
    }
    await watch?.();
  });
}

// view lays the page out, and returns the step that brings it up to date.
function view({ root, signal, session }, name) {
  const [TableName, IndexName] = name.split("/index/");
  const [head, keys, splits, indexes, partitions] = Array.from({ length: 5 }, () => el("div.stack"));
  const plots = [
    heatMap(), budgetChart("Reads", "Read budget"), budgetChart("Writes", "Write budget"),
    latencyChart("Reads", "Strong reads, p99 ms"), latencyChart("Writes", "Writes, p99 ms"),
  ];
  const [map, ...charts] = plots.map(plot => plot.node);
  const body = el("div.stack", { hidden: "" },
    el("div.columns", null,
      el("div.stack", null, map, el("div.pair", null, charts)),
      card("Hottest keys", "units a second", keys)),
    card("Splits and merges", "the latest first", splits), indexes, partitions);
  root.replaceChildren(head, body);
  update(head, el("h1", null, name));

  let heat, seconds = [], event, asking;
  return async () => {
    // Only control knows of an announcement, and the rest of the page must not wait for it.
    asking ??= call("DescribePreparation", { TableName }, signal)
      .then(answer => { event = answer.Announcement; }, () => {})
      .finally(() => { asking = null; });
    let fresh;
    try {
      fresh = await call("DescribeHeat", { TableName, IndexName, Since: heat?.Until, Keys: keysShown }, signal);
    } catch (trouble) {
      if (!heat || trouble.type !== "ResourceNotFoundException") throw trouble;
      return update(head, title(name, heat, state("faint", "Deleted; this is how it ended")), tiles(heat, seconds));
    }
    if (fresh.TableId !== heat?.TableId) seconds = [];
    heat = fresh;
    seconds = [...seconds.filter(s => s.Time < (heat.Seconds[0]?.Time ?? Infinity)), ...heat.Seconds]
      .filter(s => s.Time >= heat.Until - history);

    body.hidden = false;
    update(head, title(name, heat, verdict(heat, seconds), [el("a", { href: `#/history/0/0/${TableName}` }, "History"), el("a", { href: `#/usage/${new URLSearchParams({ table: name })}` }, "Usage")]), tiles(heat, seconds),
      IndexName && notice("faint", "This is a global index of ", tableLink(TableName), ", whose page says how far behind it is."),
      event && notice("faint", `This table is ${announced(event)}`),
      heat.Causes.map(cause => notice("warn", `Requests are refused because ${cause.Text}.`)),
      heat.Silent.length > 0 && notice("warn", `No answer from ${heat.Silent.join(", ")}. Whatever is served there is missing here.`));
    for (const plot of plots) plot.show(heat, seconds);
    indexes.hidden = heat.Indexes.length + heat.Lags.length === 0;
    update(indexes,
      heat.Lags.length > 0 && card("Global indexes", "each has its own budgets and partitions", lagList(heat.Lags)),
      heat.Indexes.length > 0 && card("Local indexes", "each changes with its items", indexList(heat.Indexes)));
    update(keys, keyList(heat.Keys), !session.Read && el("p.empty", null, "Names are shown only to access keys that may read."));
    update(splits, splitList(heat.Splits));
    update(partitions, partitionList(heat));
  };
}

function verdict({ Partitions, Silent }, seconds) {
  if (Partitions.some(p => !p.Leader)) return state("bad", "Live: some partitions can't serve");
  if (Silent.length || Partitions.some(p => !p.Healthy)) return state("warn", "Live: short of a replica");
  if (seconds.slice(-recent).some(s => s.Reads.Refused + s.Writes.Refused)) return state("refused", "Live: some requests are refused");
  return state("good", "Live: healthy");
}

const title = (name, heat, ...status) =>
  el("div.title", null, el("h1", null, name), ...status, el("span.faint", null,
    `${count(heat.ReadBudget)} read and ${count(heat.WriteBudget)} write units a second, in ${count(heat.Partitions.length)} partitions of at most ${count(heat.Ceiling)}`));

function tiles(heat, seconds) {
  const lately = seconds.slice(-recent), total = of => sum(lately, of);
  const worst = crowd => ["Reads", "Writes"].map(kind => {
    const p99 = Math.max(0, ...lately.map(s => s[crowd][kind].P99));
    return p99 ? millis(p99) : "–";
  }).join(" / ");
  const used = (kind, budget) => percent(total(s => s[kind].Served), budget * lately.length);
  const refused = sum(seconds, s => s.Bystanders.Refused), asked = refused + sum(seconds, s => s.Bystanders.Served);
  const hotAsked = total(s => s.Hot.Served + s.Hot.Refused);
  return el("div.tiles", null,
    tile("Bystanders refused", count(Math.ceil(refused)), `of ${count(asked)} beside a hot key`, refused ? "refused" : "plain"),
    tile("Bystanders' p99", worst("Bystanders"), "ms at the leader, read / write", "cool"),
    tile("Hot keys' p99", worst("Hot"), "ms at the leader, read / write", "hot"),
    tile("Hot keys served", percent(total(s => s.Hot.Served), hotAsked), `of ${count(hotAsked / (lately.length || 1))} requests a second`),
    tile("Budget used", `${used("Reads", heat.ReadBudget)} / ${used("Writes", heat.WriteBudget)}`, "read / write"),
    tile("Borrowed", percent(total(s => s.Reads.Borrowed + s.Writes.Borrowed), total(s => s.Reads.Served + s.Writes.Served)), "of what was served"),
    heat.SharedReads > 0 && tile("Reads shared", percent(total(s => s.Reads.Shared), total(s => s.Reads.Served)),
      `${count(heat.SharedReaders)} answers from ${count(heat.SharedReads)} reads so far`));
}

function keyList(keys) {
  const most = keys[0]?.Demand;
  return grid(keys, "No key is busy.",
    ["Key", "name", key => [
      el(key.Name ? "span.mono" : "span.mono.faint", { title: `${key.Name}\nhash ${key.Hash}` }, key.Name || key.Hash),
      bar([key.Hot ? "hot" : "faint", Math.min(key.Served, key.Demand) / most], ["refused", Math.max(0, key.Demand - key.Served) / most]),
      key.WouldHelp && el("div.faint", null, `At the ceiling. More would be served with ${key.WouldHelp.map(tag => `${tag}=on`).join(" and ")}.`)]],
    ["Asked", "number", key => count(key.Demand)],
    ["Served", "number", key => count(key.Served)]);
}

const splitList = splits => [
  grid(splits.slice(0, rowsShown), "No partition has split.",
    ["When", "plain", split => moment(split.Time)],
    ["Hashes", "mono", range],
    ["Change", "plain", split => (split.Pieces > 1 ? `split in ${split.Pieces}` : "merged")],
    ["Why", "prose", split => split.Reason]),
  splits.length > rowsShown && el("p.empty", null, "For earlier ones, run ", el("code", null, "heatsink splits")),
];

function partitionList({ Partitions, Ceiling }) {
  const health = p => (!p.Leader ? ["bad", "no leader"] : !p.Healthy ? ["warn", "short of a replica"] : ["good", "healthy"]);
  const first = Partitions.toSorted((a, b) => !b.Leader - !a.Leader || a.Healthy - b.Healthy || b.Load - a.Load).slice(0, rowsShown);
  return card("Partitions", `${first.length} of ${count(Partitions.length)}: those in trouble, then the busiest`,
    grid(first, "",
      ["Hashes", "mono", range],
      ["Leader", "mono", p => p.Leader],
      ["State", "plain", p => state(...health(p))],
      ["Size", "number", p => bytes(p.Bytes)],
      ["Load", "number", p => count(p.Load)],
      ["Of the ceiling", "plain", p => bar([p.Load > 0.8 * Ceiling ? "hot" : "faint", p.Load / Ceiling])],
      ["Note", "name", p => {
        const word = p.WaitingFor ? `Waiting for ${p.WaitingFor}` : p.SplitReason;
        return el(p.WaitingFor ? "span.warn" : "span.faint", { title: word }, word);
      }]));
}

const lagList = lags =>
  grid(lags, "",
    ["Index", "plain", indexLink],
    ["State", "plain", lag => state(lag.Backfilled < 1 ? "faint" : lag.Seconds >= 1 ? "warn" : "good", lag.Summary)]);

const indexList = indexes =>
  grid(indexes, "",
    ["Index", "plain", index => index.Name],
    ["Sort key", "plain", index => index.SortKey],
    ["Projection", "plain", index => index.Projection],
    ["Items", "number", index => count(index.Items)],
    ["Size", "number", index => bytes(index.Bytes)]);
