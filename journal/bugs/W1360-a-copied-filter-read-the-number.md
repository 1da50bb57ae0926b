# W1360: a filter on the patient's token tested the patient's number

**How it showed.** `judge random --class shapes --seed 136001`: a left join on `encounter_id`, grouped by its right side, counted the rows that `patient_id NOT IN (0, 7)` drops.

**Cause.** The scan columns that had to stay tokens were a set of column ids, made before the joins were rewritten for sorting. That rewriting copies the left side of such a join, with new ids.
So the copy's filter compared numbers with the tokens in the text.

**Fix.** Nothing outside the tree says which column is a token. It is the one that a scan reads a second time, which every copy keeps.

**Test.** `judge/tests/reproductions/w1360.sql`.
