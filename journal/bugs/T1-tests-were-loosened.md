# T1. Tests had been loosened, and some hid bugs

**How it showed.** One test rewrote 365.25 to step round W5, one had its chain of CTEs cut from 14 to 10 (B12), the policy's tests of spreading no
longer ran under a study (S7), and that of suppression was gone (W1). The fault tests allowed 300 s where the promise is 120, and those of links
passed by doing nothing without namespaces.

**Cause.** Each had been changed to pass, where the product should have been.

**Fix.** They are strict again, and the bugs behind them are fixed. Two limits on what a spelling may cost are about speed alone, and were back as
expected failures. Both now hold ([one](../spelling.md#the-test), [the other](../large-groups.md)).

**Test.** `judge/tests/{analysts,spellings}.rs`, `judge/tests/policy/`, and `trefoil/tests/{faults,links}.rs`.

**Compared with `8b0ad91`,** by somebody who wrote none of them, at `4a509527`: every removed or changed line of a test, of the judge and of the fault suite.

| what differs | verdict |
| --- | --- |
| 17 of 478 tests are gone | 15 went with blocks (S12) and the count from below (W1). Two were renamed, and are stricter |
| `many_batches` sent again after a hang-up | needless, and taken out (T120) |
| `scales.rs` took a refusal for a masked mean | it now demands the masked answer too |
| `ordinary_queries_are_neither_refused_nor_withheld` took any error from the life table | now only that of the logarithm |
| the traffic test ignored `time_s` and `times_s` | now only if they show the present time. It also leaves out `NewestHeld`, a poll, and the bytes of a certificate |
| a run with a corrupt scheduler begins again if a connection was lost (T4) | needed. What a cheat got out counts in every run |
| a job with ample memory may checkpoint after 10 s (T11); a cheating hospital asks again while a party is out of reach; the checker knows of empty entries (T12); the canaries take no secrets from audit pages, records or the reserve | needed: each is what the product promises |
| budgets of gates and rounds rose for quotients, means and deviations, in `costs.rs` and `scans.rs` | the price of PostgreSQL's digits ([benchmarks](../earlier-benchmarks.md#what-the-fixes-cost)) |
| three long powers in `precision.rs` may be refused; the operators' random test has no `STDDEV`, which is no longer an operator | the product has changed. Shorter powers must still be right, to the last digit |
| all else | as strict, or stricter |

**Compared again at `4e350edd`,** likewise, with each test's form at `4a509527` and at `8b0ad91`. `scripts/` and `crates/chaos/mutants` had not changed since `4a509527`.

| what differs | verdict |
| --- | --- |
| the test of a planted alarm gave way to one of a real failed proof, which acknowledges until `status` is quiet | the old one is back beside it: an alarm in a catalog alone, and one acknowledgment |
| `one_witness_cannot_date_an_old_query_today` moved the false time to another party | it now has it at each of the three |
| two CSV files lost their mixed line ends; every INT96 time is refused; `INTERVAL '1' WEEK` became `INTERVAL 1 WEEK`; `DATE_TRUNC` of a quoted text is an error | the product now refuses these, as PostgreSQL does or (INT96) since a zone may be lost. A test demands each refusal |
| the forger of `forge_with_earlier_key` is a bare listener where the retirement lies ahead | needed: no coordinator starts with that entry now. What is demanded is the same |
| `a_hold_that_two_parties_have_lost_twice_over...` removes the countersignatures too | needed, or the hold would come back and the test would show nothing |
| three `known_issue_` tests went with their bugs (L120 twice, L142), and W74's took a new query | each old case has an ordinary test. A loss before the countersigning is in the row above |
| the attackers of the test of floods have threads of their own; the servers of `conformance` have other ports; many tests first wait until their parties are ready | the same limits, workloads and assertions |
| the generated tests of the policy skip a query that a filter withholds | only in the new steps. For the older ones the limit fell from a fifth to a tenth, and a large row may no longer be missing |
| `many_batches`, `years.rs`, the traffic test, `approved.rs`, `scales.rs`, the load of the fault suite, all else | as strict, or stricter |

**Compared again at `b6b2a10d`,** likewise, with each test's form at `4e350edd`. No limit, seed, timeout or count of tries had risen.

| what differs | verdict |
| --- | --- |
| `no_query_keeps_a_withdrawn_batch_for_ever` moves two clocks on by a week | **looser, with the product:** a corrupt scheduler can now put an erasure off by eight days, not one, so that P44 holds ([X302](X302-a-withdrawal-ended-a-detached-query.md)) |
| W200's test lost its `FULL JOIN` on an inequality, which is supported on purpose | an ordinary test now demands its rows |
| the check of promises excuses a gap in an audit near any fault, or while no store is mounted | only if `audit` exits 3 for it (B300). It was then narrowed to faults that can cause one. Exit 4 and lasting gaps are judged as before |
| `hides` takes "this page has no row" for an empty answer (W308) | as strict on what is shown. Another fault of such a page has the same message, and would pass |
| `a_row_that_stays_tells_nothing_of_its_small_matches` demands one error for every threshold, where it once demanded no rows | as strict on what is told (S270), but the outcome is an error |
| seven cases of the policy demand an error in place of missing rows; `a_default_with_more_digits...` demands a mask for its old spelling (S360); all else | as strict, or stricter |

**Compared again from `6bdbf087` to `8675dc67`,** likewise. Only W400's test had changed. Both its queries are now in `a_small_subquery_beside_cells_fails_the_query`, which demands an error of
both researchers where the old one forbade an empty answer: stricter. It fails without the fix. The new expected failure has three other queries.

**And with the fixes of L342, S400, S620 and X620:**

| what differs | verdict |
| --- | --- |
| the three generated tests of `large_rows.rs` ran 16 queries, not 40 | **looser,** for no stated reason. They run 40 again |
| `every_shown_cell_has_eleven_patients` leaves out of its ratio the cells with 20 to 29 of 30 patients, where zeros are hidden | it now demands that those are masked (S400). Seeds and ratio are the same, and it is as strict, or stricter: its four uses in self-service show and hide as many other cells before the fix as after (21 and 35, 8 and 22, 16 and 47, 10 and 37). They could lose 15, 5, 3 and 5 shown cells unnoticed, and now 9, 1, 3 and 0 |
| two tests of a hold that comes too late take the shares from two or three parties, not one | needed: a party now repairs what only it has lost. What is demanded is the same |
| three `known_issue_` tests became ordinary | the same cases, and more |

**Compared at `8390dd78`:** the tests that the fixes of L342 and K400 changed, by somebody who wrote neither, with their form at `8675dc67`.

| what differs | verdict |
| --- | --- |
| L342's first `known_issue_` test is an ordinary one | stricter: the same assertion, after one more loss, and then a renewal and a query |
| `an_old_snapshot_can_be_kept_only_if_a_hold_has_saved_it` and `a_signed_hold_that_one_party_passes_on...` need the timeline gone at other parties too | needed: one that only this party lacks is now fetched again, which K400's first test demands. The refusals are the same |
| the second of those repeats a replay that fails | needed: a replay now asks another party. It must still succeed, with the same outcome |
| `show_from_party_0` and `one_round_asks_about_only_so_many_researchers...` pass empty claims | as strict |

**And with the fix of C580,** the unnamed bytes in the two tests of C330 began as Arrow's do, not with zeros. That was as strict where files are put end to end, since their own message is demanded.
But zeros still followed, where Arrow has a whole copy of the metadata, and so C580's test missed [C700](C700-shifted-bytes-passed-for-unnamed-ones.md).
The test of files end to end has its zeros again, as before C580. The two tests that need a sound file with unnamed bytes now use one that Arrow 17 wrote, with both values that look like a seam.

**The tests that the fixes of W400 and W352 changed** at `fe571981`, likewise.

| what differs | verdict |
| --- | --- |
| one case each in `guards.rs` and `large_rows.rs` demands an error in place of a missing large row | stricter. The first demands it whether or not the victim has the kind |
| W352's known issue looks at the plan for 75 million rows | its old query has an ordinary test. It now shows only that the sum is planned, and no longer a masked cell |
| `every_shown_cell_has_eleven_patients` does not count an error where a few patients filter a group. Two of its uses have 12 errors with those, and their limit was 9 | needed: without the new checks they have 6 and 8, and the added errors are all of that kind. The limit is one lower, for the one old error that a use is spared. **Looser** in that it also excused a few values in a large group, which must only mask it. It no longer does |
| the new case of `a_small_subquery_beside_cells_fails_the_query` | it fails with `check_shared` off |
