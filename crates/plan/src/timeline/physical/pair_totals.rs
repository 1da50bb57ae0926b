//! The gates of [`PairTotals`].

use trefoil_gates::{Shape, Wire};
use trefoil_operators::dated::TagRange;
use trefoil_operators::segments::{self, Factor, PairedRows, Pairs};
use trefoil_operators::{Grouping, Number, Table, Value};
use trefoil_sql::Type;

use super::{Emitter, NodeId, PairTotals};
use crate::explain::Purpose;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

impl Emitter<'_, '_> {
    /// A row for each group of both sides, which is valid if it has a pair.
    pub(super) fn pair_totals(&mut self, plan: &PairTotals) -> Planned<Table> {
        let (mut groupings, mut valid) = (Vec::new(), Vec::new());
        for side in &plan.sides {
            let keys = self.values(&Vec::from_iter(side.keys.iter().map(|&(_, node)| node)))?;
            groupings.push(Grouping::new(&mut self.lowering.circuit, &keys).ok_or(Obstacle::ManyGroups)?);
            valid.push(self.flag(side.valid)?);
        }
        let mut totals =
            vec![vec![[0, 1].map(|side| Factor { present: valid[side], number: Number::constant(1) })]];
        for (_, products) in &plan.totals {
            let factors = |&[a, b]: &[NodeId; 2]| Ok([self.factor(valid[0], a)?, self.factor(valid[1], b)?]);
            totals.push(products.iter().map(factors).collect::<Planned<_>>()?);
        }

        let matching = self.matching(&plan.matching, plan.matches_nulls)?;
        // A row that is on both sides would need two places.
        (matching.is_source.is_some() || matching.source == matching.target)
            .then_some(())
            .ok_or(Obstacle::WideEquality)?;
        let (whole, [a, b]) = (self.timeline(AccessPath::Timeline), [0, 1].map(|side| plan.sides[side].tags));
        let step = self.lowering.begin("total over all pairs".to_owned(), Purpose::Join);
        let obstacle = if matching.is_across_keys { Obstacle::JoinOffKey } else { Obstacle::WideEquality };
        self.lowering.steps.blame(&step, obstacle);
        let c = &mut self.lowering.circuit;
        let mut sides = [0, 1].map(|at| PairedRows {
            code: groupings[at].code().to_vec(),
            groups: groupings[at].size(),
            max_rows: plan.sides[at].max_rows.max(1),
        });
        let mut segments = if plan.is_on_one_day { whole.days } else { whole.keys };
        if !plan.matching.equal.is_empty() {
            let factors = totals.iter_mut().flatten().flatten();
            let wires = factors.flat_map(|it| it.number.bits.iter_mut().chain([&mut it.present]));
            let wires = Vec::from_iter(wires.chain(sides.iter_mut().flat_map(|side| &mut side.code)));
            let (timeline, rows) =
                whole.by_matches(c, &matching, &Vec::from_iter(wires.iter().map(|wire| **wire)));
            wires.into_iter().for_each(|wire| *wire = rows.wire(c, *wire));
            segments = if plan.is_on_one_day { timeline.days } else { timeline.keys };
        }
        // The first row of a key may be of either side.
        let leads = |own: TagRange, other| {
            !matching.is_across_keys && own.is_apart_from(other) && whole.precedes(own, other)
        };
        let leading = [leads(a, b), leads(b, a)].iter().position(|&it| it);
        let Some(segments::PairTotals { numbers: totals, outer }) =
            Pairs { segments, sides, leading }.totals(c, &totals)
        else {
            self.lowering.end(step, []);
            return Err(Obstacle::ManyGroups);
        };

        let shape = Shape::single(groupings[0].size() * groupings[1].size());
        let mut table =
            Table { shape, valid: !totals[0].is_below(c, &1.into()), columns: Default::default() };
        for (&(id, _), total) in plan.totals.iter().zip(&totals[1..]) {
            let value = match id.ty() {
                Type::Boolean => Value::boolean(Wire::ONE).with_null(total.is_below(c, &1.into())),
                ty => Value::exact(ty, total.clone()),
            };
            table.columns.insert(id, value);
        }
        for (at, side) in plan.sides.iter().enumerate() {
            let others = groupings[1 - at].size();
            for (&(id, _), key) in side.keys.iter().zip(groupings[at].keys(c)) {
                let widened = |wire| if at == outer { c.spread(wire, others) } else { c.tile(wire, others) };
                table.columns.insert(id, key.map_wires(widened));
            }
        }
        self.lowering.end(step, table.wires());
        Ok(table)
    }

    fn factor(&mut self, valid: Wire, node: NodeId) -> Planned<Factor> {
        let (value, c) = (self.value(node)?, &mut self.lowering.circuit);
        Ok(Factor { present: c.and(valid, !value.null), number: value.number(c) })
    }
}
