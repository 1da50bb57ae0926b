# W3540. Overlapping periods passed if nearly everybody had them

**Found by** a model's test of the fixes.

**How it showed.** With 57 of 60 people overlapping, `--disjoint-periods` counted 40 for 21.

**Cause.** The check of W2418 used a filter. Self-service masks a count if its filter drops only a few.

**Fix.** The check groups by whether a period overlaps, so a large group is always shown.

**Test.** `periods_that_are_said_to_be_disjoint_are_counted_first`.

The option `--disjoint-periods` has since been removed, with its check and that check's tests ([W2418](W2418-omop-assumptions-are-not-checked.md)).
