# K1845. After a rollback to `9cad2026`, a lost ticket of the later release does not come back

- **How it shows.** With `scripts/promises/run --upgrades`, seed 184028, changed to switch between the real programs of `9cad2026` and `49d1fa9e`. A query was detached under the later one. After the rollback one party lost its disks, and `fetch` exited 2 (P91).
- **Cause, by reading.** Since [K1682](K1682-no-result-again-after-a-switch.md)'s fix a ticket does not name its job. The earlier program passes on only tickets that do. The researcher must ask again.
- **It concerns only engines from before 6f922d06.** On the real programs, a query was detached under 613f0580, the network rolled back to 6f922d06, and one party lost its disks: `fetch` gave the answer.
  The outside check holds between those two as well (`--upgrade-from`).
