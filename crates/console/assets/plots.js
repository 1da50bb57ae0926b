// What the page's charts share. Observable Plot draws them, as SVG that stands alone when it is saved.

import { button, download, h, show } from "./dom.js";
import { shorten } from "./format.js";
import * as Plot from "./vendor/plot.js";

export const COLOURS = ["#12917f", "#3d74d6", "#e0922f", "#a35cc4", "#d6554f", "#6f9a2c", "#2aa7c9", "#8a7a68"];
export const USUAL_WIDTH = 760;

export function plot(label, options) {
  const chart = Plot.plot({ ariaLabel: label, ...options });
  // The content policy allows no inline styles, and attributes say as much.
  chart.querySelector("style").remove();
  chart.setAttribute("font-family", "Inter, system-ui, sans-serif");
  chart.setAttribute("font-size", 12);
  return chart;
}

/** `draw(width)` is called again whenever the room changes. */
export function figure(draw) {
  const element = h("figure", {}, draw(USUAL_WIDTH));
  let drawn = USUAL_WIDTH;
  const fit = () => {
    const width = Math.min(980, element.clientWidth);
    if (width > 0 && width !== drawn) show(element, draw((drawn = width)));
  };
  new ResizeObserver(() => requestAnimationFrame(fit)).observe(element);
  return element;
}

/** Marks above the frame for some `notes` and the `names` of the colours, and the margin that they take. */
export function heading(notes, names, colours, width, facet = {}) {
  const keys = names.map((name, at) => [`● ${shorten(name, 28)}`, { fill: colours[at], fontWeight: 600 }]);
  let [x, y] = [0, 0];
  const placed = [...notes.map((note) => [note, { opacity: 0.65 }]), ...keys].map(([text, style]) => {
    const room = 6.5 * text.length + 18;
    if (x > 0 && x + room > width - 48) [x, y] = [0, y + 17];
    x += room;
    return { text, style, dx: x - room, dy: y };
  });
  const mark = ({ text, style, dx, dy }) => Plot.text([text], { ...facet, ...style, frameAnchor: "top-left", dx, dy: dy - y - 32 });
  return { marks: placed.map(mark), marginTop: 36 + y };
}

export function saveButton(name, element) {
  const save = () => {
    const chart = element.querySelector("svg");
    if (chart) download(name, new Blob([new XMLSerializer().serializeToString(chart)], { type: "image/svg+xml" }));
  };
  return button("SVG", save);
}
