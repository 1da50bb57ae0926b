# X251. systemd would stop a node whose planner the kernel had ended

- **How it showed.** By reading. A planner asks the kernel to end it first when memory runs out, so that the node lives.
- **Cause.** The unit had systemd's default `OOMPolicy=stop`, which then stops all of the unit's processes.
- **Fix.** `OOMPolicy=continue`.
- **Test.** `deploy/check` looks for the setting, and has systemd read the unit. No test runs a node under systemd.
