# U2. A loss that was reported after `reopen` stopped no query

- **Found by** a model.
- **How it showed.** A person stated the wrong last change. When another machine later reported the lost list, that hospital's uploads stopped, and queries went on with its withdrawn patients.
- **Cause.** Only an open gap, or a hospital that was left out, stopped queries.
- **Fixed.** No query reads a snapshot with rows of a hospital that is awaited. It exits 3, and `status` says how to go on without that hospital. A wrong statement that no receipt contradicts stays a limit: the parties then know nothing that a true one would not show.
- **Tests.** `a_loss_that_is_reported_after_reopen_stops_queries_until_the_hospital_answers_or_is_left_out`, and `finds_u2` in the model.
