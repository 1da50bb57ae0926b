# B3840 (open). Self-service withholds a join of three tables along their keys

- **Found by** a model's test of the fix of B3793. The fix of S2507 caused it, and 6f922d06 answers.
- **How it shows.** Patients, encounters and medications, joined on the patient, the hospital and the encounter, are withheld though each cell has 500 patients.
- **Cause.** The exact counts of dropped rows would list pairs. The stricter rule then needs 11 patients who lose all their pairs, and on clean data nobody does.
- **Open.** No fix was tried. One idea is to count on each side's distinct keys where all conditions are equalities. S2507's fix stays, since a leak is worse than a withheld answer.
- **Test.** `known_issue_a_join_of_three_tables_along_their_keys_is_withheld`.
