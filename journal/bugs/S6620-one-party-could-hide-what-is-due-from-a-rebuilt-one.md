# S6620. One corrupt party could hide from a rebuilt party what was due

- **Found by** a model that read the fix of [S6120](S6120-new-disks-ended-a-hospital-s-steps.md), and then by the model of restores with a liar in it.
- **How it showed.** A rebuilt party took a due withdrawal or a last place only from both others. If one left it out while the two honest parties replaced their disks in turn, nobody had it. The liar could also give the name of an open restore first, and so turn a due refresh into a statement.
- **Cause.** One party's word cannot be taken for a withdrawal, and a rebuilt party had no way to tell the honest one.
- **Fix.** It takes back [what it has sealed itself](../after-a-restore.md#a-loss-is-made-good-by-facts-that-outlast-the-disks), from either. Of two words on a restore it takes the stricter.
- **Cost.** Each start asks both other parties once more, and writes what has changed of their deposits. The last places take one record.
- **Limit.** A party that has lost its signing key too needs both others, as before. That is meant: the party may have been the corrupt one.
- **Tests.** The model's `finds_s6620`, `a_rebuilt_party_takes_back_what_it_has_sealed_and_nothing_else`, and `one_party_cannot_turn_a_refresh_that_is_due_into_a_statement`.
