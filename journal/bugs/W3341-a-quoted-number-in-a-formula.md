# W3341. A formula read a quoted number as a number

**Found by** a model's test of the clients.

**How it showed.** `ifelse(k >= 3, "3", k)` gave one slope, where R has a factor. `age > "50"` compared numbers, where R compares texts.

**Cause.** SQL gives a literal the type of what stands beside it.

**Fix.** Such a mix is refused with the remedy, except for equality with a short whole number, where both readings agree.

**Test.** `a_text_in_a_formula_stays_a_text`.
