// Making elements. Text is always added as text, never parsed as HTML.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  return show(element, children);
}

/** Replaces an element's children. Arrays are flattened, and `false` and `null` are left out. */
export function show(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** `h("p.note", {title: "..."}, "text")`. */
export function h(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = fill(document.createElement(tag), attributes, children);
  element.classList.add(...classes);
  return element;
}

/** A drop-down list. Each option is a value, or a value and its label. */
export function select(label, options, chosen, choose) {
  const pairs = options.map((option) => (Array.isArray(option) ? option : [option, option]));
  return h(
    "select",
    { "aria-label": label, onchange: (event) => choose(pairs[event.target.selectedIndex][0]) },
    pairs.map(([value, text]) => h("option", { selected: value === chosen }, text)),
  );
}

export function button(label, onclick, kind = "plain") {
  return h(`button.${kind}`, { type: "button", onclick }, label);
}

export function iconButton(label, sign, onclick) {
  return h("button.icon", { type: "button", "aria-label": label, title: label, onclick }, sign);
}

/** A titled box, with `tools` at the right of its title. */
export function card(title, tools, ...body) {
  return h("section.card", {}, h("div.title", {}, h("h2", {}, title), tools), body);
}

export function problemBox({ title, message, help }) {
  return h("div.problem", { role: "alert" }, title && h("b", {}, title), h("p", {}, message), help && h("p.help", {}, help));
}

/** Each row is a list of cells. */
export function table(head, rows) {
  return h("table", {}, h("thead", {}, h("tr", {}, head)), h("tbody", {}, rows.map((cells) => h("tr", {}, cells))));
}

export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
