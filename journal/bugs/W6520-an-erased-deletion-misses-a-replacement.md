# W6520 (a limit). A deletion that was erased with its patient does not apply to a later replacement

- **Found by** a model's test of the promise that corrections after a replaced batch still apply.
- **How it shows.** Visit 7 of patient 100 is deleted, and that patient is erased. The hospital then replaces the first batch by a file that has visit 7, under another patient. The visit counts. In 0.4.0 it stayed deleted.
- **Cause.** The fix of [S5300](S5300-keys-of-an-erased-patient-stayed.md) erases the deletion's key, which is the patient's data and can hold a diagnosis.
- **Why nothing can keep both promises.** Take two histories that differ only in the key of that patient's deleted visit: 7 in one, and 9 in the other. After an erasure the three stores together must be alike in both.
  The same replacement then gives the same rows in both. But the deletion would have to drop visit 7 in the first and keep it in the second. A hash of the key does not help, since whoever can test a key against it can find the key.
  For the same reason nobody can tell whether a replacement is affected. A refusal would so have to meet every replacement of a hospital with an opt-out list and a later correction.
- **What was done.** The erasure wins. `--replaces` warns when a list reaches a later batch with corrections, and names the step. The manual and the changelog state the exception.
- **Test.** `known_issue_an_erased_deletion_does_not_reach_a_replacement`, which also checks the warning.
