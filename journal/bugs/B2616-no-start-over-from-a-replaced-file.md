# B2616. A node could not start over once its program was replaced

- **Found by** a model's review of operations.
- **How it showed.** After the file had been installed anew, a coordinator whose catalog went back exited.
- **Cause.** It executed the path that its program once had.
- **Fix.** It executes `/proc/self/exe`, as planners do, and takes its name back, by which a standby knows a paused coordinator.
- **Test.** `a_process_whose_file_is_gone_starts_over_under_its_name`.
