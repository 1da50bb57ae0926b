# B5702. A terminated demo left its nodes running

- **Found by** a model's use of the console.
- **How it showed.** After SIGTERM to `trefoil demo --console`, its network stayed up.
- **Cause.** The demo listened only for Ctrl-C.
- **Fix.** Both signals stop the network.
- **Test.** `a_demo_that_is_terminated_stops_its_network`.
