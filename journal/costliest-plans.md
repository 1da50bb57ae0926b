# The costliest plans

The counts of `held-out-10` follow.
