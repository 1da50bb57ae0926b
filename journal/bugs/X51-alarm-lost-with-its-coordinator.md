# X51: an alarm was lost with its coordinator

**How it showed.** It was a known weakness: after a restart `status` exited 0, and the job could run again. By reading, one was also lost if the worker's connection
was being replaced just then.

**Cause.** Alarms were only in the coordinator's memory, and a worker told of a dropped attempt's once.

**Fix.** The worker repeats an alarm until a coordinator has stored it in catalog and store. It stands until the operator runs `trefoil acknowledge`.

**Test.** `a_worker_tells_the_next_coordinator_of_an_alarm_that_was_not_stored`, `an_alarm_outlasts_its_coordinator_and_its_catalog_until_it_is_acknowledged`.

**Cost.** Two messages, a new kind of record, and a command. A restart no longer ends an alarm.
