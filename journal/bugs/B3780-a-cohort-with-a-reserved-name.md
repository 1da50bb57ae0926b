# B3780. `cohort --save case` was a syntax error

- **Found by** a model's test of the fix of W3343, which caused it.
- **Cause.** The command put the name into `CREATE TABLE` as it was, and reserved words now need quotes there.
- **Fix.** It quotes them.
- **Test.** `periods_that_are_said_to_be_disjoint_are_counted_first` saves under that name.
