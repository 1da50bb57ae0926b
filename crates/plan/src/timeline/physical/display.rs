//! A plan as text: a line for each node that the result needs, and then its tables.

use std::collections::BTreeMap;

use trefoil_operators::dated::Interval;
use trefoil_schema::Schema;

use super::{
    Cut, Expression, Matching, NodeId, Operator, Periods, Plan, RangeScan, Relation, Runs, Scan, SortedRows,
    WindowScan,
};
use crate::timeline::logical::display::with_names;
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::layers::AccessPath;

impl Plan {
    /// The plan, in the names of the schema.
    pub fn display(&self, schema: &Schema) -> String {
        let mut printer = Printer { plan: self, schema, names: BTreeMap::new(), lines: Vec::new() };
        let root = printer.relation(&self.root);
        printer.lines.push(root);
        printer.lines.join("\n")
    }
}

struct Printer<'p> {
    plan: &'p Plan,
    schema: &'p Schema,
    names: BTreeMap<NodeId, String>,
    lines: Vec<String>,
}

impl Printer<'_> {
    /// What stands for a node. A stored column has its own name, and any other node gets a line.
    fn name(&mut self, id: NodeId) -> String {
        if let Some(name) = self.names.get(&id) {
            return name.clone();
        }
        let node = &self.plan.nodes[id];
        let name = match node.operator {
            Operator::Key(_) | Operator::KeyNumber => {
                self.schema.table_groups[self.plan.table_group].name.clone()
            }
            Operator::Date { .. } => "date".to_owned(),
            Operator::Column { table, column, .. } => self.schema.tables[table].columns[column].name.clone(),
            Operator::Flag(plane) => self.plane(plane),
            Operator::Parameter(number) => format!("${number}"),
            Operator::Step { input, .. } | Operator::NotNegative(input) => self.name(input),
            ref operator => {
                let text = self.operator(operator);
                let path = match node.path {
                    AccessPath::Timeline => String::new(),
                    AccessPath::Set(set) => format!(" [in set {set}]"),
                    AccessPath::Projection(table) => format!(" [in {}]", self.schema.tables[table].name),
                };
                let name = format!("%{}", self.lines.len());
                self.lines.push(format!("{name} = {text}{path}"));
                name
            }
        };
        self.names.insert(id, name.clone());
        name
    }

    fn plane(&self, plane: usize) -> String {
        let layout = &self.schema.table_groups[self.plan.table_group].layout;
        match layout.tables.iter().find(|member| member.tag == plane) {
            Some(member) => self.schema.tables[member.table].name.clone(),
            None if layout.first_of_key == Some(plane) => "first_of_key".to_owned(),
            None => format!("plane_{plane}"),
        }
    }

    fn operator(&mut self, operator: &Operator) -> String {
        match *operator {
            Operator::Compute(ref expression) => self.expression(expression),
            Operator::Filter(ref expression) => format!("filter {}", self.expression(expression)),
            Operator::NullUnless { value, present } => {
                format!("{} if {}", self.name(value), self.name(present))
            }
            Operator::Scan(ref scan) => self.scan(scan),
            Operator::Window(ref window) => self.window(window),
            Operator::SortedWindow(ref window) => format!("sorted {}", self.window(window)),
            Operator::AcrossKeys(ref window) => {
                let keys = window.partition.iter().copied().chain(window.order.iter().map(|key| key.value));
                let keys: Vec<String> = keys.map(|node| self.name(node)).collect();
                format!("window across keys of {} by {}", self.name(window.rows), keys.join(", "))
            }
            Operator::SortedScan(ref sorted) => {
                format!("sorted {}{}", self.scan(&sorted.scan), self.matching(&sorted.matching))
            }
            Operator::AnyDifferent { ref scan, own } => {
                format!("{} where {} <> {}", self.scan(scan), self.name(scan.argument), self.name(own))
            }
            Operator::ScanByKind(ref by_kind) => {
                format!("{}{}", self.scan(&by_kind.scan), self.matching(&by_kind.matching))
            }
            Operator::Gap { rows, direction, bits, .. } => {
                format!("gap to {} {direction:?} in {bits} bits", self.name(rows))
            }
            Operator::ScanInRange(ref range) => {
                let (scan, value) = (self.scan(&range.matches.scan), self.name(range.value));
                let [low, high] =
                    [range.low, range.high].map(|it| it.map(|it| self.name(it)).unwrap_or_default());
                format!("{scan} whose {low}..{high} has {value}{}", self.matching(&range.matches.matching))
            }
            Operator::RangeScan(ref scan) => self.range(scan),
            Operator::FirstFrom { sources, days, .. } => {
                format!("first date of {} from day {}", self.name(sources), self.name(days))
            }
            Operator::Band(ref band) => {
                let [sources, value, low] = [band.sources, band.value, band.low].map(|node| self.name(node));
                let differs = band.differs.map(|[a, b]| format!(" and {} <> {}", self.name(a), self.name(b)));
                let differs = differs.unwrap_or_default();
                let matching =
                    band.matching.as_ref().map(|matching| self.matching(matching)).unwrap_or_default();
                format!(
                    "band {:?} {sources} with {value} in {} from {low}{differs}{matching}",
                    band.directions, band.width
                )
            }
            Operator::ToProjection(input) => format!("move {}", self.name(input)),
            Operator::FromProjection { flag: value, .. } | Operator::ValueFromProjection(value) => {
                format!("move back {}", self.name(value))
            }
            _ => unreachable!("{operator:?} has no line of its own"),
        }
    }

    fn matching(&mut self, matching: &Matching) -> String {
        let equal = matching.equal.iter().map(|&[a, b]| format!("{} = {}", self.name(a), self.name(b)));
        let equal = equal.collect::<Vec<_>>().join(", ");
        let keys = if matching.is_across_keys { " across keys" } else { "" };
        if equal.is_empty() { equal } else { format!("{keys} where {equal}") }
    }

    fn range(&mut self, scan: &RangeScan) -> String {
        let [argument, sources, value, bound] =
            [scan.argument, scan.sources, scan.value, scan.bound].map(|node| self.name(node));
        let end = scan.width.map(|width| format!("{bound} + {}", width - 1));
        let limit = scan.limit.map(|limit| self.name(limit)).or(end).unwrap_or_default();
        let (low, high) = scan.direction.ordered(limit, bound);
        let (sorted, matching) = match &scan.sorted {
            SortedRows::All(matching) => ("sort", self.matching(matching)),
            SortedRows::Sources(side) | SortedRows::Targets(side) => {
                ("sort the projection", self.matching(&side.matching))
            }
        };
        format!(
            "{sorted} and scan {:?} {argument} of {sources} with {value} in {low}..{high}{matching}",
            scan.kind
        )
    }

    fn expression(&mut self, expression: &Expression) -> String {
        let rows = expression.rows.map(|rows| format!(" among {}", self.name(rows))).unwrap_or_default();
        let names: BTreeMap<_, _> =
            expression.inputs.iter().map(|(&id, &node)| (id, self.name(node))).collect();
        with_names(&expression.scalar, |id| names[&id].clone()) + &rows
    }

    fn scan(&mut self, scan: &Scan) -> String {
        let sources = self.name(scan.sources);
        let argument =
            if scan.kind == Kind::Exists { String::new() } else { self.name(scan.argument) + " of " };
        let bound = |days: Option<i128>| days.map(|days| days.to_string()).unwrap_or_default();
        let window = match (&scan.periods, scan.window.days) {
            (Some(Periods { runs, other: None }), _) => format!(" by {}", self.runs(runs)),
            (Some(Periods { runs, other: Some(other) }), _) => {
                format!(" by {} in {}", self.runs(runs), self.name(other.wanted))
            }
            (None, Interval::ALL) => String::new(),
            (None, days) => format!(" in days {}..{}", bound(days.low), bound(days.high)),
        };
        format!("scan {:?} {argument}{sources}{window}", scan.kind)
    }

    fn window(&mut self, window: &WindowScan) -> String {
        let runs = Runs([&window.partitions.0[..], &window.class_cuts].concat());
        let (rows, partitions) = (self.name(window.rows), self.runs(&runs));
        let function = window.function.to_string();
        let function = function.split('(').next().unwrap_or_default();
        let mut list = |label: &str, nodes: Vec<NodeId>| match nodes.is_empty() {
            true => String::new(),
            false => format!(
                "{label}{}",
                nodes.into_iter().map(|node| self.name(node)).collect::<Vec<_>>().join(", ")
            ),
        };
        let (arguments, classes) = (list(" ", window.arguments.clone()), list(", ", window.classes.clone()));
        let order = list(" then ", window.tie_breakers.iter().map(|key| key.value).collect());
        let cap = window.cap.map(|cap| format!(" up to {cap}")).unwrap_or_default();
        format!(
            "window {function}{arguments}{cap} of {rows} by {partitions}{classes} {:?}{order}",
            window.direction
        )
    }

    fn runs(&mut self, runs: &Runs) -> String {
        let cut = |cut: &Cut| match *cut {
            Cut::Day => "day".to_owned(),
            Cut::Stored(plane) => self.plane(plane),
            Cut::DayWith(node) => format!("days with {}", self.name(node)),
            Cut::Change(node) | Cut::Flag(node) => self.name(node),
        };
        ["key".to_owned()].into_iter().chain(runs.0.iter().map(cut)).collect::<Vec<_>>().join(", ")
    }

    fn relation(&mut self, relation: &Relation) -> String {
        match relation {
            Relation::Rows { valid, columns, marks, .. } => {
                let valid = self.name(*valid);
                let columns: Vec<String> = columns.iter().map(|&(_, node)| self.name(node)).collect();
                format!("rows {valid} ({}){}", columns.join(", "), marks.map_or("", |_| " by pairs"))
            }
            Relation::FoldPairs { input, .. } => format!("folded pairs of {}", self.relation(input)),
            Relation::Empty(_) => "no rows".to_owned(),
            Relation::Append(inputs) => {
                let inputs: Vec<String> = inputs.iter().map(|input| self.relation(input)).collect();
                format!("append [{}]", inputs.join("; "))
            }
            Relation::Aggregate { input, totals, .. } => {
                let calls: Vec<String> =
                    totals.calls.iter().map(|(_, call)| format!("{:?}", call.function)).collect();
                format!("{} by {} keys of {}", calls.join(", "), totals.keys.len(), self.relation(input))
            }
            Relation::AggregateEach { cases, totals } => {
                let alone = |(rows, max_rows): &(Relation, usize)| Relation::Aggregate {
                    input: Box::new(rows.clone()),
                    max_rows: *max_rows,
                    totals: totals.clone(),
                };
                self.relation(&Relation::Append(cases.iter().map(alone).collect()))
            }
            Relation::PairTotals(plan) => {
                let [first, second] = plan.sides.each_ref().map(|side| {
                    let keys = Vec::from_iter(side.keys.iter().map(|&(_, node)| self.name(node)));
                    format!("{} ({})", self.name(side.valid), keys.join(", "))
                });
                let products = plan.totals.iter().flat_map(|(_, products)| products);
                let products =
                    Vec::from_iter(products.map(|pair| pair.map(|node| self.name(node)).join(" * ")));
                format!(
                    "{} of pairs of {first} and {second}{}",
                    products.join(", "),
                    self.matching(&plan.matching)
                )
            }
            Relation::Percentiles { input, keys, .. } => {
                format!("weighted percentiles by {} keys of {}", keys.len(), self.relation(input))
            }
            Relation::Finish { input, .. } | Relation::WithNulls { input, .. } => self.relation(input),
        }
    }
}
