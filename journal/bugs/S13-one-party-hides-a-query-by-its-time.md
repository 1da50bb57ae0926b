# S13. One party hid a query from `audit --since`

- **How it showed.** A party dated a query in 1970. `--since yesterday` showed nothing, with exit 0.
- **Cause.** The audit took the earliest time that any party gave, and filtered by that alone.
- **Fix.** A query is shown if any party's time is in the range. It is dated by the middle one, and a time that is an hour off is pointed out.
  A study or size other than the researcher signed is a finding.
- **Test.** `no_party_hides_a_query_by_the_time_that_it_gives` in `trefoil/src/audit.rs`, and `one_party_does_not_set_a_query_s_time` in `client/src/audit.rs`.
- **Cost.** None.
