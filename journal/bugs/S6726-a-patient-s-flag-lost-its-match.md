# S6726. A condition within a patient's flag took the match of one patient

- **Found by** a model that tested the fix of [U17](U17-a-lost-match-told-of-a-few.md).
- **How it showed.** In self-service, a sum over `LEFT JOIN (SELECT patient_id, BOOL_OR(code <> 99) AS f ...) WHERE f IS NOT TRUE` was shown, though the same as `NOT EXISTS` was masked. Less the sum with `BOOL_OR(true)`, it was one patient's value.
- **Cause.** A flag's patients were counted only where it was used, and there those who have no rows at all padded the count.
- **Fix.** On the optional side of a join, and in a subquery, a flag asks for a match. Those who have rows but not that match must be none, or at least 11 (`without_a_flag` in `policy/src/matches.rs`).
- **Cost.** Of the 116 queries of `workload/` with such flags or extremes, 11 are refused before and after. Six cost more, by at most 7%.
- **Test.** `nor_does_a_patient_s_flag_lose_its_match_for_a_few` in `judge/tests/policy/matches.rs`. It fails without the fix.
