//! Keeps track of whom each row tells about, so that patients can be counted where rows become cells.
//!
//! A join that is not on the patient makes rows about several. Each of them is then counted separately; or one
//! patient's value, copied to a thousand rows, would pass for a thousand patients'.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use trefoil_schema::{Schema, TablePrivacy};
use trefoil_sql::{Arithmetic, ColumnId, ColumnSet, Function, JoinKind, Rel, Scalar, Type, WindowFunction};

use crate::old::cells::{Cells, weakest};
use crate::old::counting::columns_read_by;
use crate::old::joins::equal_keys;
use crate::old::lineage::is_declared;
use crate::old::{Guard, Known, Place, coalesce, pass_through, unless_zero};

/// What is known about a relation whose rows are not aggregates.
#[derive(Clone, Default)]
pub(crate) struct Rows {
    pub patients: Vec<Patient>,
    /// Whether they all come from tables that the schema declares public. They then have no patients.
    pub is_public: bool,
}

/// A patient whom a row tells about. In a table that has no patient column, each row stands for one.
#[derive(Clone)]
pub(crate) struct Patient {
    /// Who it is. A NULL counts as nobody.
    pub column: ColumnId,
    /// The columns that hold the same, or else NULL; `column` is one. The query itself reads none of a witness's.
    pub copies: ColumnSet,
    /// Where a row is there for any of several patients, as in a full join: `column`, with each of the others first.
    pub or_else: Vec<ColumnId>,
    /// If this is the witness of several (see `borrowed`), the column that says how many.
    pub among: Option<ColumnId>,
    /// For such a witness, if they are known: columns whose values decide who those several are.
    pub chosen_by: Option<ColumnSet>,
    /// For such a witness, if it is known: one row that counts all whom it could stand for, with the query's own ids.
    pub pool: Option<Rc<Rel>>,
    /// The only columns that tell about this patient. With `None`, the row does by being there.
    pub bears_on: Option<ColumnSet>,
    /// Whether this patient only had a say in which rows came first, or passed a filter. A group that has few of them may
    /// be there whatever they say, so it can neither be shown nor left out.
    pub picks: bool,
}

impl Patient {
    pub fn new(column: ColumnId) -> Patient {
        Patient {
            column,
            copies: ColumnSet::from([column]),
            or_else: Vec::new(),
            among: None,
            chosen_by: None,
            pool: None,
            bears_on: None,
            picks: false,
        }
    }

    /// Whether `value` is this patient, or NULL.
    pub fn is(&self, value: &Scalar) -> bool {
        match value {
            Scalar::Column(id) => self.copies.contains(id),
            Scalar::Call(Function::Coalesce, choices) => choices.iter().all(|choice| self.is(choice)),
            _ => false,
        }
    }

    /// `column`, and those of `or_else`.
    fn names(&self) -> impl Iterator<Item = ColumnId> {
        [self.column].into_iter().chain(self.or_else.iter().copied())
    }

    /// How many patients this is in a row.
    pub fn number(&self) -> Scalar {
        let is_named = (!Scalar::from(self.column).is_null()).cast(Type::Integer);
        self.among.map_or(is_named, Scalar::from)
    }

    /// Whether this is nobody in a row.
    pub fn is_nobody(&self) -> Scalar {
        let none = |among: ColumnId| unless_zero(among.into()).is_null();
        Scalar::all(self.among.map(none).into_iter().chain([Scalar::from(self.column).is_null()]))
    }

    pub fn bears_on_any(&self, columns: &ColumnSet) -> bool {
        self.bears_on.as_ref().is_none_or(|own| !own.is_disjoint(columns))
    }

    /// One of the `columns` that always says who the patient is. A copy that is NULL for many does not.
    pub fn told_by(&self, columns: &ColumnSet, not_null: &ColumnSet) -> Option<ColumnId> {
        let copies = self.copies.intersection(not_null);
        [&self.column].into_iter().chain(copies).find(|id| columns.contains(id)).copied()
    }

    /// Whether `rel` has at most one row for each patient.
    pub fn is_unique_in(&self, rel: &Rel, schema: &Schema) -> bool {
        let unique = self.copies.iter().copied().filter(|&copy| rel.is_unique_on(&ColumnSet::from([copy])));
        self.told_by(&unique.collect(), &rel.not_null(schema)).is_some()
    }
}

