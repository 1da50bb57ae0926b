# A job is one circuit, cut into tasks by a compiler

## The problem

Three things have to hold for every operator: independent gates share a message, a query reads only the
planes that it needs, and the work is a graph of pure tasks whose cost is known before it runs. The design
we started from has operators as async functions of a gate interface. There, each operator has to arrange
all three for itself. A scan alone is three kinds of task, and a query with four scans and a group-by would
need a hand-written fusion of the end of one scan with the start of the next, or pay a stage for each.

## Options

1. **Async operators.** Rounds are shared by joining futures. Not built. Unused columns are not dropped unless
   every operator prunes, and the planner has to know the task structure of every operator.
2. **A circuit for each kind of task**, with the graph put together by the planner. Not built. It solves
   the rounds, and leaves the fusion.
3. **One circuit for the whole job**, on vectors that span chunks, with a single operation (`route`) that
   moves bits between chunks. A compiler drops dead nodes, cuts at routes, and orders each stage by round.

## Choice

The third. Operators are ordinary functions that return wires, and contain no task, message or share. The
gate interface is still there, with its three implementations, one level down: `Program::run`.

What came with it:

- Promise 4 holds by construction. A circuit exists before any data is read, so an operator has no way to
  branch on a secret.
- Equal nodes are made once, so two scans over one boundary share the boundary's tree without knowing of
  each other.
- A planner can build two designs, count both, and keep one. The loser is dead code.
- NOT is a bit in the handle, and a public plane is shared as `(p, p, p)`. No free operation depends on which
  party does it, so the same code serves plain bits and shares.

## What it costs

- Compiling is on the path of every query, and grows with the number of vector operations. That is why
  `circuits::reduce` packs the groups into one plane once their planes are short.
- A gate runs in the first round that it can. That is best for rounds and worst for memory.
- A stage is a barrier within a chunk: a shallow branch waits for a deep one at the next route.
- Data-dependent steps, such as opening comparisons after a shuffle, do not fit, and need a step of their own.
  (They did fit in the end: see [shuffle.md](shuffle.md).)

## Gates against rounds

Comparators, adders and scan trees each have a lean, deep form and a wide, shallow one. One constant,
`GATES_PER_ROUND`, chooses among them by the number of rows. A 15-bit comparison takes 15 gates a row in 15
rounds over 75 million rows, and 4 rounds over a hundred (`circuits/tests/arithmetic.rs`).

Counting needs no adder tree. A full adder's sum is a XOR, so the sums of a whole chain of them are a prefix
XOR, which is free, and all the chain's carries take one round. Counting `n` bits so takes `n` gates and
`log2 n` rounds, which is the least that two-input gates allow, since the top bit has degree `n`.
