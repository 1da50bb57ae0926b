# B2124. `batches` reported a loss for ever after a change of schema

**Found by** a model's review of operations and of a record of requests.

**How it showed.** The batch was in again, and `batches` exited 4.

**Cause.** It compared MACs, which cover the schema.

**Fix.** The upload compares the rows under the old schema, and its receipt then stands for the old one.

**Test.** `a_repeat_under_another_schema_ends_the_loss_and_stays_before_later_changes` in `client/src/upload/receipts.rs`.
