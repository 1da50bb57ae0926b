# B4861. `explain` said "each party sends", and counted only party 0

- **Found by** a model's run of `scripts/promises/run --combined --orders`, with the seed 486004, on 93b05b7f.
- **How it shows.** At 303,000 rows, `SELECT patient_id, SUM(length_of_stay) FROM encounters GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 5` sent 40,917,521 bytes from parties 0 and 2, as `explain` had said, and 46,957,131 from party 1.
  That is 15% more. A query on a stored order sent 0.4% less from party 1. Queries on a set or a projection were exact.
- **Cause.** `Cost::bytes` in `mpc/src/tape/mod.rs` counts party 0, since the three passes of a shuffle together cost all parties the same. The passes of a stored move do not.
- **Harm.** The figure is too low for one party. What each party sends still follows from public sizes alone.
- **Fix.** At first only the word "about". [U30](U30-explain-gave-only-party-0-s-bytes.md) counts each party.
