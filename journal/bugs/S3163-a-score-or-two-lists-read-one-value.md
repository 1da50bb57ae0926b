# S3163. A score, or two lists, read one patient's value

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** Sums along a list fell from 201 to 200 at one patient's zip code. So did counts by two lists.

**Cause.** A course followed only the whole sum, and was added up over the other list. Either way the patient seemed to stay.

**Fix.** `policy/src/lists.rs` has a course for each term of a sum, and also follows each list with all other keys held fixed. Each further course costs as much as the first: `stroke_incidence_per_person_year` sends 2.7 times the bytes (see B3167).

**Test.** `neither_a_further_term_nor_a_second_list_covers_a_step` in `judge/tests/policy/mixed_rows.rs`.
