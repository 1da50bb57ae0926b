# T2706. CI runs neither the outside check nor a large timeline

**Found by** a model's review of the design.

So no node in CI reads the structures that only millions of rows bring.

**Open.** No fix was tried, and it has no test.
