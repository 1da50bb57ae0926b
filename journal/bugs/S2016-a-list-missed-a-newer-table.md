# S2016. A list missed a newer table

**Found by** a model's review of faults.

**How it showed.** A replacement had a withdrawn patient's rows in a table that was newer than the list, and they stayed.

**Cause.** A list's targets came from its own schema.

**Fix.** They come from the merge's schema. An entry that the newer column cannot hold names nobody.

**Test.** `a_list_of_patients_reaches_a_later_table_of_any_domain_and_names_nobody_else_there`.
