// What is hurting now, and the health of every member.

import { call, poll } from "./api.js";
import { bar, card, el, grid, notice, state, tile, update } from "./dom.js";
import { announced, bytes, count, percent, sum } from "./format.js";
import { hottestKeys, hurtingTables, indexLink, tableLink } from "./traffic.js";

// Members are listed in this order, so that trouble is at the top of six hundred.
const tones = { down: "bad", silent: "bad", lost: "bad", "disk-full": "bad", waiting: "warn", "cut-links": "warn", slow: "warn", draining: "faint", drained: "faint", unknown: "faint", up: "good" };
const rank = node => Object.keys(tones).indexOf(node.State);

export function showCluster({ root, signal }) {
  let asking; // outlasts a round while control is down
  poll(signal, 1000, async () => {
    const described = asking ??= call("DescribeCluster", {}, signal).finally(() => { asking = null; });
    if (!await Promise.race([described, new Promise(resolve => setTimeout(resolve, 1000))])) {
      const probe = await call("ProbeCluster", {}, signal);
      if (!probe.ControlHasMajority) return update(root, withoutControl(probe));
    }
    const cluster = await described;
    update(root,
      el("div.title", null, el("h1", null, "Cluster"), verdict(cluster),
        el("span.faint", null, `as seen by ${cluster.Elected}, elected among ${cluster.Controls.length} in control`)),
      el("div.stack", null,
        !cluster.CanCreateTables && notice("warn", "Tables can't be created just now: too few nodes are up and have room."),
        cluster.Repairs?.Partitions > 0 && notice(cluster.Repairs.Obstacle ? "bad" : "warn",
          `${count(cluster.Repairs.Partitions)} partitions have two replicas, with ${bytes(cluster.Repairs.Bytes)} to copy; ${cluster.Repairs.Summary}.`),
        cluster.Waiting.map(what => notice("warn", `Waiting: ${what}`)),
        cluster.Lagging.map(lag => notice(lag.Backfilled < 1 ? "faint" : "warn", indexLink(lag), ` is ${lag.Summary}`)),
        cluster.Streams.filter(s => s.CrowdedNodes).map(s => notice("warn", "The stream of ", tableLink(s.TableName),
          ` is filling the disks of ${count(s.CrowdedNodes)} nodes: lower its tag heatsink:stream-hours, mend the store of backups if its changes wait for that, or add nodes`)),
        cluster.Announcements.map(event => notice("faint", tableLink(event.TableName), ` is ${announced(event)}`)),
        cluster.Processes.filter(p => p.State === "waiting").map(p => notice("warn", `Waiting: ${p.Address}: ${p.Waiting}`))),
      tiles(cluster),
      el("div.columns", null,
        el("div.stack", null,
          hurtingTables(cluster.Traffic, "requests a second", "Every request is being served."), processes(cluster.Processes), nodes(cluster.Nodes)),
        el("div.stack", null, hottestKeys(cluster.Traffic, "requests a second", 10), busiestTables(cluster.Traffic.Tables), streams(cluster))));
  });
}

const withoutControl = ({ Controls, Nodes, Traffic }) => [
  el("div.title", null, el("h1", null, "Cluster"), state("bad", "Control has no majority"), el("span.faint", null, "as seen by this router and the nodes")),
  el("div.columns", null,
    el("div.stack", null,
      hurtingTables(Traffic, "requests a second", "This router is serving every request."),
      card("Control", "", grid(Controls, "", ["Address", "mono", p => p.Address], ["State", "plain", memberState], ["Note", "prose", p => p.Waiting])),
      card("Nodes", "", grid(Nodes.toSorted((a, b) => rank(a) - rank(b)), "This router has not heard of any.",
        ["Address", "mono", node => node.Address],
        ["State", "plain", memberState],
        ...["Replicas", "Leaders", "Leaderless"].map(field => [field, "number", node => count(node[field])]),
        ["Note", "prose", node => node.Waiting]))),
    el("div.stack", null, hottestKeys(Traffic, "requests a second", 10))),
];

const tables = n => (n === 1 ? "1 table" : `${count(n)} tables`);

