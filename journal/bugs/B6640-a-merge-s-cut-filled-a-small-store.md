# B6640. A merge's cut filled a small store, and the merge never ended

- **Found by** a model, with one party's store on a file system of 24 MiB.
- **How it showed.** With 11 MiB free, an upload whose timeline takes 4 exited 3: "its store refuses writes". So did every later opt-out list, and the disk stayed full.
- **Cause.** A merge's cuts had no bound. One of 11 MiB was written, and stayed for its readers, which could not store their results.
- **Fix.** They have only what the disk has left beside the timelines and spilled outputs that the job has yet to write. On such a disk a fault can cost a merge all its work.
  The same disk now takes three more uploads, and the next is refused with both sizes.
- **Test.** `a_merge_takes_no_cut_in_the_room_that_its_timeline_needs`.
