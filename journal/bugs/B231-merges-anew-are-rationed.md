# B231. The 17th `remerge` in a row exited 3 on a sound network

**How it showed.** "The timelines have been merged anew too often of late", for up to three and a half minutes or until the next upload (P37). The new merge of a lost timeline waited as long.

**Cause.** After 16 entries that change nothing, such merges are rationed, so that one party cannot flood the log. An auditor's request, and a true loss, looked like that party's word.

**Fix.** A party does not ration a merge for which it has a reason of its own (`coordinator/src/ledger/remerge.rs`).
- The auditor tells each party itself, so there is nothing to replay. One request is good for the two numbers after its snapshot, since an empty entry may take the first.
- It has lost part of the timelines, or both others say that they have. A party that is asked for a timeline's object, and has none, now looks for it too.

Such a request is not answered with the failure of one that was rationed.

**Test.** `an_auditor_s_merges_anew_are_not_rationed_and_let_no_party_flood_the_log` and `a_lost_timeline_is_merged_anew_at_once_however_many_such_merges_there_have_been` in `coordinator/src/ledger/tests/leftovers.rs`.

**Cost.** One new message. An auditor can add an entry with each merge, until its key is revoked; a corrupt proposer gets one more for each request of an auditor's.
