//! What the optimizer has chosen so far, and how it costs an alternative.
//!
//! A node's cost is counted, never guessed: each node is emitted into a scratch circuit, which shares equal gates
//! just as the query's own circuit will. So there is no formula to drift from the operators. The same circuit tells
//! the domain of each value, and whether an operator can do what is asked of it.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_gates::{Checkpoint, Circuit, Cost, Shape, Tally, Wire};
use trefoil_operators::{Table, Value};
use trefoil_schema::Layout;
use trefoil_sql::{ColumnId, ColumnIds, DatePart, Function, Rel, Scalar};

use super::sorted::Sorts;
use crate::lower::Lowering;
use crate::search::{Loan, Search};
use crate::timeline::logical::form::{Row, Storage};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::physical::{Emitted, Emitter, Node, NodeId, Nodes, Plan, Relation};
use crate::timeline::{Obstacle, Planned};

/// Scans that take a larger circuit than this are no better than a sort.
const MAX_OPERATIONS: usize = 1 << 21;
/// In the scratch circuit, parameters are planes of this dataset.
const PARAMETERS: usize = usize::MAX;

/// The state of the search for one plan.
pub struct Memo<'a> {
    /// The best node for each column, at each row variable and on each access path, or why there is none.
    pub(super) best: BTreeMap<(ColumnId, Row, AccessPath), Planned<NodeId>>,
    /// The columns that are being planned, each for the one before.
    pub(super) depth: usize,
    /// For some tables, a variable for all their rows.
    pub(super) table_rows: BTreeMap<usize, Row>,
    /// For the sources and the target of a fold, how many cases the one that is being planned stands for.
    pub(super) sampled_cases: BTreeMap<(BTreeSet<Row>, Row), usize>,
    /// For functions of a date, whether equal values lie together.
    pub(super) names_of_periods: BTreeMap<Scalar, bool>,
    pub(super) scratch: Lowering<'a>,
    /// The gates that the choices so far need.
    pub(super) tally: Tally,
    pub(super) emitted: Emitted,
    pub(super) sorts: Sorts,
    /// Whether dates bring their months along. That takes no gate unless they are read, but it takes time to plan.
    pub(super) reads_months: bool,
    /// The stored sets that lack some row that is read. The search runs all of a relation on any other, if that pays.
    pub(super) partial_sets: Vec<usize>,
    pub(super) nodes: Nodes,
    loan: Loan,
    /// The size of the circuit at which the present alternative is given up for another.
    pub(super) stop_at: usize,
    /// Whether it has been given up early, by what a sample of its cases has shown.
    pub(super) has_given_way: bool,
    /// Whether the cost of many cases has been guessed from the new gates of one.
    pub(super) has_sampled: bool,
    /// What was left of the budget when the search began.
    steps: u64,
}

/// What a memo had chosen.
pub struct Choices(BTreeMap<(ColumnId, Row, AccessPath), Planned<NodeId>>, Sorts);

/// One of the plans for a whole relation.
pub struct Candidate {
    pub root: Relation,
    built: Option<Built>,
}

/// A plan in the scratch circuit.
pub(super) struct Built {
    pub wires: Vec<Wire>,
    /// Whether any of its values takes a sort within the keys.
    pub sorts: bool,
}

impl From<Relation> for Candidate {
    fn from(root: Relation) -> Candidate {
        Candidate { root, built: None }
    }
}

