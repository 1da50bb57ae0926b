# S62. A query that never ended kept a withdrawn batch for ever

- **How it showed.** By reading. A party keeps a withdrawn batch while one of its own queries reads it. A corrupt scheduler can leave a query waiting without end,
  and a researcher on its side never cancels it.
- **Fix.** Each party ends a query a day after a batch of the query's snapshot was withdrawn (see [S230](S230-takeover-put-an-erasure-off.md)).
- **Test.** `no_query_keeps_a_withdrawn_batch_for_ever`.
- **Cost.** A sound query that runs for more than a day after a withdrawal must be asked again, unless it is detached ([X302](X302-a-withdrawal-ended-a-detached-query.md)).
