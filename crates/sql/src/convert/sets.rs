//! VALUES, UNION, INTERSECT and EXCEPT.

use std::sync::Arc;

use super::typed::unify;
use super::*;

impl Converter<'_> {
    pub(super) fn values(&mut self, rows: &[Vec<Expr>]) -> Result<(Rel, Vec<Typed>)> {
        let row = Row { names: datafusion_common::DFSchema::empty().into(), values: Vec::new() };
        let mut nothing = Input { rel: Rel::one_row(), row, order: Vec::new() };
        let (mut columns, mut values, mut constants) = (Vec::new(), Vec::new(), vec![Vec::new(); rows.len()]);
        for place in 0..rows.first().map_or(0, Vec::len) {
            let cells = rows.iter().map(|row| self.expr(&row[place], &mut nothing)).collect::<Result<_>>()?;
            let (cells, kind) = unify(cells)?;
            self.zone_use.note_merge(kind);
            // A float that is not whole is no constant of the tree, so it is made from the number that is written.
            let are_floats = kind.is_float();
            let cells = if are_floats { written(cells)? } else { cells };
            let mut list = |cells: Vec<Scalar>| {
                let column = self.ids.fresh(cells[0].ty());
                columns.push(column);
                constants.iter_mut().zip(cells).try_for_each(|(row, cell)| match simplify(cell) {
                    Scalar::Literal(value, _) => {
                        row.push(value);
                        Ok(())
                    }
                    _ => Err(SqlError::unsupported("anything but exact constants in VALUES")),
                })?;
                Ok::<_, SqlError>(column)
            };
            let varies = kind == Kind::Number(NumberType::VaryingNumeric);
            if varies && are_formulas(&cells) {
                let number = list((0..).take(cells.len()).map(Scalar::integer).collect())?;
                values.push(Typed { scalar: by_number(number, cells), kind });
                continue;
            }
            let scale = varies.then(|| list(cells.iter().map(scales::of).collect())).transpose()?;
            let mut value = column_of(list(cells)?, kind);
            if let Some(scale) = scale {
                value.scalar = scales::with_scale(value.scalar, scale.into());
            }
            if are_floats {
                value.scalar = value.scalar.nearest_float();
            }
            values.push(value);
        }
        let mut rel = Rel::Values { columns, rows: constants };
        self.materialize(&mut rel, &mut values);
        Ok((rel, values))
    }

    pub(super) fn union(&mut self, inputs: &[Arc<LogicalPlan>]) -> Result<(Rel, Vec<Typed>)> {
        let mark = self.folding.mark();
        let operands = self.operands(inputs)?;
        let rows = Vec::from_iter(operands.iter().map(|(_, row)| row.clone()));
        let (rel, values) = self.union_of(operands)?;
        let pairs = || rows.iter().flat_map(|row| row.iter().zip(&values));
        pairs().for_each(|(own, united)| self.folding.wait_for(united, &self.folding.of(own)));
        // PostgreSQL plans a union that has to convert an output, or has another set operation in it, as a whole and with
        // all its outputs.
        if inputs.iter().any(|input| folding::has_other_set_operation(input))
            || pairs().any(|(own, united)| !own.is_untyped() && own.type_name() != united.type_name())
        {
            self.folding.read(&values);
            self.folding.end_subquery(mark, &values, Planned::AfterWhere);
        }
        Ok((rel, values))
    }

    /// The inputs of a union, and of the unions among them. PostgreSQL types each by itself, so two NULLs make a text.
    fn operands(&mut self, inputs: &[Arc<LogicalPlan>]) -> Result<Vec<(Rel, Vec<Typed>)>> {
        let mut operands = Vec::new();
        for input in inputs {
            match &**input {
                LogicalPlan::Union(union) => operands.extend(self.operands(&union.inputs)?),
                other => {
                    let mark = self.folding.mark();
                    let (rel, values) = self.plan(other)?.into_parts();
                    if folding::is_plain_operand(other) {
                        self.folding.read_merged(&values);
                    } else {
                        self.folding.end_unmerged(other, mark, &values, Planned::AfterWhere);
                    }
                    operands.push((rel, values));
                }
            }
        }
        for place in 0..operands[0].1.len() {
            if operands.iter().all(|(_, row)| row[place].kind == Kind::Null) {
                operands[0].1[place].kind = Kind::Plain;
            }
        }
        Ok(operands)
    }

    pub(super) fn union_of(&mut self, mut inputs: Vec<(Rel, Vec<Typed>)>) -> Result<(Rel, Vec<Typed>)> {
        // The days of an interval get a column too, after the others.
        let (width, mut with_days) = (inputs[0].1.len(), Vec::new());
        for place in 0..width {
            if inputs
                .iter()
                .any(|(_, row)| matches!(row[place].kind, Kind::Interval { is_justified: false, .. }))
                && let Some(days) =
                    inputs.iter().map(|(_, row)| intervals::days_of(&row[place])).collect::<Option<Vec<_>>>()
            {
                inputs.iter_mut().zip(days).for_each(|((_, row), days)| row.push(days.into()));
                with_days.push(place);
            }
        }
        let (inputs, sources) = self.align(inputs)?;
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        for (sources, kind) in sources {
            let column = self.ids.fresh(sources[0].ty());
            if sources.iter().all(|&source| self.is_null_text(&Scalar::from(source).into())) {
                self.texts.insert(column, [Constant::Null].into());
            }
            columns.push((column, sources));
            values.push(column_of(column, kind));
        }
        for (place, days) in with_days.into_iter().zip(values.split_off(width)) {
            let Typed { scalar, kind } = values[place].clone();
            values[place] = intervals::with_days(scalar, Some(days.scalar), kind);
        }
        Ok((Rel::UnionAll { inputs, columns }, values))
    }

    /// Gives the inputs' first columns one type, their second columns another, and so on.
    fn align(&mut self, inputs: Vec<(Rel, Vec<Typed>)>) -> Result<(Vec<Rel>, Vec<Aligned>)> {
        let (mut rels, rows): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let mut columns = Vec::new();
        for place in 0..rows[0].len() {
            let (values, kind) = unify(rows.iter().map(|row: &Vec<Typed>| row[place].clone()).collect())?;
            self.zone_use.note_merge(kind);
            columns.push((
                rels.iter_mut().zip(values).map(|(rel, value)| self.output(rel, value)).collect(),
                kind,
            ));
        }
        Ok((rels, columns))
    }

    /// DataFusion plans these as a semi or an anti join, which is right only without ALL. It shows that
    /// there was no ALL by making the left side distinct; and if that side is so anyway, ALL changes nothing.
    pub(super) fn intersect_or_except(&mut self, join: &df::Join) -> Result<(Rel, Vec<Typed>)> {
        let (left, distinct) = match &*join.left {
            LogicalPlan::Distinct(df::Distinct::All(input)) => (&**input, true),
            other => (other, false),
        };
        let sides = vec![self.plan(left)?.into_parts(), self.plan(&join.right)?.into_parts()];
        sides.iter().for_each(|(_, values)| self.folding.read(values));
        let (mut sides, mut columns) = self.align(sides)?;
        let values: Vec<Typed> = columns.iter().map(|(pair, kind)| column_of(pair[0], *kind)).collect();
        values.iter().try_for_each(Typed::check_comparable)?;
        let keys = |side: usize| {
            columns.iter().map(|(pair, _)| pair[side]).collect::<ColumnSet>().into_iter().collect()
        };
        let keys: [Vec<ColumnId>; 2] = [keys(0), keys(1)];
        if !distinct {
            // The nth copy of a row on the left meets the nth copy on the right.
            let numbers = [(); 2].map(|()| self.ids.fresh(Type::Integer));
            for ((side, partition), number) in sides.iter_mut().zip(keys.clone()).zip(numbers) {
                let functions = vec![(number, WindowFunction::RowNumber)];
                *side = Rel::Window { input: Box::new(side.take()), partition, order: Vec::new(), functions };
            }
            columns.push((numbers.to_vec(), Kind::Plain));
        }
        let same = columns
            .iter()
            .map(|(pair, _)| Scalar::from(pair[0]).compare(Comparison::NotDistinct, pair[1].into()));
        let kind = if join.join_type == JoinType::LeftSemi { JoinKind::Semi } else { JoinKind::Anti };
        let rel = sides[0].take().join(kind, sides[1].take(), Scalar::all(same));
        Ok((if distinct { rel.aggregate(keys[0].clone(), Vec::new()) } else { rel }, values))
    }
}

