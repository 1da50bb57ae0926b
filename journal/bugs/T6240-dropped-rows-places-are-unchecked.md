# T6240 (open). No test of a plan checks the places of the rows that a compaction drops

- **Found by** a model that read [the new moves](../costliest-plans.md), which have caused it.
- **How it shows.** All places are opened to the last pair, but only those of the kept rows are checked. Repeated places among the dropped rows would show that pair how many are kept. The plain evaluator used to check all places in every test of every plan.
- **No leak is known.** `places_at_front` and `places_by_ranks` give a permutation for any flags, and the unit tests of `circuits` check that.
- **A fix** is to have the plain evaluator check at each `Reveal` that the numbers are distinct.
