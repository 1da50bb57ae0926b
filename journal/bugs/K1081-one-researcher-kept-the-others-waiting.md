# K1081. One researcher kept the others waiting

**How it showed.** Beside 200 queries, or a stream of cheap ones, another researcher waited 8 to 24 times as long, and an upload 9 times.

**Cause.** A waiting thread goes on after 3 s whatever its rank, and 128 jobs' threads then fill the links. Behind a stream of cheaper jobs, a job led for one thirteenth of the time.

**Fix.** Few jobs run at once, and each owner is owed an even part of the lead ([overload](../overload.md)).

**Test.** `one_researcher_s_script_leaves_the_others_and_the_uploads_their_share`.
