# B2618. The Helm chart's limits, and other mismatches with outside services

**Found by** a model's reading of the services' manuals.

The planners together may use all the memory that the chart gives a coordinator, and Kubernetes then ends the whole container. A missing bucket is taken for missing files, and `drain` does not find a node that systemd started from a copy of its settings. None of this was run.

**Open.** No fix was tried, and it has no test.
