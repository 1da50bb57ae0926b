# L3106. The console said "Done" for a text that it had rolled back

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** `BEGIN; CREATE TABLE ...` showed success, and there was no table.
- **Cause.** The console closed its session without asking what that undid.
- **Fix.** It reports the rollback as a problem, in the command line's words.
- **Test.** `console::a_text_without_its_commit_is_not_reported_as_done`.
