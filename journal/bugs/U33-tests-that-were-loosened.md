# U33 (open in part). Tests of faults were loosened

- **Found by** a model's review of 0.4.0.
- **What was loose.** Thirteen tests that kill nodes ran with deadlines four times as long, and so did the upgrade under load. The densest test of faults had left CI. CI's outside check had no fault and no limit of time.
- **Fix.** All of those have the real deadlines again, and a test that kills or pauses a node fails if its deadlines are stretched. The densest test, the upgrade under load and an outside check with faults and all its limits run last in `.ci/run`, beside only each other.
- **What that showed.** At a load of 150 to 230 on 32 cores, the thirteen ran 20 times, the other two tests 10 times, and the outside check twice. That found [B6400](B6400-two-starts-at-once-passed-for-a-move.md) and [B6401](B6401-a-ctrl-c-at-a-statement-s-start-was-missed.md). It costs CI about four minutes.
- **Left.** Most tests of the program set `TREFOIL_PATIENCE_S=0`, and no load has waited the whole 15 minutes. The random disasters allow more backups (B4663), the fork's test meets no pending batch (T4761), and the floor on shown cells is a sixth.
  The outside check refuses `--upgrade-from` with `--corrections`, and no load goes through `restore --up-to`. These are gaps of tests, so they have no test that is expected to fail.
