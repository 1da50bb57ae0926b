//! A plan to gates. Every choice has been taken, so this only calls operators.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Image, Shape, Waist, Wire};
use trefoil_operators::dated::{self, Interval, TagRange, Timeline};
use trefoil_operators::segments::{Op, Segments};
use trefoil_operators::{Faults, Table, Value};
use trefoil_schema::{Column, Domain, Encoding, Structure};
use trefoil_sql::{Scalar, Type};
use trefoil_structures::{Stored, Way};

use super::pairs::Choice;
use super::sets::StoredSet;
use super::{Cut, Expression, Node, NodeId, Nodes, Operator, Plan, Runs, SMALL_KEY_ROWS, Width};
use crate::explain::Purpose;
use crate::lower::Lowering;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

impl Plan {
    /// Adds the plan's gates to a circuit, given the values of its parameters.
    pub fn emit(&self, lowering: &mut Lowering<'_>, parameters: Vec<Value>) -> Planned<Table> {
        let mut emitted = Emitted::new(lowering, self.table_group).ok_or(Obstacle::NoIndex(None))?;
        emitted.parameters = parameters;
        Emitter { lowering, nodes: &self.nodes, emitted: &mut emitted }.relation(&self.root)
    }
}

/// A structure on which scans can run, and which has a way to the timeline.
pub struct Projection {
    pub structure: Structure,
    stored: Arc<dyn Stored>,
}

/// What one circuit has of a plan so far.
pub struct Emitted {
    pub table_group: usize,
    /// By the number of the table whose rows they have.
    pub projections: BTreeMap<usize, Projection>,
    pub sets: Vec<StoredSet>,
    pub parameters: Vec<Value>,
    /// The size of the circuit beyond which an operator gives up.
    pub max_operations: usize,
    timelines: BTreeMap<AccessPath, Rc<Timeline>>,
    /// If set, values are made for these rows alone.
    pub(super) choice: Option<Choice>,
    values: BTreeMap<(NodeId, Option<Choice>), Value>,
    /// The nodes that sort or read one that does.
    sorting: BTreeSet<NodeId>,
    /// The wires that have come from a projection, none of them inverted, each with what it was there.
    returned: BTreeMap<(AccessPath, Wire), Wire>,
    /// The wires of wide values that have come from a sort and gone on to a projection, each with what it is there.
    arrived: BTreeMap<(AccessPath, Wire), Wire>,
    /// How often a node that sorts has been read.
    pub reads_of_sorts: usize,
    /// For a wire that is set in the first row of each key with a flagged row: those keys, and the flag.
    pub(super) flagged_keys: BTreeMap<Wire, (Segments, Wire)>,
}

impl Emitted {
    /// Nothing but the stored planes of a timeline, if the tables have one.
    pub fn new(lowering: &mut Lowering<'_>, table_group: usize) -> Option<Emitted> {
        let sets = StoredSet::all(lowering, table_group);
        let Lowering { circuit, schema, sizes, .. } = lowering;
        let layout = &schema.table_groups[table_group].layout;
        let projection = |structure: &Structure| {
            let table = structure.projected_table()?;
            let stored = trefoil_structures::open(circuit, schema, sizes, structure);
            Some((table, Projection { structure: structure.clone(), stored }))
        };
        let projections = sizes.structures_of(table_group).filter_map(projection).collect();
        let whole = Timeline::stored(circuit, table_group, layout, sizes.table_groups[table_group])?;
        let timelines = BTreeMap::from([(AccessPath::Timeline, Rc::new(whole))]);
        let (parameters, values, flagged_keys) = Default::default();
        Some(Emitted {
            table_group,
            projections,
            sets,
            parameters,
            max_operations: usize::MAX,
            timelines,
            choice: None,
            values,
            sorting: BTreeSet::new(),
            returned: BTreeMap::new(),
            arrived: BTreeMap::new(),
            reads_of_sorts: 0,
            flagged_keys,
        })
    }

    /// Whether a node that has been emitted sorts, or reads one that does.
    pub fn reads_a_sort(&self, id: NodeId) -> bool {
        self.sorting.contains(&id)
    }

    /// The rows of all the tables.
    pub fn whole(&self) -> &Timeline {
        &self.timelines[&AccessPath::Timeline]
    }

