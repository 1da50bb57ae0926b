# B3780. `cohort --save case` was a syntax error

- **Found by** a model's test of the fix of W3343, which caused it.
- **Cause.** The command put the name into `CREATE TABLE` as it was, and reserved words now need quotes there.
- **Fix.** It quotes them.
- **Test.** `a_hospital_may_not_repeat_an_id_and_another_hospital_may` saves under that name.
