# L3501. A change of indexes turned a list on other patients' rows

**Found by** a model's test of the fixes of corrections.

**How it showed.** No patient was declared, and patient 7 had withdrawn. New indexes made the encounter the presumed patient. The drugs of encounter 7 then left the answers, and were erased at the next rewrite.

**Cause.** Since lists stand, each reached any table that had gained a patient column of a fitting type.

**Fix.** A list reaches a further table only while one of its own columns is still the patient, or has the name of that table's.

**Test.** `a_list_takes_no_rows_by_another_kind_of_column_that_becomes_the_patient`.

**Still open.** After such a move, a list does not reach the former patient column of a table that is newer than the list.
