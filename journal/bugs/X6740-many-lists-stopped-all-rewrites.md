# X6740. With over 128 lists in a week, a hospital's rewrites waited for each other

- **Found by** a model that tested the fix of [S6521](S6521-a-key-of-two-erased-patients-stayed.md), which had caused it. No release had it.
- **How it showed.** A load, 11 lists, an update, 120 lists and an update. `withdraw --wait` then never ended.
- **Cause.** A correction that needed more lists than a job reads waited for the earlier batches to lose theirs. But it held back a list that was among those batches' next ones.
- **Fix.** Such a correction is judged without the earlier batches' lists, as before S6521. So that bug stays open for this case.
- **Test.** None in the project yet. The finder's script was run again.
