# B6121 (open). After an interrupted statement, the parties can differ on whether a loss is made good

- **Found by** the model of restores, with two of five seeds, once the fix of [S5581](S5581-an-empty-answer-passes-for-a-lost-list.md) was in it.
- **How it shows.** A hospital answers a restore with the patients of a lost list. After a second restore, its `confirm` reaches only some parties, and it refreshes instead. Another machine then reports that the list had ended. The parties that have heard the statement ask for one more refresh, and the others do not. One party's question is enough, so the hospital is asked needlessly, and no patient is back.
- **Cause.** A statement clears `Announced::is_last` of earlier answers, and a later refresh does not.
- **What to try.** Clear it at an announcement for another restore too. The parties would then all ask.
- **Test.** `known_issue_the_parties_differ_on_a_loss_after_an_interrupted_statement`.
