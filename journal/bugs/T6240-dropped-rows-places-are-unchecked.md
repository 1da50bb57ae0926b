# T6240. No test of a plan checked the places of the rows that a compaction drops

- **Found by** a model that read [the new moves](../costliest-plans.md), which had caused it.
- **How it showed.** All places are opened to the last pair, but only those of the kept rows were checked. Repeated places among the dropped rows would show that pair how many are kept. No leak was known.
- **Fix.** The plain evaluator checks that all opened places are distinct, across the chunks of a move (`assert_distinct_places` in `gates/src/rows/lists.rs`). So every test of every plan does.
- **Test.** `places_that_repeat_among_the_dropped_rows_are_noticed`, in that file.
