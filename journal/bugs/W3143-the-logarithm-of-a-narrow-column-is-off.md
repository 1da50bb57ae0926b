# W3143. The logarithm of a very narrow column is off

**Found by** a model's test of the fixes of models.

**How it showed.** With values from 1000.0000 to 1000.0004, an estimate is 0.3 standard errors from R's.

**Cause.** A logarithm had 28 bits after the point, and more only near 1.

**Fix.** `models/src/logarithm.rs` takes it to 24 bits beyond the column's own width, up to the 56 that R has. The special case near 1 is gone. A flag for a small spread would have failed such models, and not fitted them.

**Tests.** `the_logarithm_of_a_narrow_column_keeps_its_differences` and `a_logarithm_is_right_to_its_last_bit`.
