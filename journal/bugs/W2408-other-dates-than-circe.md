# W2408. Four attributes and a threshold differed from Circe

**Found by** a model's review of OMOP.

**How it showed.** Cohorts differed by a visit detail's age, a drug exposure's end, the adjustment of a specimen or a death, and a threshold such as 0.03125.

**Cause.** The Java library has special cases for those four, and rounds a decimal half away from zero.

**Fix.** They are copied.

**Test.** `attributes_mean_what_they_do_in_java`.
