# C280. A line was drawn through a row that was left out

**How it showed.** With `small_cells = 'suppress'`, a chart by week ran straight over a week of three patients, and so showed 100 there.

**Cause.** C208 breaks the line at a NULL. But a group that is small as a whole has no row at all, and nothing says where it would have been.

**Fix.** Under suppression no points are joined, and the chart says that small groups may be left out, as does its SVG.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium, with a real answer.

**Cost.** Such a chart has dots, and no line.
