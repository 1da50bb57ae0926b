# W3143. The logarithm of a very narrow column is off

**Found by** a model's test of the fixes of models.

**How it shows.** With values from 1000.0000 to 1000.0004, an estimate is 0.3 standard errors from R's.

**Cause.** `models/src/data.rs` keeps 28 bits after the point, and refines only near 1.

**Open.** No fix was tried. A flag could compare the rounding with the spread.