impl<'a> Memo<'a> {
    /// An empty memo for `rel`, on the tables of `table_group`, if they have a timeline.
    pub fn new(search: &mut Search<'a>, table_group: usize, rel: &Rel) -> Option<Memo<'a>> {
        let (mut scratch, tally, loan) = search.lend_scratch();
        let mut emitted = Emitted::new(&mut scratch, table_group)?;
        emitted.max_operations = scratch.circuit.size() + MAX_OPERATIONS;
        let read = search.rows_read(table_group);
        let partial_sets =
            (0..emitted.sets.len()).filter(|&set| !emitted.sets[set].rows.set.covers(&read)).collect();
        let (best, table_rows, sampled_cases, nodes) = Default::default();
        Some(Memo {
            best,
            depth: 0,
            table_rows,
            sampled_cases,
            names_of_periods: BTreeMap::new(),
            scratch,
            tally,
            emitted,
            sorts: Sorts::default(),
            reads_months: reads_months(rel),
            partial_sets,
            nodes,
            loan,
            stop_at: usize::MAX,
            has_given_way: false,
            has_sampled: false,
            steps: trefoil_budget::left(),
        })
    }

    /// The plan whose result is `root`, and what [`Search::return_scratch`] says of it.
    pub fn into_plan(
        self,
        root: Planned<Relation>,
        search: &mut Search<'a>,
    ) -> Planned<(Plan, (usize, Vec<Wire>))> {
        // A sample that was too expensive would look free if it were taken again in the same circuit.
        if let (Err(obstacle), true) = (&root, self.has_sampled) {
            return Err(obstacle.clone());
        }
        let in_scratch = search.return_scratch(self.scratch, self.tally, self.loan);
        Ok((Plan { table_group: self.emitted.table_group, nodes: self.nodes, root: root? }, in_scratch))
    }

    /// The present state of what has been paid for.
    pub fn checkpoint(&self) -> Checkpoint {
        self.tally.checkpoint()
    }

    /// Takes back what has been paid since `checkpoint`.
    pub fn roll_back(&mut self, checkpoint: Checkpoint) {
        self.tally.roll_back(checkpoint);
    }

    /// Forgets the best node for each column, so that another plan can choose for itself.
    pub fn forget_choices(&mut self) -> Choices {
        Choices(std::mem::take(&mut self.best), std::mem::take(&mut self.sorts))
    }

    /// Goes back to what has been forgotten.
    pub fn recall_choices(&mut self, Choices(best, sorts): Choices) {
        (self.best, self.sorts) = (best, sorts);
    }

    /// The tables that are planned for.
    pub fn table_group(&self) -> usize {
        self.emitted.table_group
    }

    pub(super) fn layout(&self) -> &'a Layout {
        &self.scratch.schema.table_groups[self.table_group()].layout
    }

    /// What the logical form has to know of the timeline.
    pub fn storage(&self) -> Storage {
        let (layout, timeline) = (self.layout(), self.emitted.whole());
        let [is_key_nullable, is_date_nullable] = [&layout.key, &layout.order]
            .map(|field| field.as_ref().is_some_and(|field| field.null.is_some()));
        let place = |table: usize| (table, (timeline.tags_of(table), self.scratch.sizes.table_rows[table]));
        let mut ordered = BTreeMap::new();
        for (order, member) in self
            .scratch
            .sizes
            .orders_of(self.table_group())
            .flat_map(|it| layout.tables.iter().map(move |member| (it, member)))
        {
            let column = member.columns.iter().position(|field| order == [field.value.clone()]);
            ordered.extend(column.map(|column| ((member.table, column), order[0].len())));
        }
        Storage {
            ordered,
            is_key_nullable,
            is_date_nullable,
            first_of_key: layout.first_of_key.expect("a timeline has a key"),
            rows: timeline.keys.shape.rows(),
            tables: layout.tables.iter().map(|member| place(member.table)).collect(),
        }
    }

    /// Adds a parameter with the domain of `value`, whose wires are of another circuit.
    pub fn add_parameter(&mut self, value: &Value) {
        let c = &mut self.scratch.circuit;
        let stand_in = |wire: Wire| match wire.as_constant() {
            Some(_) => wire,
            None => c.stored(PARAMETERS, c.size(), Shape::single(1)),
        };
        self.emitted.parameters.push(value.map_wires(stand_in));
    }

    /// Keeps the columns that the scratch circuit's operators make apart from those that `ids` has given out.
    pub fn reserve(&mut self, ids: &ColumnIds) {
        self.scratch.ids = ids.clone();
    }

