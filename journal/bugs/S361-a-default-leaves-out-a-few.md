# S361. In self-service, a default other than zero left a few patients out of a sum

**How it showed.** `SUM(COALESCE(CASE WHEN NOT one THEN x END, 1))` was shown. It is everybody's `x` but one patient's (P55). So it was with a default that is computed, as `(sex <> 'U')::integer` is.

**Cause.** [S360](S360-a-sum-leaves-out-a-few.md) took a patient for outside a sum only if all their terms were NULL or zero. And a choice among constants passed for data, even where it took the place of an amount.

**Fix.** Those outside a cell are its group less those who are counted as in it ([S400](S400-other-ways-to-leave-out-a-few.md)), and a constant that stands in for a value never was.
In self-service, a choice among constants stands in for an amount as one constant does (`in_each` in `policy/src/constants.rs`).

**Test.** `nor_does_a_default_an_optional_side_a_union_or_a_factor` in `judge/tests/policy/self_service.rs`, and the generator of S400.

**Cost.** That of S400.
