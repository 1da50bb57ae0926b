# B230. `audit` exited 4 while one party's catalog was slow

**How it showed.** In the check of promises (P63): "party 0 answered a query that party 2's log lacks", with no tampering and no lost disk. To hold party 2's catalog for 2 s was enough.

**Cause.** A query runs while its record is written, so two parties can record its end before the third has its beginning on the disk. An auditor was given only what was on the disk.

**Fix.** The last page is given only once it has every record that the party had made when it was asked. After 10 s the party gives what it has, and says that it cannot write the rest ([B300](B300-a-log-not-whole-yet-passed-for-tampering.md)).
At first it gave nothing then, to an auditor or to a party that was restoring its own log; and that also happened when only its store took no writes, once the waiting records began a new page.

**Test.** `an_auditor_is_shown_no_end_of_the_log_that_lacks_a_query_on_its_way_to_the_disk`.

**Cost.** While a party's catalog or store does not take a record, each reading of its last page can take 10 s.
