# B5201 (open). One broken connection between two sound workers restarts a whole query

- **Found by** a model's run at full size, on separate machines. No fault was injected, but one worker's machine was short of processors.
- **How it shows.** A sort of 31 GB went back from stage 23 to stage 0, after "the outputs of task 811 are lost: the connection was closed". Its answer was right, and took 844 s.
- **Cause.** `Siblings::ask` in `worker/src/fetch.rs` reports any failed fetch as `Fault::InputLost`, and the coordinator then has the holder drop that sound output. Its inputs are long gone, so a query without checkpoints begins again.
- **A fix** is to try the fetch again, and to call an output lost only if its holder says so or is gone. `find` in the same file also answers "gone" if its coordinator's order is 5 s late.
- **Test.** `known_issue_one_broken_connection_loses_the_outputs_that_it_asked_for` in that file.
