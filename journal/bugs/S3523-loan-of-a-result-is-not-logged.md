# S3523. The loan of a result's share left no trace

- **Found by.** A model's review of the fixes of saved tables and detached results.
- **How it showed.** A party borrowed a result, and neither lender logged or counted that. Operators look there for what a stolen key has taken.
- **Cause.** L2215's fix lends by a request of its own.
- **Fix.** The lender logs `lent a share` with the asker's key, and counts the loan.
- **Test.** `the_loan_of_a_result_s_share_is_counted`, in the coordinator.
