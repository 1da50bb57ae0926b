# W5600. The places of changes were lost with the three catalogs

- **Found by** a model that read the ledger. No run showed it before its test.
- **How it showed.** An upload is interrupted or paused, a refresh goes in, and all three parties lose their catalogs, at once or in turn. The upload then goes on, and its rows count twice.
- **Cause.** Only the catalogs have the last places. The log, which comes back, has none.
- **Fix.** The machine's notes keep the hospital's last change at a command's start, and each offer has it. A party that knows no place of a refresh refuses an upload if the log has a refresh after that change. A refresh is refused by that position in any case.
- **What stays.** With no catalog left, an upload that a correction has overtaken goes in after it. To know that, the log would need the places, which is a new stored format.
- **Test.** `no_repeat_passes_a_refresh_or_undoes_a_change_after_all_catalogs_are_lost`.
