# W3024. The console splits a text at its comma, and its label hides that
- **Promise.** P25.
- **Shows.** `race VARCHAR(24)` is declared ordinary. The cohort `race` *is not* `Black, non-Hispanic` has 100 patients for 60. Its label reads "race not Black, non-Hispanic", as if it were one value.
  The field's hint does say "values, with commas", but there is no way to type such a value, and only the SQL shows the split.
- **Cause.** `console/assets/filters.js`, `listField`, splits at every comma. `console/src/cohort/filter.rs`, `Filter::label`, joins the parts with ", " again.
- **Fix.** Take quoted values, show the parsed values as chips, and join them with "or" in labels. The script types no quotes, so adapt it to such a fix.

Open. Found by a model's test of the clients. Its script is not in this repository.
