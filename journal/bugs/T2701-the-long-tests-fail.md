# T2701. The long tests of cheating and traffic are not kept up

**Found by** a model's review of the protocol.

Two of the four failed on 6f922d06. Nothing noticed, since CI leaves them out.

**Open.** No fix was tried, and it has no test.
