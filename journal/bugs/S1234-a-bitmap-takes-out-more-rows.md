# S1234 (open). A bitmap takes out far more than 8,000 rows a day

**How it shows.** A self-service query fixes hospital, diagnosis and area in its text, and has a row for each day. Each bit of its one value says whether somebody of one year of birth came,
by comparing two large counts. If `trefoil synth` made 60 million encounters, the commonest such kind would have 44 a day (scaled from a million). At that density an encounter costs 9 charged bits,
so the default budget pays for 58,000 a day. The test reads 20 days and 16 years exactly, and scales that by its charge.

**Cause.** A row of 41.6 bits holds far fewer where many rows are alike. The figure of 8,000 came from a network of 100,000 encounters, and was never a bound. The charge of 0.1.0 is about a third as high for such a value.

**Why it is open.** No rate for each bit mends it without refusing ordinary tables. A lower `--day-bits` lowers it in proportion.
We weighed charging a formula for every cell that it reads, so that nothing can be packed. That stops this query, but not the next: a day's budget buys 19,000 plain counts, and at
44 encounters in 96 cells those hold 8,700 (paper). Only a smaller budget, or answers that are not exact, would get below 8,000.

**Test.** `known_issue_a_bitmap_takes_out_more_than_8000_rows_a_day` in `judge/tests/policy/extraction.rs`.
