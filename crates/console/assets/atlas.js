// A cohort definition as ATLAS exports it: Circe's JSON.

import { definitionTab } from "./definition.js";
import { card, h } from "./dom.js";

function fields(form, atlas) {
  const take = (json) => {
    atlas.json = json;
    form.changed();
  };
  const attributes = { "aria-label": "Circe's JSON", placeholder: "or paste its JSON here", spellcheck: "false" };
  const text = h("textarea", { ...attributes, oninput: () => take(text.value) }, atlas.json);
  const onchange = async ({ target }) => target.files[0] && take((text.value = await target.files[0].text()));
  return card(
    "A definition from ATLAS",
    h("small", {}, "It needs OMOP's tables"),
    h("input", { type: "file", accept: ".json,.txt", "aria-label": "Definition file", onchange }),
    text,
  );
}

export const atlasTab = (app) =>
  definitionTab(app, "atlas", {
    blank: { json: "" },
    isBlank: ({ json }) => json.trim() === "",
    draw: fields,
    advice: "Choose a definition, and run it to see how many people each inclusion rule leaves.",
  });
