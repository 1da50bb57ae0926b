# W3541. A formula's condition equalled "true"

**Found by** a model's test of the fixes.

**How it showed.** `I(b == "true")` held where `b` did. In R it never holds.

**Cause.** SQL casts the text to a Boolean, and R the Boolean to a text.

**Fix.** Beside a condition, every text but `"TRUE"` and `"FALSE"` is refused.

**Test.** `a_text_in_a_formula_stays_a_text`.