// verdict says each thing that is wrong, so that a lesser one isn't hidden.
function verdict(cluster) {
  if (cluster.JustElected) return state("faint", "Control has just been elected, and has yet to hear from all");
  const ailing = [...cluster.Nodes, ...cluster.Processes].some(member => ["bad", "warn"].includes(tones[member.State]));
  const wrongs = [
    cluster.UnavailableTables && state("bad", `${tables(cluster.UnavailableTables)} unavailable`),
    cluster.RefusedTables && state("refused", `${tables(cluster.RefusedTables)} with requests refused`),
    cluster.DisputedPartitions && state("bad", "Replicas differed: some items are refused"),
    cluster.InDoubt && state("warn", "Control is waiting for nodes"),
    cluster.BackupsHeldUp?.length && state("warn", "A backup or restore is held up"),
    (cluster.UnhealthyPartitions || ailing) && state("warn", "Less to spare"),
  ].filter(Boolean);
  return wrongs.length ? wrongs : state("good", "Healthy");
}

function tiles(cluster) {
  const { Served, Refused, Unavailable } = cluster.Traffic;
  const up = members => `${members.filter(member => member.State === "up").length} of ${members.length}`;
  const role = name => up(cluster.Processes.filter(p => p.Role === name));
  const alarm = (label, n, note, tone) => tile(label, count(n && Math.max(1, n)), note, n ? tone : "plain");
  if (cluster.JustElected) return el("div.tiles", null, tile("Partitions", count(cluster.Partitions), "their state isn't known yet"));
  return el("div.tiles", null,
    tile("Served", count(Served), `a second, in ${tables(cluster.Tables)}`),
    alarm("Refused", Refused, "a second, over a limit", "refused"),
    alarm("Unavailable", Unavailable, "requests a second", "bad"),
    alarm("Leaderless", cluster.LeaderlessPartitions, `of ${count(cluster.Partitions)} partitions`, "bad"),
    alarm("Short of a replica", cluster.UnhealthyPartitions, `partitions; ${count(cluster.Moves)} moving`, "warn"),
    tile("Nodes up", up(cluster.Nodes), `${bytes(sum(cluster.Nodes, node => node.Bytes))} on all replicas`),
    tile("Routers up", role("router"), `and ${role("control")} in control`));
}

const memberState = member => state(tones[member.State], member.State === "down" ? `down for ${count(member.SilentSeconds)} s` : member.State);

// Two hundred healthy routers would push the nodes off the page.
const processesShown = 12;

const processes = all =>
  card("Control and routers", all.length > processesShown && `${processesShown} of ${all.length}, those in trouble first`,
    grid(all.toSorted((a, b) => rank(a) - rank(b)).slice(0, processesShown), "",
      ["Address", "mono", p => p.Address],
      ["Role", "plain", p => p.Role],
      ["State", "plain", memberState],
      ["Version", "faint", p => p.Version]));

function nodes(all) {
  const most = Math.max(...all.map(node => node.Load));
  return card("Nodes", "load in units a second",
    grid(all.toSorted((a, b) => rank(a) - rank(b)), "No node has reported yet.",
      ["Address", "mono", node => node.Address],
      ["Zone", "plain", node => node.Zone],
      ["State", "plain", memberState],
      ["Replicas", "number", node => count(node.Replicas)],
      ["Leaders", "number", node => count(node.Leaders)],
      ["Data", "number", node => bytes(node.Bytes)],
      ["Disk", "number", node => percent(node.DiskUsed, node.DiskSize)],
      ["Load", "number", node => count(node.Load)],
      ["", "plain", node => bar(["faint", node.Load / most])],
      ["Version", "name.faint", node => el("span", { title: node.Version }, node.Version)]));
}

const busiestTables = all =>
  card("Busiest tables", el("a", { href: "#/busiest" }, "Follow the busiest"),
    grid(all.filter(t => t.Served).sort((a, b) => b.Served - a.Served).slice(0, 10), "No table has traffic.",
      ["Table", "name", t => tableLink(t.Table)],
      ["Served a second", "number", t => count(t.Served)]));

const streams = ({ Streams, StreamBytes }) => Streams.length > 0 &&
  card("Streams", `${bytes(StreamBytes)} in all, on each of three replicas`,
    grid(Streams, "",
      ["Table", "name", s => tableLink(s.TableName)],
      ["Records", "number", s => bytes(s.Bytes)],
      ["Kept for", "number", s => `${count(s.KeepHours)} h`],
      ["Reads behind", "number", s => (s.BehindSeconds === undefined ? "not being read" : `${count(s.BehindSeconds)} s`)]));
