# B5703 (open). Small faults of the console, and of a whole study

**Found by** models that used the console, and ran the study of `docs/studies.md`. None gives a wrong number, and no fix has been tried.

In the console:

- An earlier run keeps only its steps, and not its strata.
- With too little room for a cohort, the message blames the policy first. So does the error of an extract with too many rows, in any client.
- Strata by age, sex and year are refused with advice that the form cannot follow. A code outside its column's range is called masked.
- A CSV does not say that rows were left out.
- No browser test cancels a long query.

Elsewhere:

- `trefoil query` and `fetch` give a `FIT` no tests or intervals. The shell ignores a `FIT` at the end of its input, and `COPY` cannot hold one.
- In self-service, `MODE` is refused as a window. `MAKE_INTERVAL(days := 1)` is refused.
- The proxy's catalog leaves extracts out.

**Test.** `known_issue_an_earlier_run_keeps_no_strata` shows the first. The others have none.
