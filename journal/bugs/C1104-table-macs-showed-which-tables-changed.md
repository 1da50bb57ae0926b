# C1104. The MACs of tables showed which tables had changed

Found by an attack on the argument of [C1210](C1210-a-stale-export-was-counted-twice.md). No release had it.

| finding | fix |
| --- | --- |
| A MAC covered only the name and one table. A hospital that mended one file after a failed try, and kept the name, showed the parties which tables were unchanged | It covers the batch's nonce, which changes with any row of any table |
| The MACs were asked for only after the files had passed. So a request with no offer after it told all three parties that the export was stale | They are asked for while the files are read, and again before the offer. A stale export looks like a bad one, but for the time that it takes |
| A MAC was a 64-bit number, whose encoding varies in length. So an offer's length followed the rows, if only through the key, and the tests of equal traffic failed | It is a digest of 32 bytes |
| Under 16 stale rows passed beside a fresh table, even if they had a key and so could not be new | A table with a key has no such floor |

**Attacks that failed.** One party cannot invent a batch, hide one, bring back a withdrawn one, or pass the name off as known: each takes two equal lists. It can refuse to answer, which stops an upload as it always could.
A repeat, and a lost batch that is sent again, are not compared, since two honest parties list their name. If only one has the entry yet, the rows are compared with the same batches as on the first try.

**What stayed.** A proposer could hold back Monday's entry, and let Tuesday's copy pass the check. That was [U14](U14-an-offer-could-follow-an-old-comparison.md).

**Tests.** `the_workload_makes_the_same_traffic_on_other_data`, `two_tries_under_one_name_do_not_show_which_tables_differ` and `a_key_is_checked_within_each_new_batch`.
