//! The physical plan of a query: a graph of parts, each of which makes one table.

use std::collections::BTreeSet;
use std::rc::Rc;

use trefoil_gates::Wire;
use trefoil_operators::Table;
use trefoil_sql::SortKey;

use crate::explain::StepId;
use crate::lower::Effects;
use crate::timeline;

/// A plan for one relation, and what it gives.
pub(crate) struct Part {
    /// Tells it from the other parts of the search.
    pub(super) number: usize,
    pub(super) method: Method,
    pub(super) inputs: Vec<Rc<Part>>,
    /// Its rows. Their shape is public, and so is the number of rows that any reader has to go through.
    pub table: Table,
    /// The order that the valid rows are known to have.
    pub(super) order: Vec<SortKey>,
    /// The keys of its stable sorts, which later parts can sort by again for less.
    pub(super) stable_sorts: Vec<Vec<Wire>>,
    /// The wires that its goal wants.
    pub(super) wires: Vec<Wire>,
    /// Its own effects, without those of the inputs.
    pub(super) effects: Effects,
    /// Whether it is the plan of a GROUP BY. The disclosure policy tells the faults of rows from those of their totals.
    pub(super) is_aggregate: bool,
    /// Its steps in `explain`, which have those of its inputs below them.
    pub(super) steps: Vec<StepId>,
    /// For a part by scans: the number of the scratch circuit in which its values were chosen, and their wires there.
    pub(super) in_scratch: Option<(usize, Vec<Wire>)>,
}

/// How a part makes its table.
pub(super) enum Method {
    /// Scans along a timeline. The inputs are small tables that every key sees.
    Scans {
        plan: Box<timeline::Plan>,
        /// Whether it moves the timeline into another order, to join or group the rows of different keys.
        crosses_keys: bool,
    },
    /// One relational operator, so described, which sorts its inputs unless they have the order that it needs.
    Operator(String),
    /// The input has the same joins in the order that suits sorting.
    Reordered,
    /// One use of the input, which is planned once for all its uses.
    Shared,
    /// The input runs on the sets of this basis, which stand for their timelines. It reads these planes of them.
    OnSets { basis: usize, planes: Vec<Wire>, description: String },
    /// An ending has made the table.
    Given,
    /// The outputs of the query, which are made from the inputs.
    Ending,
}

impl Part {
    /// A part that only passes on what its inputs have made.
    pub(super) fn new(method: Method, inputs: Vec<Rc<Part>>, table: Table) -> Part {
        Part {
            number: 0,
            method,
            table,
            order: Vec::new(),
            stable_sorts: Vec::new(),
            wires: Vec::new(),
            effects: Effects::default(),
            is_aggregate: false,
            steps: inputs.iter().flat_map(|input| &input.steps).copied().collect(),
            inputs,
            in_scratch: None,
        }
    }

    /// The part and all below it, each once and after its inputs.
    pub(super) fn with_all_inputs(self: &Rc<Part>) -> Vec<Rc<Part>> {
        fn add(part: &Rc<Part>, seen: &mut BTreeSet<usize>, all: &mut Vec<Rc<Part>>) {
            if seen.insert(part.number) {
                part.inputs.iter().for_each(|input| add(input, seen, all));
                all.push(part.clone());
            }
        }
        let mut all = Vec::new();
        add(self, &mut BTreeSet::new(), &mut all);
        all
    }

    /// Its effects with those of its inputs. A shared part has its effects only once, and is then among those `seen`.
    pub(super) fn all_effects(&self, seen: &mut BTreeSet<usize>) -> Effects {
        let mut all = Effects::default();
        for input in &self.inputs {
            if !matches!(self.method, Method::Shared) || seen.insert(input.number) {
                all.add(input.all_effects(seen));
            }
        }
        all.add(self.effects.clone());
        if self.is_aggregate {
            all.faults.mark_as_of_aggregate();
        }
        all
    }

    /// Whether the joins at its top are done by scans across keys.
    pub(super) fn joins_across_keys(&self) -> bool {
        match self.method {
            Method::Scans { crosses_keys, .. } => crosses_keys,
            _ => matches!(&self.inputs[..], [only] if only.joins_across_keys()),
        }
    }

    /// The plan of each part that scans answer, as text.
    pub fn printed_scans(self: &Rc<Part>, schema: &trefoil_schema::Schema) -> Vec<String> {
        let printed = |part: &Rc<Part>| match &part.method {
            Method::Scans { plan, .. } => Some(plan.display(schema)),
            _ => None,
        };
        self.with_all_inputs().iter().filter_map(printed).collect()
    }

    /// A line for each part: its method, its inputs, and the rows and the order that it gives.
    pub fn printed(self: &Rc<Part>) -> Vec<String> {
        let all = self.with_all_inputs();
        let name =
            |part: &Rc<Part>| format!("#{}", all.iter().take_while(|it| !Rc::ptr_eq(it, part)).count());
        let line = |part: &Rc<Part>| {
            let method = match &part.method {
                Method::Scans { crosses_keys: false, .. } => "scans",
                Method::Scans { crosses_keys: true, .. } => "scans across keys",
                Method::Operator(description) | Method::OnSets { description, .. } => description,
                Method::Reordered => "reordered joins",
                Method::Shared => "shared",
                Method::Given => "the page's keys",
                Method::Ending => "result",
            };
            let inputs = String::from_iter(part.inputs.iter().map(|input| format!(" {}", name(input))));
            let order = match part.order.len() {
                0 => String::new(),
                columns => format!(", in the order of {columns} of their columns"),
            };
            match part.table.columns.is_empty() {
                true => format!("{} = {method}{inputs}", name(part)),
                false => {
                    format!("{} = {method}{inputs} -> {} rows{order}", name(part), part.table.shape.rows())
                }
            }
        };
        all.iter().map(line).collect()
    }
}
