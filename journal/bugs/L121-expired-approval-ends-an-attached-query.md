# L121. An approval that expired before a takeover ended a query whose client waited

- **How it showed.** By attacking the fix of L81. The client sent its query again, and got exit 2, though the query was charged and would have run to its end without the takeover.
- **Cause.** Only detached queries were spared the second check for expiry.
- **Fix.** So is a query that the last coordinator had admitted.
- **Test.** `an_attached_query_outlasts_its_approval_and_a_restart`.
- **Cost.** For 15 minutes after a takeover, a request that was charged within the last day can be answered again, on the same snapshot, though its approval has expired.
