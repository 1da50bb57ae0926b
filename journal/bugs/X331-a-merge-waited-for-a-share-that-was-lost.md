# X331. A merge waited for minutes for a share that it knew to be lost

- **How it showed.** In a test of [K304](K304-later-merges-overtook-waiting-hospitals.md), and then with real nodes. With one bit of a raw share flipped at both its holders, a merge anew took 145 s to fail, and an upload failed behind it (P35).
- **Cause.** Before a merge a party looked only for files that were missing. Damage shows when a worker reads. The job then stood still for 37 s before it failed, and was tried again.
- **Fix.** A merge fails as soon as its party has found a share that it reads to be lost, and has looked again. A holder that is asked for a raw share and finds its own damaged now notes the loss too, as it did for timelines,
  since its worker may no longer get to read it.
- **Test.** `an_upload_does_not_fail_with_a_merge_anew_that_took_it_along`.
- **Cost.** None.
