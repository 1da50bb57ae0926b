# X3201. A query waited for room behind a stuck one, and was not told

- **Found by** a model's test of the fixes of hangs.
- **How it showed.** Beside a detached query whose large result could not be stored, another large one had no end in 130 s.
- **Cause.** X2602's fix removed the limit on the wait, and the test's check of that limit.
- **Fix.** An attached query exits 3 once [none of those in its way has got on](../room-for-results.md) for 45 s. It says whether a party is away.
- **Test.** `a_query_waits_for_as_long_as_one_in_its_way_gets_on`. `queries_together_take_no_more_than_the_room` has its check again.
- **Cost.** None.
