# L5000. A refresh that exited 3 dropped a later night when it was repeated

- **Found by** a model that read the ledger and the client. It is the commonest case of U1.
- **How it showed.** A party was away, and the refresh exited 3. The next night's 50 rows were acknowledged. The repeat of the refresh exited 0, and none of them was left.
- **Cause.** The refresh's start was written into the resume token, which exists only once all three parties have answered and every file is read. The token is also missing on another machine, in another work folder and after two days (U1).
- **Fix.** [A change has its place from its first start](../places-from-the-start.md). The token now keeps only the masks.
- **Tests.** `no_repeat_after_a_party_s_absence_removes_or_doubles_rows_on_any_machine` in `trefoil/tests/refreshes.rs`, and the random test in `coordinator/src/ledger/tests/starts.rs`.