    /// The structure that is an access path other than the timeline.
    fn stored_at(&self, path: AccessPath) -> &dyn Stored {
        match path {
            AccessPath::Timeline => unreachable!("the timeline is no structure"),
            AccessPath::Set(set) => &*self.sets[set].stored,
            AccessPath::Projection(table) => &*self.projections[&table].stored,
        }
    }

    /// The way from the timeline to another access path.
    fn way_to(&self, c: &mut Circuit, path: AccessPath) -> Way {
        self.stored_at(path).way(c).expect("an access path has a way to the timeline")
    }
}

/// Makes the gates of nodes, each once.
pub struct Emitter<'e, 'a> {
    pub lowering: &'e mut Lowering<'a>,
    pub nodes: &'e Nodes,
    pub emitted: &'e mut Emitted,
}

impl Emitter<'_, '_> {
    /// A node's value.
    pub fn value(&mut self, id: NodeId) -> Planned<Value> {
        let choice = self.emitted.choice;
        if !self.emitted.values.contains_key(&(id, choice)) {
            let reads = self.emitted.reads_of_sorts;
            let value = match choice {
                Some(choice) if !self.follows_choice(id) => self.chosen(choice, id)?,
                _ => self.compute(&self.nodes[id])?,
            };
            self.emitted.values.insert((id, choice), value);
            if self.nodes[id].operator.sorts() || self.emitted.reads_of_sorts > reads {
                self.emitted.sorting.insert(id);
            }
        }
        self.emitted.reads_of_sorts += usize::from(self.emitted.reads_a_sort(id));
        Ok(self.emitted.values[&(id, choice)].clone())
    }

    /// The values of several nodes.
    pub(super) fn values(&mut self, ids: &[NodeId]) -> Planned<Vec<Value>> {
        ids.iter().map(|&id| self.value(id)).collect()
    }

    /// Where a node's value is true.
    pub(super) fn flag(&mut self, id: NodeId) -> Planned<Wire> {
        Ok(self.value(id)?.is_true(&mut self.lowering.circuit))
    }

    fn compute(&mut self, &Node { path, ref operator }: &Node) -> Planned<Value> {
        Ok(match *operator {
            Operator::Key(ty) => self.shared_column(path, |table| table.key_column, ty),
            Operator::KeyNumber => {
                let key = self.shared_column(path, |table| table.key_column, Type::Integer);
                self.lowering.general().key_number(self.emitted.table_group, key)
            }
            Operator::Date { ty, has_months } => {
                let date = self.shared_column(path, |table| table.order_column, ty);
                if has_months { date.with_month_and_day(self.timeline(path).month_and_day()) } else { date }
            }
            Operator::Column { table, column, ty } => {
                self.stored(path, &self.lowering.schema.tables[table].columns[column], (table, column), ty)
            }
            Operator::Flag(plane) => Value::boolean(self.plane(path, plane)),
            Operator::Parameter(number) => {
                let shape = self.timeline(path).keys.shape;
                self.emitted.parameters[number].in_every_row(&mut self.lowering.circuit, shape)
            }
            Operator::Compute(ref expression) => self.work_out(path, expression, Table::evaluate)?,
            Operator::Filter(ref expression) => {
                let holds = self.work_out(path, expression, |rows, c, faults, condition| {
                    Value::boolean(rows.predicate(c, faults, condition))
                })?;
                let valid = expression.rows.map_or(Ok(Wire::ONE), |rows| self.flag(rows))?;
                let holds = holds.is_true(&mut self.lowering.circuit);
                Value::boolean(self.lowering.circuit.and(valid, holds))
            }
            Operator::NotNegative(input) => self.value(input)?.not_negative(&mut self.lowering.circuit),
            Operator::NullUnless { value, present } => self.value(value)?.with_null(!self.flag(present)?),
            Operator::Scan(ref scan) => super::scan::scan(self, path, scan)?,
            Operator::AnyDifferent { ref scan, own } => super::scan::any_different(self, path, scan, own)?,
            Operator::Window(ref window) => super::window::window(self, path, window)?,
            Operator::SortedScan(ref scan) => super::sorted::scan(self, path, scan)?,
            Operator::ScanByKind(ref scan) => super::scan::by_kind(self, path, scan)?,
            Operator::ScanInRange(ref scan) => super::in_range::scan(self, path, scan)?,
            Operator::SortedWindow(ref window) => super::sorted::window(self, path, window)?,
            Operator::AcrossKeys(ref window) => super::across_keys::window(self, path, window)?,
            Operator::Gap { rows, direction, bits, is_nullable } => {
                let gap = super::scan::gap(self, path, rows, direction, bits)?;
                if is_nullable { gap } else { gap.with_null(Wire::ZERO) }
            }
            Operator::RangeScan(ref scan) => super::sorted::range(self, path, scan)?,
            Operator::FirstFrom { sources, date, days } => {
                super::scan::first_from(self, path, [sources, date, days])?
            }
            Operator::Band(ref band) => super::scan::band(self, path, band)?,
            Operator::ToProjection(input) if let AccessPath::Set(set) = path => {
                self.move_along(set, input, Way::forward)?
            }
            Operator::ValueFromProjection(input) if let AccessPath::Set(set) = self.nodes[input].path => {
                self.move_along(set, input, Way::back)?
            }
            Operator::ValueFromProjection(input) => {
                let value = self.value(input)?;
                self.widened(self.nodes[input].path, &value)
            }
            Operator::ToProjection(input) => self.move_to_projection(path, input)?,
            Operator::FromProjection { flag, targets } => self.move_from_projection(flag, targets)?,
            Operator::Step { ref description, input } => {
                let step = self.lowering.begin(description.clone(), Purpose::DateWindow);
                let value = self.value(input);
                self.lowering.end(step, value.iter().flat_map(Value::wires));
                value?
            }
        })
    }

