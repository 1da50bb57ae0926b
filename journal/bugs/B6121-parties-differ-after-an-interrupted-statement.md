# B6121. After an interrupted statement, the parties could differ on whether a loss was made good

- **Found by** the model of restores, with two of five seeds, once the fix of [S5581](S5581-an-empty-answer-passes-for-a-lost-list.md) was in it.
- **How it showed.** A hospital answered a restore with the patients of a lost list. After a second restore, its `confirm` reached only some parties, and it refreshed instead. Another machine then reported that the list had ended. The parties that had heard the statement asked for one more refresh.
- **Cause.** One answer had to have both the hospital's later state and the list's patients. The first had only the patients, and the second only the state.
- **Fix.** Two answers may share that.
- **Test.** The model now demands that all parties have the very same open losses after each report.
