# X3601. On busy cores a long result was encoded again and again

- **Found by** the model that fixed X2601, when that bug's case still hung.
- **How it showed.** The job of a query with a result of 50 MiB had ended, and its client waited for minutes while a coordinator took more than a core.
- **Cause.** The result was encoded, a byte at a time, in the task that sends the heartbeats. After 0.6 s of silence a client dials again, and each connection begins the encoding anew. The profile showed the encoding, and the dialling is by reading.
- **Fix.** A result of over 1 MiB is encoded on another thread, and all messages are copied in whole slices.
- **Test.** `a_long_message_is_not_encoded_on_the_thread_that_sends_heartbeats`. `queries_whose_results_do_not_fit_together_are_all_answered` hung on it under load.
