# W3140. The console left out patients who had no row for a trait

- **Found by.** A model's review of the fixes of studies.
- **How it showed.** With a trait from a problem list, the adjusted model lost everybody who had no problem, and Table 1 overstated the share.
- **Cause.** The fix of W2409 read each table without a date in its index as the table of persons.
- **Fix.** A trait is unknown only for a patient who has rows, all without the value. One with no row counts as "no", also in the table of persons.
- **Test.** `the_table_follows_the_manual`, patient 7.
