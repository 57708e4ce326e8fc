// The cluster's nodes and health.

import { call, poll } from "./api.js";
import { bar, card, el, grid, notice, state, tile, update } from "./dom.js";
import { bytes, count, sum } from "./format.js";
import { tableLink } from "./tables.js";

// Nodes are listed in this order, so that trouble is at the top of six hundred.
const tones = { down: "bad", lost: "bad", "disk-full": "bad", draining: "warn", drained: "faint", up: "good" };
const rank = node => Object.keys(tones).indexOf(node.State);

export function showCluster({ root, signal }) {
  poll(signal, 2000, async () => {
    const [cluster, busiest] = await Promise.all([
      call("DescribeCluster", {}, signal),
      call("FindTables", { Busiest: true, Limit: 10 }, signal),
    ]);
    update(root,
      el("div.title", null, el("h1", null, "Cluster"), verdict(cluster),
        el("span.faint", null, `as seen by ${cluster.Elected}, elected among ${cluster.Controls.length} in control`)),
      el("div.stack", null,
        !cluster.CanCreateTables && notice("warn", "Tables can't be created just now: too few nodes are up and have room."),
        cluster.Waiting.map(what => notice("warn", `Waiting: ${what}`))),
      tiles(cluster),
      el("div.columns", null, nodes(cluster.Nodes), busiestTables(busiest.Tables)));
  });
}

function verdict(cluster) {
  if (cluster.LeaderlessPartitions) return state("bad", "Some partitions can't serve");
  if (cluster.UnhealthyPartitions || cluster.Nodes.some(node => tones[node.State] === "bad")) return state("warn", "Serving, with less to spare");
  return state("good", "Healthy");
}

function tiles(cluster) {
  const up = cluster.Nodes.filter(node => node.State === "up").length;
  return el("div.tiles", null,
    tile("Nodes up", `${up} of ${cluster.Nodes.length}`, `${bytes(sum(cluster.Nodes, node => node.Bytes))} on all replicas`),
    tile("Load", count(sum(cluster.Nodes, node => node.Load)), "units a second"),
    tile("Tables", count(cluster.Tables), `in ${count(cluster.Partitions)} partitions`),
    tile("Unhealthy", count(cluster.UnhealthyPartitions), "partitions short of a replica", cluster.UnhealthyPartitions ? "warn" : "good"),
    tile("Leaderless", count(cluster.LeaderlessPartitions), "partitions that can't serve", cluster.LeaderlessPartitions ? "bad" : "good"),
    tile("Moving", count(cluster.Moves), "replicas"));
}

function nodes(all) {
  const most = Math.max(...all.map(node => node.Load));
  return card("Nodes", "load in units a second",
    grid(all.toSorted((a, b) => rank(a) - rank(b)), "No node has reported yet.",
      ["Address", "mono", node => node.Address],
      ["Zone", "plain", node => node.Zone],
      ["State", "plain", node => state(tones[node.State], node.State === "down" ? `down for ${count(node.SilentSeconds)} s` : node.State)],
      ["Replicas", "number", node => count(node.Replicas)],
      ["Leaders", "number", node => count(node.Leaders)],
      ["Data", "number", node => bytes(node.Bytes)],
      ["Load", "number", node => count(node.Load)],
      ["", "plain", node => bar(["cool", node.Load / most])]));
}

const busiestTables = tables =>
  card("Busiest tables", el("a", { href: "#/busiest" }, "Follow the busiest"),
    grid(tables, "No table has traffic.",
      ["Table", "name", tableLink],
      ["Load", "number", table => count(table.Load)]));
