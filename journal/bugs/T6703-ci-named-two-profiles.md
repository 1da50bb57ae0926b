# T6703. CI's last step named two profiles on a machine without a packet filter

- **Found by** a model's reading of `.ci/run`, which also found the changelog's stale word on the stored format (B6702).
- **Fix.** `scripts/test` chooses its profile by the environment, which an argument overrides. No test has such a machine.