impl Rows {
    /// Notes that `column` is computed from those that are `read`.
    pub fn derive(&mut self, column: ColumnId, read: &ColumnSet) {
        let own = self.patients.iter_mut().filter_map(|patient| patient.bears_on.as_mut());
        own.filter(|own| !own.is_disjoint(read)).for_each(|own| _ = own.insert(column));
    }

    /// Notes that the columns that are `read` decide which rows there are.
    pub fn choose_by(&mut self, read: &ColumnSet) {
        self.patients
            .iter_mut()
            .filter(|patient| patient.bears_on_any(read))
            .for_each(|it| it.bears_on = None);
    }
}

impl Guard<'_> {
    /// Whether the groups by `keys` are still about one patient each, as those by a visit are.
    pub(crate) fn keeps_rows_apart(&self, keys: &[ColumnId], rows: &Rows, place: Place) -> bool {
        let is_apart = |key: &ColumnId| {
            let identifier =
                self.lineage.of(&(*key).into()).copy_of.filter(|column| column.likely_identifies());
            let is_identifier = identifier.is_some_and(|column| {
                is_declared(column) && !rows.is_public || place == Place::Aggregated && key.ty() != Type::Text
            });
            is_identifier || rows.patients.iter().any(|patient| patient.copies.contains(key))
        };
        keys.iter().any(|key| place == Place::AmongRows || is_apart(key))
    }

    /// An operator whose output is rows, and the patients in them.
    pub(crate) fn of_rows(&mut self, mut node: Rel, known: Vec<Known>) -> (Rel, Rows) {
        let (mut inputs, mut behind) = (Vec::new(), BTreeMap::new());
        for (place, known) in known.into_iter().enumerate() {
            inputs.push(match (known, &mut node) {
                (Known::Rows(rows), _) => Some(rows),
                (Known::Cells(cells), Rel::UnionAll { inputs, .. }) => {
                    self.as_rows(&mut inputs[place], cells, &mut behind)
                }
                (Known::Cells(cells), node) => {
                    self.read_into_rows(node.inputs()[place], &cells);
                    None
                }
            });
        }
        if let [Some(rows)] = &mut inputs[..] {
            self.check_page(&node, rows);
        }
        let mut next = || inputs.remove(0).unwrap_or(Rows { patients: Vec::new(), is_public: true });
        let rows = match &node {
            Rel::Scan { .. } => return self.scan(node),
            Rel::Aggregate { .. } => return self.grouped(node, next()),
            Rel::Window { .. } => return self.windowed(node, next()),
            Rel::Join { .. } => return self.joined(node, next(), next()),
            Rel::UnionAll { .. } => self.united(&mut node, inputs, &behind),
            Rel::Project { columns, .. } => self.projected(next(), columns),
            Rel::Filter { input, predicate } => {
                let mut rows = next();
                let (firsts, others): (Vec<_>, Vec<_>) =
                    predicate.conjuncts().iter().partition(|term| self.keeps_firsts(term));
                self.filter_by(input, &mut rows, &others.into_iter().flat_map(Scalar::columns).collect());
                self.pick_by(input, &mut rows, &firsts.into_iter().flat_map(Scalar::columns).collect());
                rows
            }
            _ => {
                let mut rows = next();
                self.pick_by(node.inputs()[0], &mut rows, &node.columns_read());
                rows
            }
        };
        for patient in &rows.patients {
            let needed = patient.among.into_iter().chain(patient.chosen_by.iter().flatten().copied());
            needed.chain(patient.names()).for_each(|column| pass_through(&mut node, column));
        }
        (node, rows)
    }

    /// Those who repeat `rows` decide which are on a page, if `node` takes one. But a group on it may be large though it
    /// has few of them. So with suppression they are counted up to the page's end, and a few withhold the answer.
    fn check_page(&mut self, node: &Rel, rows: &mut Rows) {
        let Rel::Sort { input, keys, offset, limit } = node else { return };
        let repeats = ColumnSet::from([self.multiplicity]);
        if !self.disclosure.suppresses {
            return rows.choose_by(&repeats);
        }
        let end = limit.map(|limit| limit.saturating_add(*offset));
        for patient in rows.patients.iter().filter(|it| it.bears_on.is_some() && it.bears_on_any(&repeats)) {
            let page = Rel::Sort { input: input.clone(), keys: keys.clone(), offset: 0, limit: end };
            let (counted, support) = self.all_of(page, patient);
            self.withhold_if_any(&counted, self.is_small(support.into()));
        }
    }

    /// Cells that are united with rows. Each has its number of patients, and names none. `None` if they rest on nobody.
    /// Where a column can have fewer than its row, the column with their number is noted as `behind` it.
    fn as_rows(
        &mut self,
        input: &mut Rel,
        mut cells: Cells,
        behind: &mut BTreeMap<ColumnId, ColumnId>,
    ) -> Option<Rows> {
        cells.columns.retain(|id, _| !self.flags.contains(id));
        if cells.is_public() {
            return None;
        }
        cells.columns.retain(|_, own| !own.is_subset(&cells.row));
        // A row with no keys has at least the patients of its largest cell.
        let of_row = match cells.row.is_empty() {
            true => BTreeSet::from_iter(cells.columns.values()),
            false => BTreeSet::from([&cells.row]),
        };
        for (id, own) in cells.columns.iter().filter(|(_, own)| of_row != BTreeSet::from([*own])) {
            behind.insert(*id, input.materialize(weakest(&(own | &cells.row)), self.ids));
        }
        let largest = self.largest(of_row.into_iter().map(weakest).collect());
        Some(Rows { patients: vec![self.unnamed(input, largest, Type::Boolean)], is_public: false })
    }

    /// Adds to `rel` so many patients, `among` whom none is named, as a witness of some type would be.
    fn unnamed(&mut self, rel: &mut Rel, among: Scalar, ty: Type) -> Patient {
        let among = Some(rel.materialize(among, self.ids));
        Patient { among, ..Patient::new(rel.materialize(Scalar::null(ty), self.ids)) }
    }

    /// Reads the patient, whether or not the query does. Where there is none, it numbers the rows.
    fn scan(&mut self, mut node: Rel) -> (Rel, Rows) {
        let Rel::Scan { table, columns } = &mut node else { unreachable!("it is a scan") };
        let (number, table) = (*table, &self.schema.tables[*table]);
        if table.privacy == TablePrivacy::Public {
            return (node, Rows { patients: Vec::new(), is_public: true });
        }
        let id = if let Some(place) = table.patient_column() {
            // Rows of nobody would count as none.
            self.disclosure.shows_zeros &= !table.columns[place].nullable;
            self.find_or_add(columns, place, Type::of(table.columns[place].ty))
        } else {
            let id = self.ids.fresh(Type::Integer);
            let functions = vec![(id, WindowFunction::RowNumber)];
            self.numbered.insert(id, number);
            node = Rel::Window { input: Box::new(node), partition: Vec::new(), order: Vec::new(), functions };
            id
        };
        (node, Rows { patients: vec![Patient::new(id)], is_public: false })
    }

    fn joined(&mut self, mut node: Rel, mut left: Rows, mut right: Rows) -> (Rel, Rows) {
        let Rel::Join { kind, left: ours, right: theirs, on } = &node else { unreachable!("it is a join") };
        // A join that drops rows is a filter of them too.
        if matches!(kind, JoinKind::Inner | JoinKind::Semi | JoinKind::Anti) {
            self.filter_by(ours, &mut left, &on.columns());
        }
        if *kind == JoinKind::Inner {
            self.filter_by(theirs, &mut right, &on.columns());
        }
        let may_repeat = *kind == JoinKind::Full || *kind == JoinKind::Left && !theirs.matches_once(on);
        let (kind, ours, columns, on) = (kind.clone(), ours.columns(), theirs.columns(), on.clone());
        let repeats = ColumnSet::from_iter(may_repeat.then_some(self.multiplicity));
        // A row that a join keeps in any case is there whoever matches it. Its condition decides only what is added.
        for id in &(&node.columns() - &ours) | &repeats {
            left.derive(id, &on.columns());
        }
        if kind == JoinKind::Full {
            (&ours | &repeats).into_iter().for_each(|id| right.derive(id, &on.columns()));
        } else {
            right.choose_by(&on.columns());
            self.merged_keys.retain(|keys, _| keys.iter().all(|key| !columns.contains(key)));
        }
        if let JoinKind::Group(aggregates) = &kind {
            aggregates.iter().for_each(|(id, aggregate)| left.derive(*id, &columns_read_by(aggregate)));
        }
        left.is_public &= right.is_public;
        let links: Vec<_> =
            on.conjuncts().iter().filter_map(|term| term.as_equality_with(&columns)).collect();
        if kind == JoinKind::Full
            && let Some(ours_there) = left.patients.iter_mut().find(|it| it.bears_on.is_none())
            && let Some(theirs_there) = right.patients.iter_mut().find(|it| it.bears_on.is_none())
            && !links.iter().any(|(a, b)| ours_there.is(a) && theirs_there.is(b))
        {
            let either = self.either_patient(&mut node, [ours_there, theirs_there]);
            (ours_there.bears_on, theirs_there.bears_on) =
                (Some(&ours | &repeats), Some(&columns | &repeats));
            for [a, b] in equal_keys(&on, &columns) {
                let earlier = [&a, &b].into_iter().filter_map(|key| self.merged_keys.get(key)).flatten();
                let apart = earlier.copied().chain([ours_there.column, theirs_there.column]).collect();
                self.merge_keys([&a, &b], apart);
            }
            left.patients.insert(0, either);
        }
        let mut others = Vec::new();
        for other in right.patients {
            let is_same = |ours: &&mut Patient| links.iter().any(|(a, b)| ours.is(a) && other.is(b));
            let Some(ours) = left.patients.iter_mut().find(is_same) else {
                others.push(other);
                continue;
            };
            if kind.keeps_right_columns() {
                ours.copies.extend(&other.copies);
            }
            if kind == JoinKind::Full {
                ours.bears_on = ours.bears_on.take().zip(other.bears_on).map(|(a, b)| &a | &b);
                ours.column = node.materialize(coalesce(ours.column.into(), other.column.into()), self.ids);
                ours.copies.insert(ours.column);
            }
        }
        if !kind.keeps_right_columns() && !others.is_empty() {
            return self.matched(node, left, others);
        }
        // A row on the left of an outer join is there whoever matches it.
        if matches!(kind, JoinKind::Left | JoinKind::Single)
            && left.patients.iter().any(|it| it.bears_on.is_none())
        {
            let told = &columns | &repeats;
            others.iter_mut().for_each(|other| _ = other.bears_on.get_or_insert_with(|| told.clone()));
        }
        if kind == JoinKind::Inner && self.can_lose_rows {
            self.join_groups(&node, [&mut left.patients, &mut others]);
            // A group's first count must be of its own patients.
            if left.patients.first().is_some_and(|it| it.picks) {
                std::mem::swap(&mut left.patients, &mut others);
            }
        }
        left.patients.extend(others);
        (node, left)
    }

    /// An inner `join` to groups of other patients is a filter, as the subquery is that it can come from.
    fn join_groups(&mut self, join: &Rel, [left, right]: [&mut Vec<Patient>; 2]) {
        let Rel::Join { left: ours, right: theirs, on, .. } = join else { unreachable!("it is a join") };
        let own =
            |side: &[Patient]| side.iter().find(|it| it.bears_on.is_none() && it.among.is_none()).cloned();
        let (own, groups, kept, matches) = match (own(left), own(right)) {
            (Some(own), None) => (own, right, ours, theirs),
            (None, Some(own)) => (own, left, theirs, ours),
            _ => return,
        };
        let all = (**kept).clone().join(JoinKind::Left, (**matches).clone(), on.clone());
        // A row whose key is a value of a small group is left out, as that group would be.
        let equated = equal_keys(on, &theirs.columns()).into_iter().flatten().flatten().collect();
        let (values, mut keys) = (&matches.columns() - &equated, Vec::new());
        for patient in groups.iter_mut().filter(|it| it.bears_on.is_none() && !it.picks) {
            keys.push(Patient { bears_on: Some(values.clone()), ..patient.clone() });
            self.let_pick(patient, &all, Some(&own), !matches.matches_once(on));
        }
        groups.extend(keys);
    }

    /// Adds to a full join those for whom its rows are there: the patients of either of its `sides`.
    fn either_patient(&mut self, join: &mut Rel, sides: [&Patient; 2]) -> Patient {
        let [a, b] = sides.map(|side| Scalar::from(side.column));
        if a.ty() == b.ty() && sides.iter().all(|side| side.among.is_none()) {
            let of_left = sides[0].names().map(|name| coalesce(name.into(), b.clone()));
            let all = of_left.chain(sides[1].names().map(|name| coalesce(name.into(), a.clone())));
            let mut or_else = Vec::from_iter(all.map(|name| join.materialize(name, self.ids)));
            let column = or_else.remove(0);
            return Patient { or_else, ..Patient::new(column) };
        }
        let among = self.largest(sides.map(Patient::number).into());
        match a.ty() == b.ty() {
            true => {
                let among = Some(join.materialize(among, self.ids));
                Patient { among, ..Patient::new(join.materialize(coalesce(a, b), self.ids)) }
            }
            false => self.unnamed(join, among, a.ty()),
        }
    }

    /// The first patients of all inputs are counted together. An input is `None` if it is constants.
    fn united(
        &mut self,
        union: &mut Rel,
        mut inputs: Vec<Option<Rows>>,
        behind: &BTreeMap<ColumnId, ColumnId>,
    ) -> Rows {
        let types = inputs.iter().flatten().filter_map(|rows| Some(rows.patients.first()?.column.ty()));
        let Some(ty) = types.min_by_key(|ty| *ty == Type::Boolean) else {
            return Rows { patients: Vec::new(), is_public: true };
        };
        let Rel::UnionAll { inputs: rels, .. } = union else { unreachable!("it is a union") };
        for (rel, rows) in
            rels.iter_mut().zip(&mut inputs).filter_map(|(rel, rows)| Some((rel, rows.as_mut()?)))
        {
            match rows.patients.first_mut() {
                None => self.disclosure.shows_zeros = false,
                // Those who are named in another way can only be counted by their rows.
                Some(first) if first.column.ty() != ty => {
                    *first = self.unnamed(rel, first.number(), ty);
                }
                // Row numbers must not pass for those of another table, or for keys.
                Some(first) if let Some(&table) = self.numbered.get(&first.column) => {
                    let tables = Scalar::integer(-(self.schema.tables.len() as i128));
                    let apart = Scalar::from(first.column).arithmetic(Arithmetic::Multiply, tables);
                    let apart = apart.arithmetic(Arithmetic::Add, Scalar::integer(table as i128));
                    *first = Patient::new(rel.materialize(apart, self.ids));
                }
                Some(_) => {}
            }
        }
        let Rel::UnionAll { columns, .. } = &*union else { unreachable!("it is a union") };
        let columns = columns.clone();
        for (place, rows) in inputs.iter_mut().enumerate() {
            for own in rows.iter_mut().flat_map(|it| &mut it.patients).filter_map(|it| it.bears_on.as_mut()) {
                let united = columns.iter().filter(|(_, sources)| own.contains(&sources[place]));
                *own = united.map(|(id, _)| *id).chain(own.get(&self.multiplicity).copied()).collect();
            }
        }
        let each: Vec<&[Patient]> =
            inputs.iter().map(|rows| rows.as_ref().map_or(&[][..], |it| &it.patients)).collect();
        let firsts: Vec<_> = each.iter().map(|of| of.first()).collect();
        let mut patients = vec![self.united_patient(union, &firsts, ty)];
        for (id, sources) in
            columns.iter().filter(|(_, sources)| sources.iter().any(|id| behind.contains_key(id)))
        {
            let of_column = |(first, source): (&Option<&Patient>, _)| {
                first.map(|first| Patient {
                    among: behind.get(source).copied().or(first.among),
                    ..first.clone()
                })
            };
            let each = Vec::from_iter(firsts.iter().zip(sources).map(of_column));
            let united = self.united_patient(union, &Vec::from_iter(each.iter().map(Option::as_ref)), ty);
            patients.push(Patient { bears_on: Some(ColumnSet::from([*id])), ..united });
        }
        // Any further one is counted by itself, beside each choice of one from every other input.
        let mut counted = BTreeSet::new();
        for (place, other) in
            each.iter().enumerate().flat_map(|(place, of)| of.iter().skip(1).map(move |it| (place, it)))
        {
            let bears_on = other.bears_on.clone();
            let (ways, are_all) = beside(&each, place, other);
            if !are_all {
                self.doubt_small();
            }
            for sources in ways {
                let columns = Vec::from_iter(sources.iter().map(|it| it.map(|it| (it.column, it.among))));
                if counted.insert((columns, bears_on.clone(), other.picks)) {
                    let united = self.united_patient(union, &sources, other.column.ty());
                    let (bears_on, copies) = (bears_on.clone(), ColumnSet::from([united.column]));
                    patients.push(Patient { bears_on, copies, picks: other.picks, ..united });
                }
            }
        }
        Rows { patients, is_public: false }
    }

    /// The patient of a union who is, in the rows of each input, its own among these `sources`.
    fn united_patient(&mut self, union: &mut Rel, sources: &[Option<&Patient>], ty: Type) -> Patient {
        let Rel::UnionAll { inputs, columns } = &*union else { unreachable!("it is a union") };
        let not_null: ColumnSet = inputs.iter().flat_map(|input| input.not_null(self.schema)).collect();
        let in_all = |ids: &[ColumnId], test: &dyn Fn(&Patient, ColumnId) -> bool| {
            sources.iter().zip(ids).all(|(source, &id)| source.is_some_and(|it| test(it, id)))
        };
        let copies = columns.iter().filter(|(_, ids)| in_all(ids, &|it, id| it.copies.contains(&id)));
        let tells = |it: &Patient, id| it.told_by(&ColumnSet::from([id]), &not_null).is_some();
        let selected = copies.clone().find(|(_, ids)| in_all(ids, &tells)).map(|(id, _)| *id);
        let mut copies: ColumnSet = copies.map(|(id, _)| *id).collect();
        let mut add = |ty, of: &dyn Fn(&Patient) -> Option<ColumnId>| {
            self.add_to_union(
                union,
                sources.iter().map(|it| it.and_then(of).map_or(Scalar::null(ty), Scalar::from)).collect(),
            )
        };
        let column = selected.unwrap_or_else(|| add(ty, &|it| Some(it.column)));
        let among =
            sources.iter().flatten().any(|it| it.among.is_some()).then(|| add(Type::Integer, &|it| it.among));
        let most = sources.iter().flatten().map(|it| it.or_else.len()).max().unwrap_or(0);
        let or_else =
            (0..most).map(|at| add(ty, &|it| it.or_else.get(at).copied().or(Some(it.column)))).collect();
        copies.insert(column);
        Patient { copies, or_else, among, ..Patient::new(column) }
    }

    fn projected(&self, mut rows: Rows, columns: &[(ColumnId, Scalar)]) -> Rows {
        for patient in &mut rows.patients {
            let copies: Vec<_> =
                columns.iter().filter(|(_, value)| patient.is(value)).map(|(id, _)| *id).collect();
            patient.copies.extend(copies);
            let Some(own) = &mut patient.bears_on else { continue };
            for (id, value) in columns {
                let is_merged = self.apart_from(value).is_some_and(|apart| apart.contains(&patient.column));
                own.extend((!is_merged && !own.is_disjoint(&value.columns())).then_some(*id));
            }
        }
        rows
    }
}

