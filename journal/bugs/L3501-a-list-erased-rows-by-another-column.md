# L3501. A change of indexes turned a list on other patients' rows

**Found by** a model's test of the fixes of corrections.

**How it showed.** No patient was declared, and patient 7 had withdrawn. New indexes made the encounter the presumed patient. The drugs of encounter 7 then left the answers, and were erased at the next rewrite.

**Cause.** Since lists stand, each reached any table that had gained a patient column of a fitting type.

**Fix.** A list reaches a further table only while one of its own columns is still the patient, or has the name of that table's.

After such a move a list still missed newer tables, which no rule on names can repair: they may have only the new column. So each party now refuses, by its own log, a version in which none of a standing list's columns is the patient.
A network without lists can still correct a wrongly presumed patient. A list that is on its way during the move exits 2, and asks for one by the new column.

**Test.** `no_other_column_becomes_the_patient_while_a_list_stands` and `a_list_that_a_new_patient_column_has_overtaken_says_so_and_takes_no_rows_by_that` in `trefoil/tests/lists.rs`.
