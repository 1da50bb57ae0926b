# K1823. A new network could vote for a release that cannot read it

**How it showed.** By reading, when the second stored format came. A network that begins in format 2 was said to store format 1, and its operators could activate a release of format 1.

**Cause.** The format in force came from certificates alone, and a new network has none.

**Fix.** `trefoil upgrade` also reads the records of the layouts that its party has signed for. It shows the latest of their formats, and casts no vote for a release below that, with or without `--offline`.
What is signed stays as it was, so parties whose stores differ still vote for the same step.

**What stays.** Votes that both honest operators cast before the network's first snapshot can still be completed after it. Nothing stops an operator from starting the older program by hand.

**Test.** `a_network_that_began_in_a_later_format_says_so_and_votes_for_no_release_that_cannot_read_it`. The network of 9cad2026 in `releases.rs` can still vote for its way back.
