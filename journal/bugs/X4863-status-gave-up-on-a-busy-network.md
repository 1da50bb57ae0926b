# X4863 (open). `status` exited 3 on a busy network with no fault in force

- **Found by** a model's run of `scripts/promises/run --combined --tables`, with the seed 486101, on cfddd3a2. Its three cores were shared with a whole run of CI.
- **How it shows.** 41 s after the last fault, two parties were not ready, and `status` exited 3 after 8.6 s. That happened twice within 20 s. The calls between exited 0.
- **Cause.** Traced in part. All three self-test jobs were opened at once. One ended in 0.3 s, and two had not ended after 8 s, while later jobs of uploads and of a hospital did. Twelve queries were open, and each party had 1,024 MiB.
  Whether those two waited for memory or for their turn is not known. On 93b05b7f a `status` took up to 7.9 s, so this may not be new.
- **Harm.** A false report that the network cannot take work. Queries were answered meanwhile.
- **Test.** None.
