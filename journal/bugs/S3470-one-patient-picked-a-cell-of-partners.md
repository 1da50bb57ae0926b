# S3470. One patient's rows picked a cell of partners

**Found by** a model's trial of `MATCHED_PAIR`, after [S2513](S2513-a-model-tells-of-a-few-patients.md).

**How it showed.** One patient with 20 rows was the whole treated arm, and the score was a cost. The 20 nearest patients were matched. They made a large cell, whose mean cost was close to that one patient's.

**Cause.** A pair counted as a value of its own row, and nothing counted the patients on the other side.

**Fix.** Where a patient can have several rows, the matched rows of each arm must be those of 11 patients, or of none. Otherwise 11 patients already have 11 partners. Decoys can still pad an arm, as they can any cell of a study.

**Test.** `one_patient_s_rows_pick_no_cell_of_partners` in `judge/tests/models/attacks.rs`.
