# W3025. The console ends a follow-up at the exit of another row
- **Promise.** P25. The box, ticked by default, says "until the patient leaves the cohort".
- **Shows.** An arm is a table saved by SQL, with (patient, entry, exit), as from prescriptions. Each patient has a row for all of 2020, and a ten-day row in February. The report has 0 events in 11.2 years. It must have 50 in 63.7, as the other arm does. No warning.
- **Cause.** `console/src/cohort/study/patients.rs`, `arms_view`: `firsts("exit")` takes `MIN(exit_date)` of all the patient's rows, and not of the row that gives day 0. By reading, a first row with an open (NULL) exit takes a later row's too. Eras that do not overlap are right (the control).
- **Fix.** Take the least exit among the rows whose entry is day 0, or the end of the era that the overlapping rows make.

Open. Found by a model's test of the clients. Its script is not in this repository.