/// The numbers from which these floats are made, as one type.
fn written(floats: Vec<Scalar>) -> Result<Vec<Scalar>> {
    let number = |float: Scalar| match simplify(float) {
        Scalar::Literal(Constant::Null, _) => Scalar::null(Type::Integer).into(),
        float => float.unconverted().clone().into(),
    };
    Ok(unify(floats.into_iter().map(number).collect())?.0)
}

/// One column of each input, and their common kind.
type Aligned = (Vec<ColumnId>, Kind);

fn column_of(column: ColumnId, kind: Kind) -> Typed {
    Typed { scalar: column.into(), kind }
}

/// Whether `cells` read no column, and some are no constants of the tree, as a quotient is not.
fn are_formulas(cells: &[Scalar]) -> bool {
    cells.iter().all(|cell| cell.columns().is_empty())
        && cells.iter().any(|cell| !matches!(simplify(cell.clone()), Scalar::Literal(..)))
}

/// The one of `cells` whose place the column `number` holds.
fn by_number(number: ColumnId, mut cells: Vec<Scalar>) -> Scalar {
    let otherwise = Box::new(cells.pop().expect("a list has a row"));
    let is_at = |place| Scalar::from(number).compare(Comparison::Eq, Scalar::integer(place));
    simplify(Scalar::Case { branches: (0..).map(is_at).zip(cells).collect(), otherwise })
}
