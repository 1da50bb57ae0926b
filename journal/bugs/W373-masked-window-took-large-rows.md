# W373. A masked window, or an inner limit, took large rows away

**How it showed.** In self-service with suppression, one small row emptied `ORDER BY` a rank, a filter for the top two, or an inner `LIMIT`, with exit 0. With partitions, it took the large rows of its own.
Under a study, `DISTINCT ON` or an inner `LIMIT` of cells lost a large row that had a small cell, even one that only broke ties.

**Cause.** A masked value leaves out the row whose presence or place it decides, and other rows can mask a window or a page.

**Fix.** The query fails if such a window, or the order of an inner limit, is masked in a large row. That is what the masks of the same rows would show. In self-service it also fails if an inner page has no row to show,
for whatever reason, as the last one does since [W308](W308-small-row-emptied-a-page.md) (`of_cells` and `page_of_cells` in `policy/src/cells.rs`). An inner `LIMIT 1` is a value, and is masked as before.

**Test.** `in_self_service_a_small_row_does_not_empty_an_answer_through_a_window_or_an_inner_limit` and the generator in `judge/tests/policy/large_rows.rs`.

**Cost.** The cells are computed once more. A top few of each partition now fails in self-service if any partition has both large rows and a small one; the rank can be shown and masked instead.
A rank by the number of patients, from the top, is spared: no small row comes before a large one there (`in_self_service_the_largest_groups_can_be_picked_beside_small_ones`). In any other order, a rank would tell where a small row comes. An inner page that really is empty fails too.
