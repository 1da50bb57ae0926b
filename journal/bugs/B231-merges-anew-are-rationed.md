# B231 (open). The 17th `remerge` in a row exits 3 on a sound network

**How it shows.** "The timelines have been merged anew too often of late", for up to three and a half minutes or until the next upload (P37). The new merge of a lost timeline waits as long.

**Cause.** After 16 entries that change nothing, such merges are rationed, so that one party cannot flood the log. An operator's request looks like that party's.

**Not tried.** To wait instead, which could pass the 120 s of P35; or to let a request with an auditor's signature through.

**Test.** `known_issue_many_merges_anew_in_a_row_are_unavailable_on_a_sound_network` in `coordinator/src/ledger/tests/leftovers.rs`.
