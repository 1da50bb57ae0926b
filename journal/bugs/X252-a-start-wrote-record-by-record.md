# X252. A start on an old catalog wrote its records back one by one

**How it showed.** In the check of promises (P75), at a load of 600, a coordinator took 32 s to take charge, 14 of them for 53 audit records.

**Cause.** Each record that only the store had went back to the catalog in a durable write of its own, before the coordinator listened.

**Fix.** Up to a hundred go into one write, and their copies in the store are written side by side.

**Test.** `a_start_on_an_empty_catalog_brings_the_records_back_in_few_writes`.

**Cost.** None.