    /// What `evaluate` makes of an expression. Where small keys allow narrower numbers, the full width is used only for
    /// the last key that begins in each block of rows.
    fn work_out(
        &mut self,
        path: AccessPath,
        expression: &Expression,
        evaluate: fn(&Table, &mut Circuit, &mut Faults, &Scalar) -> Value,
    ) -> Planned<Value> {
        let (rows, heads) = (self.inputs(path, expression)?, self.timeline(path).keys.first);
        let Lowering { circuit: c, faults, .. } = self.lowering;
        if expression.in_small_keys.is_empty() {
            return Ok(evaluate(&rows, c, faults, &expression.scalar));
        }
        if expression.width == Width::Narrow {
            return Ok(evaluate(
                &rows.narrowed_to(c, &expression.in_small_keys),
                c,
                faults,
                &expression.scalar,
            ));
        }
        let (heads, rows_in_one) = match self.emitted.choice {
            Some(choice) => (choice.of(c, heads), 2),
            None => (heads, 1),
        };
        let (is_last, block) = last_in_blocks(c, rows.shape, heads, SMALL_KEY_ROWS / rows_in_one);
        let [small, last] = [c.xor(heads, is_last), is_last]
            .map(|flag| Table { valid: c.and(rows.valid, flag), ..rows.clone() });
        let run = block.min(1 << (expression.least_rows / rows_in_one).max(1).ilog2());
        let small = small.narrowed_to(c, &expression.in_small_keys).with_one_row_of_each_run(c, run);
        let last = last.with_one_row_of_each_run(c, block);
        let [narrow, wide] = [small, last].map(|rows| evaluate(&rows, c, faults, &expression.scalar));
        let [narrow, wide] =
            [(narrow, run), (wide, block)].map(|(value, rows)| value.map_wires(|wire| c.spread(wire, rows)));
        Ok(if expression.width == Width::Full { wide } else { Value::choose(c, is_last, &wide, &narrow) })
    }

    /// The rows at which an expression counts, with the columns that it reads.
    pub fn inputs(&mut self, path: AccessPath, expression: &Expression) -> Planned<Table> {
        let valid = expression.rows.map_or(Ok(Wire::ONE), |rows| self.flag(rows))?;
        let columns = expression.inputs.iter().map(|(&column, &node)| Ok((column, self.value(node)?)));
        let columns = columns.collect::<Planned<_>>()?;
        let rows = Table { shape: self.shape(path), valid, columns };
        Ok(rows.assuming(&Scalar::all(expression.known.iter().cloned())))
    }

