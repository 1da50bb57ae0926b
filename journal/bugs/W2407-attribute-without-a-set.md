# W2407. An attribute without a concept set was ignored

**Found by** a model's review of OMOP.

**How it showed.** "Has a unit" and "has no unit" both took everybody.

**Cause.** Such a selection became `TRUE`.

**Fix.** It tests for NULL. As an exclusion on a provider's or a site's attribute, it is refused by name.

**Test.** `attributes_mean_what_they_do_in_java`.
