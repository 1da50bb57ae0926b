//! The search for the cheapest plan of a query.
//!
//! A *goal* is a subtree of the query, and what is [`Wanted`] of it. A [`Part`] is a physical plan that meets a goal. The
//! search goes from the top down. It lets all the ways to meet a goal enter a [contest](contest), and a memo keeps the winner.
//!
//! | what is chosen | where |
//! | --- | --- |
//! | the rows that a subtree runs on: the whole timeline, a stored set or a working set | [`sets`] |
//! | the method of its top: scans, within keys or across them; an operator that sorts; or joins in another order | [`methods`] |
//! | within a part by scans, the operator and the access path of each value | `timeline::optimizer` |
//!
//! All parts are built in the query's one circuit, which makes equal gates once. So a part costs only what it adds to those
//! that have been chosen, and the winner need not be built again. [`Circuit::finish`](trefoil_gates::Circuit::finish) drops
//! the gates of the losers. All else that a part does to the query is among its [`Effects`], which count only if it is used.

mod contest;
mod methods;
mod part;
mod sets;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use trefoil_gates::{Shape, Wire};
use trefoil_operators::{Faults, Table};
use trefoil_policy::Guarded;
use trefoil_sql::{ColumnSet, Rel};

use crate::explain::StepId;
use crate::general::{LeastCounts, Orders};
use crate::lower::{Effects, Lowering};
use crate::timeline::Planned;
pub(crate) use contest::Loan;
use contest::{Account, Scratch};
use methods::Goal;
pub(crate) use methods::is_summary;
use part::Method;
pub(crate) use part::Part;
pub use sets::Sets;
use sets::Source;

/// What the reader of a relation asks of its plan.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Wanted {
    /// The other columns may hold anything.
    pub columns: ColumnSet,
    /// Groups with less than these counts may be left out.
    pub least_counts: LeastCounts,
    /// These counts may be [left for later](crate::late_counts).
    pub late_counts: ColumnSet,
    /// Whether a row need only be there once, if others have the same values in those columns. It is never there more
    /// often than it should be, so all bounds on the relation's rows still hold.
    pub ignores_duplicates: bool,
}

impl Wanted {
    /// All rows, with these columns.
    pub fn columns(columns: ColumnSet) -> Wanted {
        Wanted { columns, ..Wanted::default() }
    }
}

/// The state of the search for one query's plan.
pub(crate) struct Search<'a> {
    /// The query's circuit, as it reads the present basis.
    pub lowering: Lowering<'a>,
    /// The flags of the stored tables and extracts. They are read before any set stands in for their datasets.
    stored_faults: Faults,
    /// The first is the snapshot's whole timelines.
    bases: Vec<Basis<'a>>,
    /// The place of the basis that goals are now planned on.
    at: usize,
    /// The parts that the query will have if all the contests in progress are won by their present entries.
    paid: Vec<Rc<Part>>,
    account: Account,
    /// The steps that may still be lost to attempts that run out of them.
    spare_steps: u64,
    /// The steps that scans must leave for the operators above them, and for cutting the circuit into tasks.
    reserved_steps: u64,
    /// How many parts have been made.
    parts: usize,
    /// What the nearest goal reads for which rows are being chosen.
    deciding: sets::Needs,
    /// The parts that the present ending has read, and the numbers of the shared ones whose effects it has.
    read: (Vec<Rc<Part>>, BTreeSet<usize>),
}

/// Some rows that stand for the timelines, and the memo of the plans on them.
struct Basis<'a> {
    /// The timelines that have no source here are read whole.
    sources: Vec<Source>,
    sizes: Rc<trefoil_schema::Sizes>,
    /// The lowering has those of the present basis.
    orders: Orders,
    /// It is only looked up in, so its order cannot make parties differ.
    best: HashMap<(Rel, Goal), Planned<Rc<Part>>>,
    /// The part for each shared relation, by its number.
    shared: BTreeMap<usize, Rc<Part>>,
    scratch: Option<Scratch<'a>>,
}

/// The cheapest plan of a whole query.
pub(crate) struct Chosen<'a, T> {
    pub lowering: Lowering<'a>,
    /// What its ending has made, and the wires of that.
    pub ending: T,
    pub wires: Vec<Wire>,
    pub effects: Effects,
    /// The steps that `explain` lists first.
    pub steps: Vec<StepId>,
    pub root: Rc<Part>,
}

