# B2427. Formulas and functions refused everyday forms

**Found by** a model's reviews of studies and of the planner.

**How it showed.** `I((age - 65) * (age > 65))`, `I(!treated)`, `RIGHT(s, -1)` and others exited 2.

**Cause.** A formula's SQL had no casts between conditions and numbers. The other forms were never written.

**Fix.** A formula casts each operand as its operator needs, and takes longer and falling ranges. `RIGHT` takes a negative count. A column's months may come first in a sum, or be added to a truncated date.

`LEFT` and `SPLIT_PART` take negative numbers, and `TRIM` any constant characters, each by a circuit of its own. `TRIM(LEADING FROM s)` is given its space before the parser reads it.

**Test.** `conditions_and_numbers_stand_for_each_other`, `everyday.slt`, and the random expressions of `operators/tests/values`.
