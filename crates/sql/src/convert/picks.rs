//! `ARG_MIN`, `ARG_MAX` and `MODE`. Each is the least value among the rows of a group whose *measure* is the best.
//!
//! Only those rows contribute, so the disclosure policy masks a value that few patients have given.

use super::grouping::Formula;
use super::typed::exactly;
use super::*;

impl Converter<'_> {
    /// The `keys` are those of the groups, unless they make grouping sets.
    pub(super) fn pick(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        filter: Scalar,
        keys: Option<&[ColumnId]>,
        rel: &mut Rel,
    ) -> Result<Formula> {
        let keys = keys.ok_or_else(|| SqlError::unsupported(format!("{name} with grouping sets")))?;
        // `MODE` has its value, and whether it descends. The others have their value, and what they order by.
        let mut both = exactly::<2>(arguments)?;
        let is_mode = name == "mode";
        let descends = is_mode && both[1].scalar == Scalar::TRUE;
        for argument in &mut both {
            argument.check_typed()?;
            // No argument fails in a row that the filter drops.
            if argument.scalar.can_fail() {
                argument.scalar =
                    filter.clone().choose(argument.scalar.clone(), Scalar::null(argument.scalar.ty()));
            }
        }
        let own = self.keys(rel, &mut both[..1])?;
        both[1].check_comparable()?;
        let [Typed { scalar: value, kind }, Typed { scalar: mut measure, .. }] = both;
        let filter = Scalar::all([filter, !value.clone().is_null()]);
        let mut over = |partition: ColumnSet, of: Aggregate| {
            let (id, of) = (self.ids.fresh(of.ty()), Aggregate { filter: filter.clone(), ..of });
            let (partition, functions) =
                (Vec::from_iter(partition), vec![(id, WindowFunction::Aggregate(of, Frame::WHOLE))]);
            *rel = Rel::Window { input: Box::new(rel.take()), partition, order: Vec::new(), functions };
            Scalar::from(id)
        };
        if is_mode {
            measure = over(keys.iter().copied().chain(own).collect(), Aggregate::count_rows());
        }
        let extreme = |is_least| if is_least { AggregateFunction::Min } else { AggregateFunction::Max };
        let best =
            over(keys.iter().copied().collect(), Aggregate::new(extreme(name == "arg_min"), measure.clone()));
        let filter = Scalar::all([filter, measure.compare(Comparison::Eq, best)]);
        let id = self.ids.fresh(value.ty());
        let picked = Aggregate { filter, ..Aggregate::new(extreme(!descends), value) };
        Ok(Formula { aggregates: vec![(id, picked)], value: Typed { scalar: id.into(), kind } })
    }
}
