# B6264 (open). After one list that matched nobody, right lists exit 5

- **Found by** a model that tested the fixes of lists and restores.
- **How it shows.** A hospital sends all its opt-outs each night. After one misspelled list, each night without a new patient exits 5, even once that list is withdrawn, for up to 64 lists. The lists are in force.
  A first load by `--refresh --opt-outs` whose export leaves those patients out has the same effect, which was B6265.
- **Cause.** The fix of [S5741](S5741-a-list-of-a-refresh-vouches-for-its-second-try.md) doubts every list with no new row while any doubted one is in force. The counts cannot tell which earlier list it has matched. That fix stays, since a false exit 0 is worse.
- **Test.** None yet, and no fix has been tried.
