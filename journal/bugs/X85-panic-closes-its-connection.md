# X85. A panic in one call ended the other calls on its connection

- **How it showed.** They failed as on a broken link. No such panic is known.
- **Cause.** A reply had no form for "this call failed", so the node hung up.
- **Fix.** The call's number with its top bit set says so. It is sent for an answer that is too long as well.
- **Test.** `a_panic_in_one_call_ends_no_other_on_its_connection`.
- **Cost.** A new form of reply.
