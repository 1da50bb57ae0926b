//! Unions. Each row keeps the supports that it had, in columns that the inputs share.

use std::collections::BTreeMap;

use trefoil_sql::{Arithmetic, ColumnId, Rel, Scalar};

use crate::support::{Set, Support, Supports, nobody};
use crate::{Guard, Place, Side};

/// A union, and its support for each choice of one, or none, from every input.
struct Union {
    node: Rel,
    made: BTreeMap<Vec<Option<Support>>, Support>,
}

impl Guard<'_> {
    pub(crate) fn united(&mut self, mut node: Rel, inputs: &[Supports], place: Place) -> Side {
        let Rel::UnionAll { inputs: rels, columns } = &mut node else { unreachable!("it is a union") };
        let mut rows =
            Supports { is_personal: inputs.iter().any(|it| it.is_personal), ..Supports::default() };
        let has_constants = inputs.iter().any(|it| it.own.is_empty());
        let (columns, mut made, mut own) = (columns.clone(), BTreeMap::new(), Vec::new());
        for (rel, input) in rels.iter_mut().zip(inputs) {
            if !input.is_personal {
                rows.counted_by.extend(self.mixed(rel, input, has_constants && !rows.is_personal));
            }
            // A row of constants is as good as a large one.
            let is_constant = input.own.is_empty() && inputs.iter().any(|it| !it.own.is_empty());
            own.push(if is_constant {
                [self.between(rel, [self.least_cell(), self.least_cell()], None)].into()
            } else {
                input.own.clone()
            });
        }
        // The query's own column of patients serves for them, if it always names them.
        let patients_in = |sources: &[ColumnId]| {
            inputs.iter().zip(sources).map(|(it, id)| it.copies.get(id).copied()).collect::<Option<Vec<_>>>()
        };
        let copies = Vec::from_iter(
            columns.iter().filter_map(|(id, sources)| Some((*id, sources, patients_in(sources)?))),
        );
        let as_key =
            |patients: &[ColumnId]| Vec::from_iter(patients.iter().map(|&id| Some(Support::Patient(id))));
        for (id, sources, patients) in &copies {
            if (0..inputs.len()).all(|at| {
                inputs[at].names(patients[at], &rels[at].not_null(self.schema)).contains(&sources[at])
            }) {
                made.entry(as_key(patients)).or_insert(Support::Patient(*id));
            }
        }
        let mut union = Union { node, made };
        let each = |of: fn(&Supports) -> &Set| Vec::from_iter(inputs.iter().map(|it| of(it).clone()));
        // A further support of one input must not leave out a group that the others make large.
        let mut own = self.in_union(&mut union, own).into_iter();
        rows.own.extend(own.next());
        if !self.is_self_service() && own.as_slice().iter().any(|it| !it.is_total()) {
            let why = "a union may not read a join of different patients";
            self.refuse_if_zeros_are_hidden(place, why, "unite the rows first, and then join them");
        }
        rows.chosen_by = own.chain(self.in_union(&mut union, each(|it| &it.chosen_by))).collect();
        rows.counted_by.extend(self.in_union(&mut union, each(|it| &it.counted_by)));
        rows.own_but_constants.extend(self.in_union(&mut union, each(|it| &it.own)));
        if rows.is_personal && inputs.iter().any(|it| !it.is_personal) {
            let personal = inputs.iter().map(|it| if it.is_personal { it.own.clone() } else { Set::new() });
            let mut patients = Set::from_iter(self.in_union(&mut union, personal.collect()));
            patients.extend(&rows.own_but_constants - &rows.own);
            self.note_padding(&union.node, &mut rows, patients);
        }
        for (id, sources) in &columns {
            let of_input = |(input, id): (&Supports, &ColumnId)| match input.of(&[*id].into()) {
                supports if rows.is_personal && supports.iter().all(|it| it.is_total()) => {
                    &supports | &input.own
                }
                supports => supports,
            };
            let supports = self.in_union(&mut union, inputs.iter().zip(sources).map(of_input).collect());
            let is_key = inputs.iter().zip(sources).all(|(input, id)| input.of(&[*id].into()).is_empty());
            let supports = supports.into_iter().chain(&rows.own_but_constants - &rows.own);
            rows.columns.insert(*id, supports.filter(|it| !is_key || !rows.own.contains(it)).collect());
        }
        for support in union.made.values() {
            if let Support::Patient(id) = *support {
                rows.copies.insert(id, id);
            }
        }
        for (id, _, patients) in &copies {
            rows.copies.extend(union.made.get(&as_key(patients)).and_then(|it| Some((*id, it.witness()?))));
        }
        if self.is_self_service() && !rows.is_personal {
            self.with_subtotals(&mut union.node, &mut rows, &columns, inputs);
        }
        (union.node, rows)
    }

    /// Notes that the rows of some `patients` are now mixed with constants or cells. Those must not make a count of the
    /// rows large, nor have a rank that tells it.
    pub(crate) fn note_padding(&mut self, rel: &Rel, rows: &mut Supports, mut patients: Set) {
        patients.extend(self.totals(rel, rows, &patients, false));
        rows.counted_by.extend(&patients);
        rows.padded.extend(patients);
    }

    /// The union's supports for some of `each` input. The first of all inputs are counted together, and any other by itself.
    fn in_union(&mut self, union: &mut Union, each: Vec<Set>) -> Vec<Support> {
        let Rel::UnionAll { inputs, .. } = &mut union.node else { unreachable!("it is a union") };
        let (mut choices, mut totals) = (vec![vec![None; each.len()]], Vec::new());
        for (at, (rel, supports)) in inputs.iter_mut().zip(&each).enumerate() {
            totals.extend(supports.iter().filter(|it| it.is_total()));
            let (named, unnamed): (Set, Set) =
                supports.iter().filter(|it| !it.is_total()).partition(|it| it.witness().is_some());
            let mut supports = named.into_iter().chain(self.weakest(rel, &unnamed));
            choices[0][at] = supports.next();
            choices.extend(
                supports.map(|it| (0..each.len()).map(|input| (input == at).then_some(it)).collect()),
            );
        }
        choices.retain(|choice| choice.iter().any(Option::is_some));
        let united = |choice: Vec<Option<Support>>| {
            let known = union.made.get(&choice).copied();
            let support = known.unwrap_or_else(|| self.one_of(&mut union.node, &choice));
            union.made.insert(choice, support);
            support
        };
        choices.into_iter().map(united).chain(totals).collect()
    }

    /// Adds to a `union` the support that is, in the rows of each input, that input's among the `sources`.
    fn one_of(&mut self, union: &mut Rel, sources: &[Option<Support>]) -> Support {
        let witness = sources.iter().flatten().find_map(|it| it.witness()).map(|first| {
            let name = |source: &Option<Support>| match source
                .and_then(Support::witness)
                .filter(|id| id.ty() == first.ty())
            {
                // Row numbers must not pass for those of another table, or for keys.
                Some(id) if let Some(&table) = self.known.numbered.get(&id) => Scalar::from(id)
                    .arithmetic(Arithmetic::Multiply, Scalar::integer(-(self.schema.tables.len() as i128)))
                    .arithmetic(Arithmetic::Add, Scalar::integer(table as i128)),
                id => id.map_or(Scalar::null(first.ty()), Scalar::from),
            };
            self.add_to_union(union, sources.iter().map(name).collect())
        });
        if let Some(id) = witness
            && sources.iter().flatten().all(|it| matches!(it, Support::Patient(own) if own.ty() == id.ty()))
        {
            return Support::Patient(id);
        }
        let [lows, highs] = [Support::low, Support::high]
            .map(|bound| Vec::from_iter(sources.iter().map(|it| it.map_or(nobody(), bound))));
        let high = (highs != lows).then(|| self.add_to_union(union, highs));
        let low = self.add_to_union(union, lows);
        Support::Count { low, high: high.unwrap_or(low), witness }
    }

    /// Adds to a union a column with this value in each input.
    pub(crate) fn add_to_union(&mut self, union: &mut Rel, values: Vec<Scalar>) -> ColumnId {
        let Rel::UnionAll { inputs, columns } = union else { unreachable!("it is a union") };
        let id = self.ids.fresh(values[0].ty());
        let sources = inputs.iter_mut().zip(values).map(|(input, value)| input.materialize(value, self.ids));
        columns.push((id, sources.collect()));
        id
    }
}
