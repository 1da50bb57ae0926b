# B230. `audit` exited 4 while one party's catalog was slow

**How it showed.** In the check of promises (P63): "party 0 answered a query that party 2's log lacks", with no tampering and no lost disk. To hold party 2's catalog for 2 s was enough.

**Cause.** A query runs while its record is written, so two parties can record its end before the third has its beginning on the disk. An auditor was given only what was on the disk.

**Fix.** The last page is given only once it has every record that the party had made when it was asked. After 10 s the party says that it cannot write its log, and the audit notes that this log was not checked.

**Test.** `an_auditor_is_shown_no_end_of_the_log_that_lacks_a_query_on_its_way_to_the_disk`.

**Cost.** The log of a party whose catalog has not taken a record cannot be read until it does.
