# L80. Results that 8b0ad91 had stored were lost to the upgrade

- **How it showed.** By reading, and then on its files: `fetch` of a ticket from before the upgrade gave exit 2, "its shares of the result are lost". An unfinished query with an average failed too, as its result had grown beyond what was charged. No release has had this bug.
- **Cause.** A stored result holds its layout, and the fix of W6 put a unit in the place of a column's number of digits. No test had an old result.
- **Fix.** A file that is not named by a lineage is read in the old form, and converted. An unfinished query of that release is charged the difference.
- **Test.** `results_that_the_first_release_stored_are_fetched_and_released`, on cells and files that 8b0ad91 wrote, and
  `an_earlier_release_s_unfinished_query_is_charged_for_its_larger_result`.
- **Cost.** An unfinished query must be asked again if the difference is beyond its budget, or the new policy refuses it.
