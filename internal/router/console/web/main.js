// Logs in, and shows the page that the address names.

import { Failure, request } from "./api.js";
import { showCluster } from "./cluster.js";
import { showHistory } from "./history.js";
import { showBusiest, showTable } from "./table.js";
import { showTables } from "./tables.js";
import { showUsage } from "./usage.js";

const $ = selector => document.querySelector(selector);

let session = null;
let showing = new AbortController(); // ends the present page's polls

function show() {
  showing.abort();
  showing = new AbortController();
  $("main").replaceChildren();
  $("#trouble").hidden = $("#tip").hidden = true;
  $("#bar").hidden = !session;
  $("#login").hidden = !!session;
  if (!session) return $("#login input").focus();

  const [, chosen, name, ...more] = location.hash.split("/");
  const section = chosen || (session.RulesCluster ? "cluster" : "tables");
  for (const link of document.querySelectorAll("nav a")) link.setAttribute("aria-current", link.hash === `#/${section}`);
  $('nav a[href="#/cluster"]').hidden = !session.RulesCluster;
  $("#who").textContent = session.Id;
  const page = { root: $("main"), signal: showing.signal, session };
  if (section === "cluster") showCluster(page);
  else if (section === "history") showHistory(page, name, ...more);
  else if (section === "usage") showUsage(page, name);
  else if (section === "busiest") showBusiest(page);
  else if (name) showTable(page, [name, ...more].join("/"));
  else showTables(page);
}

function enter(newSession, refusal = "") {
  session = newSession;
  $("#refusal").textContent = refusal;
  $("#log-out").textContent = "Log out";
  show();
}

addEventListener("polled", ({ detail: trouble }) => {
  if (trouble?.status === 401) return enter(null, trouble.message);
  $("#trouble").hidden = !trouble;
  if (!trouble) return;
  const denied = trouble instanceof Failure && trouble.status === 400;
  $("#trouble").textContent = denied ? trouble.message : `Not live. ${trouble.message}. Trying again…`;
});

$("#login").addEventListener("submit", event => {
  event.preventDefault();
  const form = event.target;
  request("POST", "session", { ID: form.ID.value.trim(), Secret: form.Secret.value })
    .then(enter, trouble => ($("#refusal").textContent = trouble.message));
  form.Secret.value = "";
});

// Only the router can remove the cookie, so without its answer the page must not look logged out.
$("#log-out").addEventListener("click", () => request("DELETE", "session").then(() => enter(null), trouble => {
  if (trouble.type === "LoggedOutOnlyHere") return enter(null, trouble.message);
  $("#log-out").textContent = "Logging out failed. Try again";
}));
addEventListener("hashchange", show);
$("#unencrypted").hidden = isSecureContext;
request("GET", "session").then(enter, () => enter(null));
