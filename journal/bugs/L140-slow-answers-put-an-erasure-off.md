# L140. One party's slow answers put an erasure off for hours

**How it showed.** By attacking the fix of [L84](L84-what-two-parties-lose-without-a-signature.md). Party 2 made up 40 researchers with holds, and took 5 s over each question about them.
Party 0 kept a withdrawn batch meanwhile, and queries went on. The limit is a minute. With 64 names, and answers drawn out as in [X110](X110-a-trickle-draws-waits-out.md), one round would take hours.

**Cause.** A party erased only between two rounds of comparing with the others, and another party could choose how long a round took.

**Fix.** While a round lasts, it erases every 10 s what it would if that party were silent. The two questions that it asks while it collects have 10 s, whatever is in transit.

**Test.** `nor_by_answering_slowly_about_researchers_that_it_has_made_up` in `coordinator/src/ledger/tests/deletion.rs`. No test draws those two questions out.

**Cost.** None.
