# B5703 (open in part). Small faults of the console, and of a whole study

**Found by** models that used the console, and ran the study of `docs/studies.md`. None gives a wrong number.

Fixed:

- An earlier run kept only its steps. Its strata now stand beside the new ones too (`console::an_earlier_run_keeps_its_strata`).
- Too many strata were refused with advice that the form could not follow, and a code outside its column's range was called masked. That code is now refused (`a_code_outside_its_column_s_range_is_refused`).
- A CSV did not say that rows may be left out. Its file's name now does.
- In self-service, the refusal of `MODE` spoke only of windows. `MAKE_INTERVAL(days := 1)` was refused (`padding_and_intervals.slt`).

Open, with no test:

- With too little room for a cohort or an extract, the message blames the policy first. One secret flag stands for both causes, so that the error tells nothing of a few patients, and only the order could change.
- `trefoil query` and `fetch` give a `FIT` no tests or intervals. More columns would break programs that read those of 0.4.0, and `trefoil fit` has them. `COPY` cannot hold a `FIT`.
- The proxy's catalog leaves extracts out, which no query can name as a table.
