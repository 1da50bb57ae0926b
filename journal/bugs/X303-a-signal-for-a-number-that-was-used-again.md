# X303. A signal could reach a process that had taken a node's number

- **How it showed.** While tests of floods had taken most of the machine's 32,768 numbers, a worker of another test vanished ([T204](T204-two-failures-beside-other-floods.md)), and an unrelated process was killed.
  This cause fits, and was not seen at work.
- **Cause.** The tests' `kill` listed nodes and signalled them again and again until they were gone, so it signalled numbers that had just been set free. The fault suite kept a number through a pause.
  The check of promises locks a dead node's pid file before it writes a new number there, and `dev` believed any number in a locked file. A signal to a thread's number reaches its whole process.
- **Fix.** All four open a handle on the process, check that its standard input is the pid file, and signal through the handle.
  The planner's children and the tests' own are signalled only while they are not reaped. `drain`, and the scripts that measure, signal a process that they have just seen running, once.
- **Test.** `a_process_that_has_taken_a_node_s_number_gets_no_signal` and `a_process_that_has_taken_the_number_gets_no_signal`.
- **Cost.** None. Without Linux 5.3, `dev` signals by number as before.
