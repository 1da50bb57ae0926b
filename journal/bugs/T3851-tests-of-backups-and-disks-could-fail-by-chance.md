# T3851. Tests of backups and disks could fail by chance

**Found by** a model's review of the tests, and its runs of them under load while nodes were paused at random for up to 5 s.

**A query on a revised snapshot.** `two_parties_lose_all_in_etcd_and_s3` and `a_revision_outlasts_the_withdrawal_of_a_later_batch` each failed once.

- **Cause.** `Scene::query` asked until the exit code was not 3, and then asked again for the reply that it returned. The first party to store a revision names its number, while a slower one still exits 3.
  The client reports whichever it hears first. In 1 of 72 runs the second query exited 3.
- **Fix.** It returns the reply that has ended the wait.

**The wait for the hospitals** in `backup/disasters/random.rs`.

- **Cause,** by reading. All the commands that `batches` prints shared one wait of 120 s, although each is a merge or several.
- **Fix.** The wait begins again when a command succeeds for the first time. One that is asked for again and again still fails the test.

**An upload to a full disk** could still end with "that part was not expected", as in B3820.

- **Cause.** A part of an earlier offer may arrive after the next offer. It then takes its object from those that are wanted, or drops the batch. The store's fault, which B3820 reports then, is looked for only once a batch has arrived whole.
- **Fix.** The connection remembers whether the store has refused its last object, and gives that reason for any part that it does not expect. This replaces the fixes of X1052 and B3820.
- **Test.** `each_part_that_follows_one_which_the_store_has_refused_is_told_why` now sends an object twice.

**A shared work folder.** Uploads through `Site`, the judge's `Network` and `long_study.py` took turns in `~/.cache/trefoil`, so one whose parties were down held up the others. Each network now has its own folder.

**Ports.** The mark on a port lasted 5 minutes, and a test may last 20. The port of a node that was down could then go to another network. The mark now lasts 20 minutes. This was found by reading.

**Faults that never let up.** `every_promise_is_kept_when_the_faults_never_let_up` failed once with no pauses, at a load average of about 400 on 32 cores: five uploads took over 120 s.

- **Cause.** It is X1842, which stays open. The faults lasted 100 s, and no merge fitted between two of them, since one took 26 s.
- **Change.** The test runs alone, with the same seed, limits and workload. In two runs on less busy cores, the longest uploads took 20 s and 39 s.
