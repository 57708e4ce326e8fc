// Builds the page. Strings only ever become text nodes.

export function el(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const node = document.createElement(name);
  if (classes.length) node.className = classes.join(" ");
  for (const [key, value] of Object.entries(attributes ?? {})) {
    if (key === "style") node.style.cssText = value;
    else node.setAttribute(key, value);
  }
  node.append(...children.flat().filter(child => child || child === 0));
  return node;
}

// update gives a node new children, and keeps the old ones where it can:
// replacing them every second would swallow clicks and drop selections.
export function update(node, ...children) {
  patch(node, el("div", null, ...children));
}

function patch(old, fresh) {
  const children = [...fresh.childNodes];
  while (old.childNodes.length > children.length) old.lastChild.remove();
  children.forEach((child, i) => {
    const was = old.childNodes[i];
    if (!was) old.append(child);
    else if (was.cloneNode().isEqualNode(child.cloneNode())) patch(was, child);
    else was.replaceWith(child);
  });
}

export const card = (title, note, ...body) =>
  el("section.card", null, el("header", null, el("h2", null, title), el("div", null, note)), ...body);

export const tile = (label, value, note, tone = "plain") =>
  el("div.tile", null, el("span.faint", null, label), el(`b.${tone}`, null, value), el("small", null, note));

export const notice = (tone, ...text) => el(`p.notice.${tone}`, null, ...text);

export const state = (tone, text) => el(`span.state.${tone}`, null, text);

// bar takes [tone, share] for each of its parts.
export const bar = (...parts) =>
  el("div.bar", null, parts.map(([tone, share]) => el(`i.${tone}`, { style: `width: ${Math.round(100 * share) || 0}%` })));

// grid takes [heading, class, cell] for each column.
export function grid(rows, whenEmpty, ...columns) {
  if (!rows.length) return el("p.empty", null, whenEmpty);
  return el("table", null,
    el("thead", null, el("tr", null, columns.map(([heading, kind]) => el(kind === "number" ? "th.number" : "th", null, heading)))),
    el("tbody", null, rows.map(row => el("tr", null, columns.map(([, kind, cell]) => el(`td.${kind}`, null, cell(row)))))));
}
