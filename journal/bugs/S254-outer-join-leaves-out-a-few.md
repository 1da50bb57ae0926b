# S254 (open). In self-service, an outer join can leave out a few patients unchecked

**How it shows.** `COUNT(*) FROM patients p LEFT JOIN (one patient) v ... WHERE v.sex IS NULL OR p.race IS NULL` counts all but that one (P55). Subtraction, which the policy allows, tells as much.

**Cause.** Those whom a filter leaves out are counted for anti joins and mark joins ([S203](S203-not-exists-in-a-disjunction.md)), and this stays an outer join.

**Not tried.** To count the matches of an outer join too, wherever a filter reads its columns.

**Test.** `known_issue_an_outer_join_can_leave_out_a_few_unchecked` in `judge/tests/policy/self_service.rs`.
