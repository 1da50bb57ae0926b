// The SQL editor: a transparent textarea, which brings selection, undo and input methods, over a coloured copy.

import { h, show } from "./dom.js";
import { completions, highlight } from "./sql.js";

export function createEditor(tables, onRun, onChange) {
  const copy = h("pre", { "aria-hidden": "true" });
  const area = h("textarea", { "aria-label": "SQL", spellcheck: "false", autocapitalize: "off", autocomplete: "off" });
  const menu = h("ul.menu", { role: "listbox", hidden: true });
  const element = h("div.editor", {}, copy, area, menu);
  let offer = { options: [] };

  // The last line break would take no room without something after it.
  const mark = (span) => show(copy, highlight(area.value, span), "\n");

  function changed() {
    mark(null);
    onChange(area.value);
  }

  function insert(text) {
    area.focus();
    // The only way to change a textarea that keeps its undo history.
    document.execCommand("insertText", false, text);
    closeMenu();
  }

  function accept(option) {
    area.setSelectionRange(offer.start, area.selectionEnd);
    insert(option.text);
  }

  /** Where the character at `offset` is on the screen, by the coloured copy. */
  function placeOf(offset) {
    for (const child of copy.childNodes) {
      if (offset < child.textContent.length) {
        const range = new Range();
        range.setStart(child.firstChild ?? child, offset);
        range.setEnd(child.firstChild ?? child, offset + 1);
        return range.getBoundingClientRect();
      }
      offset -= child.textContent.length;
    }
  }

  function showMenu(next) {
    offer = { chosen: 0, ...next };
    menu.hidden = offer.options.length === 0;
    if (menu.hidden) return;
    const item = (option, index) => {
      const onmousedown = (event) => {
        event.preventDefault();
        accept(option);
      };
      const attributes = { role: "option", "aria-selected": `${index === offer.chosen}`, onmousedown };
      return h("li", attributes, option.text, h("small", {}, option.note));
    };
    show(menu, offer.options.map(item));
    const [place, origin] = [placeOf(offer.start), element.getBoundingClientRect()];
    menu.style.left = `${Math.min(place.left - origin.left, origin.width - menu.offsetWidth)}px`;
    menu.style.top = `${place.bottom - origin.top + 4}px`;
  }

  const closeMenu = () => showMenu({ options: [] });
  const suggest = () => showMenu(completions(area.value, area.selectionEnd, tables));

  function actionFor({ key, ctrlKey, metaKey }) {
    const move = (by) => () => showMenu({ ...offer, chosen: (offer.chosen + by + offer.options.length) % offer.options.length });
    const take = () => accept(offer.options[offer.chosen]);
    const indent = () => area.value.slice(0, area.selectionStart).split("\n").at(-1).match(/^ */)[0];
    const run = () => {
      closeMenu();
      onRun();
    };
    if (ctrlKey || metaKey) return { Enter: run, " ": suggest }[key];
    if (menu.hidden) return { Enter: () => insert(`\n${indent()}`) }[key];
    return { ArrowDown: move(1), ArrowUp: move(-1), Enter: take, Tab: take, Escape: closeMenu }[key];
  }

  area.addEventListener("keydown", (event) => {
    const action = !event.isComposing && actionFor(event);
    if (!action) return;
    event.preventDefault();
    action();
  });
  area.addEventListener("input", ({ data }) => {
    changed();
    const isInName = data?.length === 1 && /(\w\w|\w\.\w?)$/.test(area.value.slice(0, area.selectionEnd));
    (isInName ? suggest : closeMenu)();
  });
  area.addEventListener("keyup", ({ key }) => ["ArrowLeft", "ArrowRight", "Home", "End"].includes(key) && closeMenu());
  for (const event of ["blur", "click"]) area.addEventListener(event, closeMenu);

  function set(text) {
    area.value = text;
    changed();
  }
  return { element, set, insert, mark };
}