    /// Adds a node, unless its operator cannot do what it asks.
    pub(super) fn add(&mut self, node: Node) -> Planned<NodeId> {
        let (size, sorts) = (self.scratch.circuit.size(), node.operator.sorts());
        let id = self.nodes.add(node);
        self.value(id)?;
        // The limit is for scans that are no better than a sort. The query's budget of steps bounds the sorts.
        if sorts {
            self.emitted.max_operations += self.scratch.circuit.size() - size;
        }
        Ok(id)
    }

    /// Whether the search has taken its share of the steps. The plan has yet to be emitted, and cut into tasks.
    pub fn is_short_of_steps(&self) -> bool {
        self.steps - trefoil_budget::left() > self.steps / 3
    }

    /// The operations that scans may still add.
    pub(super) fn room(&self) -> usize {
        self.emitted.max_operations.saturating_sub(self.scratch.circuit.size())
    }

    /// Counts work that makes no operations, as over an empty timeline, and fails once there is too much of either.
    pub(super) fn spend(&mut self, operations: usize) -> Planned<()> {
        self.emitted.max_operations = self.emitted.max_operations.saturating_sub(operations);
        if self.scratch.circuit.size() > self.emitted.max_operations.min(self.stop_at) {
            Err(Obstacle::TooExpensive)
        } else {
            Ok(())
        }
    }

    /// A node's value in the scratch circuit.
    pub(super) fn value(&mut self, id: NodeId) -> Planned<Value> {
        self.emitter().value(id)
    }

    /// A relation's rows in the scratch circuit.
    pub(super) fn table(&mut self, relation: &Relation) -> Planned<Table> {
        self.emitter().relation(relation)
    }

    /// Counts a node among those that are needed.
    pub(super) fn include(&mut self, id: NodeId) -> Planned<()> {
        self.wires(id).map(|wires| self.tally.include(wires))
    }

    /// The gates of a whole plan, which are built only once.
    pub(super) fn built<'c>(&mut self, plan: &'c mut Candidate) -> Planned<&'c Built> {
        if let Some(built) = plan.built.take() {
            return Ok(plan.built.insert(built));
        }
        // The formulas of the groups are the same in all plans, and take long to build.
        let totals = if let Relation::Finish { input, .. } = &plan.root { input } else { &plan.root };
        let reads = self.emitted.reads_of_sorts;
        let wires = self.table(totals)?.wires();
        Ok(plan.built.insert(Built { wires, sorts: self.emitted.reads_of_sorts > reads }))
    }

    /// Counts all of a plan among what is needed, so that the query's later plans can count on its gates.
    pub fn pay_for(&mut self, plan: &mut Candidate) -> Planned<()> {
        self.built(plan).map(|built| self.tally.include(built.wires.clone()))
    }

    /// As [`Memo::include`], and returns what it adds to them.
    pub(super) fn charge(&mut self, id: NodeId) -> Planned<Cost> {
        let wires = self.wires(id)?;
        Ok(self.tally.charge(&self.scratch.circuit, &wires))
    }

    fn wires(&mut self, id: NodeId) -> Planned<Vec<Wire>> {
        Ok(self.value(id)?.without_derived_columns().wires())
    }

    pub(super) fn circuit(&mut self) -> &mut Circuit {
        &mut self.scratch.circuit
    }

    pub(super) fn emitter(&mut self) -> Emitter<'_, 'a> {
        Emitter { lowering: &mut self.scratch, nodes: &self.nodes, emitted: &mut self.emitted }
    }
}

fn reads_months(rel: &Rel) -> bool {
    let is_of_months = |scalar: &Scalar| match *scalar {
        Scalar::Call(Function::Extract(part) | Function::DateTrunc(part), _) => {
            matches!(part, DatePart::Quarter | DatePart::Month | DatePart::Day)
        }
        _ => matches!(scalar, Scalar::Call(Function::AddMonths(_), _)),
    };
    rel.fold(&|node, inputs| {
        let mut found = inputs.contains(&true);
        node.scalars().into_iter().for_each(|scalar| scalar.walk(&mut |part| found |= is_of_months(part)));
        found
    })
}
