# B5201. One broken connection between two sound workers restarted a whole query

- **Found by** a model's run at full size, on separate machines. No fault was injected, but one worker's machine was short of processors.
- **How it showed.** A sort of 31 GB went back from stage 23 to stage 0, after "the outputs of task 811 are lost: the connection was closed". Its answer was right, and took 844 s.
- **Cause.** `Siblings::ask` in `worker/src/fetch.rs` reported any failed fetch as `Fault::InputLost`, and the coordinator then had the holder drop that sound output. Its inputs were long gone, so a query without checkpoints began again.
  A fetch's connection was closed after the 4 s of silence that suit control messages, and `find` answered "gone" if its coordinator's order was 5 s late.
- **Fix.** Only the holder's word about an attempt that it has, and that has failed or was dropped, makes an output lost. A fetch of outputs or lineages is tried again for 5 s, or three times if each try takes long. A try ends after 8 s without a sign of life, and an order may be 15 s late.
  Every other end is `Fault::HolderSilent`, which fails only the reader. An output that the store has too is asked for once, with no wait.
- **Cost.** The reader of a killed worker fails when the coordinator gives that worker up, or after 5 s, and no longer at once.
- **Tests.** `broken_connections_lose_no_outputs`, `an_order_that_is_late_loses_no_outputs` and `only_its_holder_can_call_an_output_lost`, in that file.
