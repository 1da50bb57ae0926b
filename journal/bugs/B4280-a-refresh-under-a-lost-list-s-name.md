# B4280 (open). A refresh under a lost list's name leaves a step that is refused

- **Found by** a model's test of the procedure after a restore. It was shown once.
- **How it shows.** The list `out` and its end are lost, and a snapshot is retained. The hospital names its refresh `out`, against the printed advice, and the parties take it. `batches` still advises `withdraw --name=out`, which exits 2, and `reopen` waits for that hospital.
- **Cause,** by reading: `dues_for` in `continuity/hospital_record.rs` asks for the list under its old name, which the log now has for rows.
- **A fix** is to refuse rows under the name of a list that is reported as lost. Withdrawing the retained snapshot's batches may be a way out, and was not tried.
- **Test.** None yet.