    /// The keys and dates of an access path.
    pub fn timeline(&mut self, path: AccessPath) -> Rc<Timeline> {
        if !self.emitted.timelines.contains_key(&path) {
            if let AccessPath::Set(set) = path {
                self.rely_on_set(set);
            }
            let layout = &self.lowering.schema.table_groups[self.emitted.table_group].layout;
            let stored = self.emitted.stored_at(path);
            let plane = |c: &mut Circuit, plane| stored.copy(c, plane);
            let timeline = Timeline::new(&mut self.lowering.circuit, layout, stored.shape(), plane);
            self.emitted.timelines.insert(path, Rc::new(timeline.expect("a timeline has a key")));
        }
        self.emitted.timelines[&path].clone()
    }

    /// The runs as segments of an access path.
    pub(super) fn segments(&mut self, path: AccessPath, runs: &Runs) -> Planned<Segments> {
        let timeline = self.timeline(path);
        let mut segments = timeline.keys;
        for cut in &runs.0 {
            let begins = match *cut {
                Cut::Day if segments == timeline.keys => {
                    segments = timeline.days;
                    continue;
                }
                Cut::Stored(plane) if segments == timeline.keys => {
                    segments = Segments::new(segments.shape, self.plane(path, plane));
                    continue;
                }
                Cut::Change(value) => {
                    let key = self.value(value)?.equality_key(&mut self.lowering.circuit);
                    segments = segments.split_by(&mut self.lowering.circuit, &key);
                    continue;
                }
                Cut::Day => timeline.days.first,
                Cut::Stored(plane) => self.plane(path, plane),
                Cut::Flag(_) | Cut::DayWith(_) => self.flagged_cut(path, *cut, Wire::ONE)?,
            };
            segments = Segments::new(segments.shape, self.lowering.circuit.or(segments.first, begins));
        }
        Ok(segments)
    }

    /// The rows at which runs begin, for a cut by a flag that counts only `among` some rows.
    pub(super) fn flagged_cut(&mut self, path: AccessPath, cut: Cut, among: Wire) -> Planned<Wire> {
        let (Cut::Flag(flag) | Cut::DayWith(flag)) = cut else { unreachable!("{cut:?} has no flag") };
        let (flag, days) = (self.flag(flag)?, self.timeline(path).days);
        let c = &mut self.lowering.circuit;
        let flag = c.and(flag, among);
        if let Cut::Flag(_) = cut {
            return Ok(flag);
        }
        let is_on_day = days.through(c, Direction::Backward, Op::Max, &[flag])[0];
        Ok(c.and(days.first, is_on_day))
    }

    /// The least date that the timeline can store.
    pub(super) fn first_date(&self) -> i128 {
        let schema = self.lowering.schema;
        let mut tables = schema.table_groups[self.emitted.table_group]
            .layout
            .tables
            .iter()
            .map(|member| &schema.tables[member.table]);
        match tables.find_map(|table| Some(&table.columns[table.order_column?].encoding)) {
            Some(&Encoding::Offset { min, .. }) => min,
            _ => 0,
        }
    }

    /// The key or the date, with every value that it has in any table.
    fn shared_column(
        &mut self,
        path: AccessPath,
        which: fn(&trefoil_schema::Table) -> Option<usize>,
        ty: Type,
    ) -> Value {
        let schema = self.lowering.schema;
        let mut members =
            schema.table_groups[self.emitted.table_group].layout.tables.iter().map(|member| member.table);
        let (table, number) =
            members.find_map(|table| Some((table, which(&schema.tables[table])?))).expect("a scan read it");
        let column = &schema.tables[table].columns[number];
        let domain = match &column.encoding {
            &Encoding::Offset { min, max } => Domain::Range { min, max },
            Encoding::Dictionary(strings) => Domain::Strings(strings.clone()),
            &Encoding::Bytes(bytes) => Domain::Text { bytes },
        };
        self.stored(path, &Column { domain, nullable: true, ..column.clone() }, (table, number), ty)
    }

    fn stored(
        &mut self,
        path: AccessPath,
        column: &Column,
        (table, number): (usize, usize),
        ty: Type,
    ) -> Value {
        let field = &self.lowering.schema.table_layout(table).columns[number];
        Value::stored(column, field, ty, |plane| self.plane(path, plane))
    }

