# C1103. Tokens that linked nobody

**How it showed.** The guide gave no byte order for a token. Two hospitals that followed it could give one patient two tokens, with no error.

**Fix.** The guide has the order and three test vectors, and `trefoil token` and `upload --token-key` implement it. The text `NULL` gets no token, since all rows without an identifier would be one patient.
Nor does `1234.0` or `1.23457E+11`.

**Tests.** `the_test_vectors_hold`, `a_mark_for_null_is_no_patient` and `a_file_and_a_database_link_one_patient_by_the_token`.
