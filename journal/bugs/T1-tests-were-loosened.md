# T1. Tests had been loosened, and some hid bugs

**How it showed.** One test rewrote 365.25 to step round W5, one had its chain of CTEs cut from 14 to 10 (B12), the policy's tests of spreading no
longer ran under a study (S7), and that of suppression was gone (W1). The fault tests allowed 300 s where the promise is 120, and those of links
passed by doing nothing without namespaces.

**Cause.** Each had been changed to pass, where the product should have been.

**Fix.** They are strict again, and the bugs behind them are fixed. Two limits on what a spelling may cost are about speed alone, and are back as
expected failures.

**Test.** `judge/tests/{analysts,spellings}.rs`, `judge/tests/policy/`, and `trefoil/tests/{faults,links}.rs`. Still open:
`known_issue_spellings_without_a_rule_cost_more_than_others` and `known_issue_a_needless_test_of_a_count_costs_more_than_none`.
