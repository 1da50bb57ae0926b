# B3001. A hospital's uploads side by side exited 3 with "the connection was closed"

- **Found by** a model's test of the core.
- **How it showed.** With no fault, 33 of 70 small uploads failed.
- **Cause.** A hospital's memory at a coordinator was bounded by way of its connections, 64. Beyond those the node hung up with no reason.
- **Fix.** Its requests in progress are bounded by their bytes, 3 GiB where the old bound came to 4. It may have 1,024 connections, and a client beyond its limit is told so.
  To wait for a connection would not do: uploads could each hold one at a party while they wait at another.
- **Test.** `a_hospital_uploads_while_it_has_hundreds_of_other_calls_open`.
- **Cost.** A hospital can hold more of a coordinator's file descriptors.
