# L130. A thief's release held again once the steward had a new key

- **How it showed.** A result that was released with a stolen key could not be fetched once that key was revoked. After the next step of the
  procedure, a network file with the steward's new key, it could.
- **Cause.** A ticket noted only the name of the steward who had released it.
- **Fix.** It notes the key too, and both must be in the network file when the result is fetched. The steward can release it again with the new key.
- **Test.** `a_thief_s_release_does_not_hold_again_once_the_steward_has_a_new_key` in `coordinator/src/tests/confirmations.rs`.
- **Cost.** After any change of a steward's key, results that are still to be fetched must be released again. An earlier release's tickets have only the
  name, and are still judged by that.