    pub(super) fn plane(&mut self, path: AccessPath, plane: usize) -> Wire {
        let (c, table_group) = (&mut self.lowering.circuit, self.emitted.table_group);
        match path {
            _ if self.lowering.sizes.table_groups[table_group].chunks == 0 => Wire::ZERO,
            AccessPath::Timeline => c.stored(table_group, plane, self.emitted.whole().keys.shape),
            AccessPath::Projection(_) | AccessPath::Set(_) => {
                self.emitted.stored_at(path).copy(c, plane).expect("what a projection lacks is moved there")
            }
        }
    }

    /// Only the waist of the value moves. What has come from the projection, or is there already, need not.
    fn move_to_projection(&mut self, path: AccessPath, input: NodeId) -> Planned<Value> {
        let AccessPath::Projection(table) = path else { unreachable!("the timeline is no projection") };
        let (value, tag) = (self.value(input)?, self.lowering.schema.table_layout(table).tag);
        let is_row = self.plane(path, tag);
        let planes = self.emitted.projections[&table].structure.planes.clone();
        let columns = self.lowering.schema.table_groups[self.emitted.table_group].layout.batch_planes;
        let copy = |plane| (self.plane(AccessPath::Timeline, plane), self.plane(path, plane));
        let copies = BTreeMap::from_iter(planes.into_iter().filter(|&plane| plane < columns).map(copy));

        let (c, wires) = (&mut self.lowering.circuit, value.wires());
        let way = self.emitted.way_to(c, path);
        let gates = way.gates_for(c, &wires);
        let Waist { moved, mut images } = c.waist(&wires, gates, |_, wire| {
            let origin = self.emitted.returned.get(&(path, wire)).map(|&origin| Image::Origin(origin));
            let copy = copies.get(&wire).or(self.emitted.arrived.get(&(path, wire)));
            origin.or(copy.map(|&copy| Image::Copy(copy)))
        });
        let arrived = Vec::from_iter(moved.iter().copied().zip(way.forward(c, &moved)));
        // Whatever else reads those wires has paid for the sort, and is taken to need this move too.
        if moved.len() > 1 && self.emitted.reads_a_sort(input) {
            self.emitted.arrived.extend(arrived.iter().map(|&(here, there)| ((path, here), there)));
        }
        images.extend(arrived);
        let made = wires.iter().zip(c.row_by_row(&wires, &images)).map(|(wire, made)| {
            // Nothing is true of the projection's padding.
            let made = made.expect("all follows from the waist");
            if wire.as_constant().is_some() { *wire } else { c.and(is_row, made) }
        });
        Ok(value.with_wires(&Vec::from_iter(made)))
    }

    /// A value of a projection, in its rows of the timeline.
    pub(super) fn widened(&mut self, path: AccessPath, value: &Value) -> Value {
        let c = &mut self.lowering.circuit;
        let secret = Vec::from_iter(value.wires().into_iter().filter(|wire| wire.as_constant().is_none()));
        let moved =
            BTreeMap::from_iter(secret.iter().copied().zip(self.emitted.way_to(c, path).back(c, &secret)));
        for (&there, &here) in &moved {
            self.emitted.returned.insert((path, here.upright()), there.inverted_if(here.is_inverted()));
        }
        value.map_wires(|wire| moved.get(&wire).copied().unwrap_or(wire))
    }

    fn move_from_projection(&mut self, flag: NodeId, targets: Option<TagRange>) -> Planned<Value> {
        let (path, flag) = (self.nodes[flag].path, self.flag(flag)?);
        let (c, timeline) = (&mut self.lowering.circuit, self.emitted.whole());
        let mut flag = self.emitted.way_to(c, path).back(c, &[flag])[0];
        if let (Some(target), AccessPath::Projection(table)) = (targets, path) {
            let source = timeline.tags_of(table);
            let window = dated::Window { source, target, days: Interval::ALL };
            flag = timeline.any(c, window, flag, true);
        }
        Ok(Value::boolean(flag))
    }
}

/// The last of the `heads` in each block of at most so many rows, and the length of a block. Any other head's key ends in its block.
pub(super) fn last_in_blocks(c: &mut Circuit, shape: Shape, heads: Wire, most_rows: usize) -> (Wire, usize) {
    let block = 1 << most_rows.ilog2().min(shape.len.trailing_zeros());
    let blocks = Segments::new(shape, c.each_chunk(shape, |place| place % block == 0));
    (blocks.first_with(c, Direction::Backward, heads), block)
}
