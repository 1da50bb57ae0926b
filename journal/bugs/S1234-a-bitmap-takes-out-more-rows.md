# S1234. A bitmap took out far more than 8,000 rows a day

**How it showed.** A self-service query fixes hospital, diagnosis and area in its text, and has a row for each day. Each bit of its one value says whether somebody of one year of birth came,
by comparing two large counts. If `trefoil synth` made 60 million encounters, the commonest such kind would have 44 a day (scaled from a million). At that density an encounter costs 9 charged bits,
so a budget of 2^19 bits paid for 58,000 a day.

**Cause.** A row of 41.6 bits holds far fewer where many rows are alike. The figure of 8,000 came from a network of 100,000 encounters.

**Fix.** The default budgets are an eighth of what they were: 2^15 bits a query, and 2^16 a day. The bitmap then gets about 7,300 rows. This is the best attack that we know, and no bound. A network file keeps the budgets that it states.

A higher charge for formulas lost. Plain counts alone would have held 8,700 rows (on paper), and a `HAVING` that compares two counts makes the same bitmap with no formula in the result.

**Cost**, by `plan/examples/costs.rs` at full size:

| | before | after |
| --- | --- | --- |
| refused at planning, of the 43 queries of `analysts` and `queries` | 4 | 4 |
| the same, of the 885 of `first-sight`, `more` and `survey` | 79 | 79 |
| of the other 806, those with room for fewer rows than before, which fail if they have more | | 19 |
| queries of their mean charge that a day pays for | 145 | 37 |

The median charge is 195 bits. A day still holds all of the analysts' self-service queries, once.

**Test.** `a_bitmap_takes_out_at_most_8000_rows_a_day` in `judge/tests/policy/extraction.rs` reads 20 days and 16 years exactly, and scales that by its charge.
