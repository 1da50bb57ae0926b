# L80. Results that 8b0ad91 had stored were lost to the upgrade

- **How it showed.** By reading, and then on its files: `fetch` of a ticket from before the upgrade gave exit 2, "its shares of the result are lost". No release has had this bug.
- **Cause.** A stored result holds its layout, and the fix of W6 put a unit in the place of a column's number of digits. No test had an old result.
- **Fix.** A file that is not named by a lineage is read in the old form, and converted.
- **Test.** `results_that_the_first_release_stored_are_fetched_and_released`, on cells and files that 8b0ad91 wrote.
- **Cost.** None. A query that is unfinished at the upgrade is planned anew, and must be asked again if its result is then larger than was charged.
