# S5403. Old shares went one folder at a time

**Found by** a model that tested real processes.

**How it showed.** With 150 ms a request, 250 folders took 170 s. `--wait` gave up, and another hospital's withdrawn batch stayed for 168 s.

**Cause.** Each folder took five requests in turn, a sweep never looked up, and a deletion was no progress.

**Fix.** Fifty folders go side by side, withdrawn ones first. A long sweep gives way to a new withdrawal, and a deletion counts as progress.

**Test.** `many_folders_are_deleted_side_by_side` in `coordinator/src/ledger/collect/grounds.rs`.