impl<'a> Search<'a> {
    /// A search that builds in the empty circuit of `lowering`.
    pub fn new(mut lowering: Lowering<'a>) -> Search<'a> {
        Search {
            stored_faults: lowering.options.tables.faults(&mut lowering.circuit),
            bases: vec![Basis::new(Vec::new(), lowering.sizes.clone())],
            lowering,
            at: 0,
            paid: Vec::new(),
            account: Account::default(),
            spare_steps: trefoil_budget::left(),
            reserved_steps: trefoil_budget::left() / 16,
            parts: 0,
            deciding: sets::Needs::new(),
            read: Default::default(),
        }
    }

    /// Plans a `query`. Its `ending` asks for the [rows](Search::rows) of its trees, and makes the outputs of those.
    pub fn cheapest<T>(
        mut self,
        query: &Guarded,
        ending: impl Fn(&mut Search<'a>) -> (Vec<Wire>, T),
    ) -> Chosen<'a, T> {
        let trees = query.withholding.iter().map(|(count, _)| count).chain([&query.rel]);
        let mut endings = BTreeMap::new();
        let root = self.on_fewest_rows(trees, |search| {
            let (part, made) = search.ending(&ending);
            endings.insert(part.number, made);
            Ok(part)
        });
        let root = root.expect("an ending has a plan");
        let end = if let Method::OnSets { .. } = root.method { &root.inputs[0] } else { &root };
        let (mut wires, mut steps) = (end.wires.clone(), end.steps.clone());
        self.read_sets(&root, &mut wires, &mut steps);
        Chosen {
            lowering: self.lowering,
            ending: endings.remove(&end.number).expect("each ending has been kept"),
            wires,
            effects: end.effects.clone(),
            steps,
            root: root.clone(),
        }
    }

    fn ending<T>(&mut self, ending: impl Fn(&mut Search<'a>) -> (Vec<Wire>, T)) -> (Rc<Part>, T) {
        self.read = Default::default();
        let ((wires, made), effects, steps) = self.apart(|search| {
            search.lowering.faults = search.stored_faults.clone();
            let overflows = search.overflows(search.at);
            search.lowering.faults.add(overflows);
            ending(search)
        });
        let table = Table { shape: Shape::single(1), valid: Wire::ONE, columns: BTreeMap::new() };
        let inputs = std::mem::take(&mut self.read.0);
        (self.add(Part { wires, effects, steps, ..Part::new(Method::Ending, inputs, table) }), made)
    }

    /// For an ending: the rows of `rel`. The lowering takes on their faults.
    pub fn rows(&mut self, rel: &Rel, wanted: Wanted) -> Table {
        let part = self.part(rel, wanted);
        self.lowering.steps.attach(&part.steps);
        self.lowering.add_effects(part.all_effects(&mut self.read.1));
        self.read.0.push(part.clone());
        part.table.clone()
    }

    /// The cheapest plan for `rel`.
    pub fn part(&mut self, rel: &Rel, wanted: Wanted) -> Rc<Part> {
        self.best(rel, Goal::new(wanted)).expect("any relation can be sorted")
    }

    /// Says that the shared relation of this `number` has the rows of a `table` that the present ending has made.
    pub fn give(&mut self, number: usize, table: Table) {
        let part = self.add(Part::new(Method::Given, Vec::new(), table));
        self.bases[self.at].shared.insert(number, part);
    }

    /// The cheapest part that meets a goal, if any does. It counts as paid for.
    fn best(&mut self, rel: &Rel, mut goal: Goal) -> Planned<Rc<Part>> {
        goal.wanted.columns = &goal.wanted.columns & &rel.columns();
        // Another reading of the same rows, which counts them, might break ties otherwise.
        goal.wanted.ignores_duplicates = goal.wanted.ignores_duplicates && !rel.has_open_ties();
        let key = (rel.clone(), goal);
        if let Some(best) = self.bases[self.at].best.get(&key).cloned() {
            return best.inspect(|part| self.pay_for(part));
        }
        let best = match self.may_have_rows_of_its_own(rel) {
            true => self.on_fewest_rows([rel], |search| search.by_any_method(rel, &key.1)),
            false => self.by_any_method(rel, &key.1),
        };
        self.bases[self.at].best.insert(key, best.clone());
        best
    }

    /// Does `work`, and keeps its effects and its steps apart from those of the work that it is within.
    fn apart<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> (T, Effects, Vec<StepId>) {
        let (effects, steps) = (self.lowering.take_effects(), self.lowering.steps.set_aside());
        let done = work(self);
        let own = self.lowering.take_effects();
        self.lowering.add_effects(effects);
        (done, own, self.lowering.steps.go_on_with(steps))
    }

    /// Gives a new part its number, and counts it as paid for.
    fn add(&mut self, part: Part) -> Rc<Part> {
        self.parts += 1;
        let order = self.lowering.orders.of(&part.table);
        self.paid.push_mut(Rc::new(Part { number: self.parts, order, ..part })).clone()
    }
}

impl Basis<'_> {
    fn new(sources: Vec<Source>, sizes: Rc<trefoil_schema::Sizes>) -> Self {
        let (orders, best, shared) = Default::default();
        Basis { sources, sizes, orders, best, shared, scratch: None }
    }
}
