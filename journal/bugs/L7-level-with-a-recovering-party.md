# L7. A recovering party's empty catalog was taken for its whole log

**How it showed.** Only party 2 had the copy, and could not call out. The other two declared themselves level at snapshot 0, and deleted shares.

**Cause.** A party loaded its copy only in a round of its own, and answered from its catalog until then.

**Fix.** The copy is loaded before anybody is answered. And no party counts as caught up, or collects, while another says that it is recovering.

**Test.** `a_party_with_an_empty_catalog_shows_its_copy_from_the_first_answer_on` in `store/tests/log_copies.rs`;
`a_party_with_empty_disks_waits_for_one_that_is_below_its_word` in `trefoil/tests/restores.rs`.

**Cost.** After a start, one more round before the first answer.