/// The most ways in which a patient of one input of a union is counted. Further inputs then add nobody to the count.
const MAX_CHOICES: usize = 8;

/// The ways to choose one patient from `each` input of a union, with `own` for that at some `place`; and whether
/// nobody is missing from them.
fn beside<'p>(
    each: &[&'p [Patient]],
    place: usize,
    own: &'p Patient,
) -> (Vec<Vec<Option<&'p Patient>>>, bool) {
    let (mut ways, mut are_all) = (vec![Vec::new()], true);
    for (at, of) in each.iter().enumerate() {
        let bears_alike = |it: &&Patient| {
            it.bears_on.is_none() || own.bears_on.as_ref().is_some_and(|columns| it.bears_on_any(columns))
        };
        let alike = of.iter().filter(bears_alike);
        let mut choices = Vec::from_iter(alike.map(|it| (it.column.ty() == own.column.ty()).then_some(it)));
        if at == place {
            choices = vec![Some(own)];
        } else if choices.is_empty() {
            choices = vec![None];
        } else if ways.len() * choices.len() > MAX_CHOICES {
            (choices, are_all) = (vec![None], false);
        } else {
            are_all &= choices.iter().all(Option::is_some);
        }
        ways = ways.iter().flat_map(|way| choices.iter().map(|&it| [&way[..], &[it]].concat())).collect();
    }
    (ways, are_all)
}
