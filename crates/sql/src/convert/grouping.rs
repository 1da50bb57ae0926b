//! GROUP BY, and the aggregate functions.

use datafusion_common::tree_node::TreeNode;
use datafusion_expr::GroupingSet;

use super::typed::exactly;
use super::*;
use crate::bind::LATE_CALLS;

/// A call of an aggregate function, as an expression of the tree's aggregates.
pub(super) struct Formula {
    pub(super) aggregates: Vec<(ColumnId, Aggregate)>,
    pub(super) value: Typed,
}

/// What a call among the aggregates comes to.
enum Call {
    Formula(Formula),
    /// `COUNT(DISTINCT (...))` of these columns, the last of which holds the FILTER.
    DistinctRows(Vec<ColumnId>),
    /// `GROUPING(...)` of the keys in these places.
    Grouping(Vec<usize>),
}

impl Converter<'_> {
    pub(super) fn aggregate(&mut self, node: &df::Aggregate) -> Result<(Rel, Vec<Typed>)> {
        let mut input = self.plan(&node.input)?;
        let (keys, sets) = match node.group_expr.as_slice() {
            [Expr::GroupingSet(all @ GroupingSet::GroupingSets(sets))] => (all.distinct_expr(), Some(sets)),
            keys => (keys.iter().collect(), None),
        };
        let mut values: Vec<Typed> =
            keys.iter().map(|key| self.expr(key, &mut input)).collect::<Result<_>>()?;
        let definitions: Vec<Scalar> = values.iter().map(|value| value.scalar.clone()).collect();
        let columns = Some(self.keys(&mut input.rel, &mut values)?).filter(|_| sets.is_none());
        let calls = node.aggr_expr.iter().map(|call| {
            let mark = self.folding.mark();
            let made = self.call(call, &keys, columns.as_deref(), &mut input);
            Ok((made.map_err(|e| self.locate(e, call))?, self.folding.take(mark)))
        });
        let (calls, constants): (Vec<Call>, Vec<_>) = calls.collect::<Result<_>>()?;
        let wait_for = |folding: &mut Folding, values: &[Typed]| {
            values[keys.len()..].iter().zip(&constants).for_each(|(total, own)| folding.wait_for(total, own))
        };
        let Some(sets) = sets else {
            let (mut rel, mut values) = self.group(input.rel, values, &vec![true; keys.len()], &calls);
            // `GROUPING` is zero, but in a list PostgreSQL takes it for a column.
            for value in values.iter_mut().filter(|value| value.scalar.as_number().is_some()) {
                self.materialize(&mut rel, std::slice::from_mut(value));
            }
            wait_for(&mut self.folding, &values);
            return Ok((rel, values));
        };

        let mut branches = Vec::new();
        for set in sets {
            let present: Vec<bool> = keys.iter().map(|key| set.contains(key)).collect();
            let (rel, values) = self.group(input.rel.clone(), values.clone(), &present, &calls);
            let (rel, names) = rel.duplicate(&mut self.ids);
            branches.push((
                rel,
                values.into_iter().map(|x| Typed { scalar: x.scalar.rename(&names), ..x }).collect(),
            ));
            self.ids.check_budget()?;
        }
        let (rel, mut values) = self.union_of(branches)?;
        wait_for(&mut self.folding, &values);
        self.note_derived_keys(&keys, definitions, &values)?;
        // DataFusion has a column of its own here, which nothing reads.
        values.insert(keys.len(), Scalar::null(Type::Integer).into());
        Ok((rel, values))
    }

    /// If a key of grouping sets can be computed from other keys, an expression may read either it or them, and the two are
    /// NULL in different rows. PostgreSQL decides by its own form of each, in which `n::int` may be `n`, `NOT` has
    /// moved inward and `AND`s are merged. So such a key is taken only in its own spelling.
    fn note_derived_keys(
        &mut self,
        keys: &[&Expr],
        definitions: Vec<Scalar>,
        outputs: &[Typed],
    ) -> Result<()> {
        fn in_terms_of(value: Scalar, others: &BTreeMap<&Scalar, &Scalar>) -> Scalar {
            match others.get(&value) {
                Some(&output) => output.clone(),
                None => value.map_children(&mut |child| in_terms_of(child, others)),
            }
        }
        let definitions: Vec<Scalar> = definitions.into_iter().map(simplify).collect();
        let columns: ColumnSet = outputs.iter().flat_map(|output| output.scalar.columns()).collect();
        let is_copy = |key: &Expr| matches!(key, Expr::ScalarFunction(call) if call.name() == "copy");
        let is_constant = |place: usize| definitions[place].columns().is_empty();
        let originals = || (0..keys.len()).filter(|&it| !is_copy(keys[it]));
        for place in originals().filter(|&place| !matches!(keys[place], Expr::Column(_))) {
            // It names a column and yet is constant. PostgreSQL may see that too, and then reads no key for it
            // but in its own output.
            if is_constant(place) {
                let is_late =
                    |it: &Expr| matches!(it, Expr::ScalarFunction(call) if LATE_CALLS.contains(&call.name()));
                if keys[place].exists(|part| Ok(is_late(part))).unwrap_or(true) {
                    return Err(respelled_key());
                }
                self.derived_keys.insert(outputs[place].scalar.as_column().ok_or_else(respelled_key)?.into());
                continue;
            }
            let others = originals().filter(|&other| other != place && !is_constant(other));
            let others = others.map(|other| (&definitions[other], &outputs[other].scalar)).collect();
            let derived = in_terms_of(definitions[place].clone(), &others);
            if !derived.reads_only(&columns) {
                continue;
            }
            if derived.as_column().is_some() {
                return Err(respelled_key());
            }
            if derived.ty() == Type::Boolean {
                self.derived_keys.insert(!outputs[place].scalar.clone());
            }
            self.derived_keys.insert(derived);
        }
        Ok(())
    }

    /// Whether `value` has one of the `derived_keys` in it, or joins such a condition with others.
    pub(super) fn respells_key(&self, value: &Scalar) -> bool {
        let mut is_found = false;
        if !self.derived_keys.is_empty() {
            simplify(value.clone()).walk(&mut |node| {
                is_found |= self.derived_keys.contains(node)
                    || matches!(node, Scalar::And(terms) | Scalar::Or(terms) if terms.iter().any(|it| self.is_derived_condition(it)));
            });
        }
        is_found
    }

    /// Whether `value` is the column of a Boolean key that can be computed from other keys.
    pub(super) fn is_derived_condition(&self, value: &Scalar) -> bool {
        value.as_column().is_some() && self.derived_keys.contains(&!value.clone())
    }

    /// Groups by the `keys` that are `present`. The others come out as NULL.
    fn group(
        &mut self,
        mut input: Rel,
        mut values: Vec<Typed>,
        present: &[bool],
        calls: &[Call],
    ) -> (Rel, Vec<Typed>) {
        let (mut keys, mut aggregates) = (Vec::new(), Vec::new());
        for (value, &present) in values.iter_mut().zip(present) {
            match value.scalar.as_column().filter(|_| present) {
                Some(key) if !keys.contains(&key) => keys.push(key),
                Some(_) => {}
                None => value.scalar = Scalar::null(value.scalar.ty()),
            }
        }
        for call in calls {
            values.push(match call {
                Call::Grouping(places) => Scalar::integer(
                    places.iter().fold(0, |bits, &place| 2 * bits + i128::from(!present[place])),
                )
                .into(),
                Call::DistinctRows(columns) => {
                    let (number, id) = (self.ids.fresh(Type::Integer), self.ids.fresh(Type::Integer));
                    let mut partition = keys.clone();
                    partition.extend(ColumnSet::from_iter(
                        columns.iter().copied().filter(|id| !keys.contains(id)),
                    ));
                    let functions = vec![(number, WindowFunction::RowNumber)];
                    input = Rel::Window { input: Box::new(input), partition, order: Vec::new(), functions };
                    let is_first = Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1));
                    let filter =
                        Scalar::all([is_first].into_iter().chain(columns.last().map(|&id| id.into())));
                    aggregates.push((id, Aggregate { filter, ..Aggregate::count_rows() }));
                    Number { scalar: id.into(), ty: NumberType::BigInt }.into()
                }
                Call::Formula(formula) => {
                    aggregates.extend(formula.aggregates.iter().cloned());
                    formula.value.clone()
                }
            });
        }
        (input.aggregate(keys, aggregates), values)
    }

    /// The `columns` are those of the `keys`, unless they make grouping sets.
    fn call(
        &mut self,
        expr: &Expr,
        keys: &[&Expr],
        columns: Option<&[ColumnId]>,
        input: &mut Input,
    ) -> Result<Call> {
        let Expr::AggregateFunction(call) = expr else { return Err(SqlError::unsupported("this aggregate")) };
        let (name, call) = (call.func.name(), &call.params);
        if name == "grouping" {
            let places: Option<Vec<_>> =
                call.args.iter().map(|x| keys.iter().position(|key| *key == x)).collect();
            let places = places.filter(|places| (1..32).contains(&places.len()));
            return places
                .map(Call::Grouping)
                .ok_or_else(|| SqlError::new("GROUPING takes keys of the GROUP BY"));
        }
        if let ("count", true, [_, members @ ..]) = (name, call.distinct, call.args.as_slice())
            && !members.is_empty()
        {
            let mut values = self.exprs(members, input)?;
            values.push(call.filter.as_ref().map_or(Ok(Scalar::TRUE), |x| self.condition(x, input))?.into());
            self.keys(&mut input.rel, &mut values)?;
            return Ok(Call::DistinctRows(
                values.iter().filter_map(|value| value.scalar.as_column()).collect(),
            ));
        }
        if matches!(name, "string_agg" | "arg_min" | "arg_max" | "mode") {
            let filter =
                call.filter.as_ref().map_or(Ok(Scalar::TRUE), |filter| self.condition(filter, input))?;
            let arguments = self.exprs(&call.args, input)?;
            return match name {
                "string_agg" => self.string_agg(arguments, call.distinct, filter, columns, &mut input.rel),
                _ => self.pick(name, arguments, filter, columns, &mut input.rel),
            }
            .map(Call::Formula);
        }
        let formula = self.aggregate_call(name, &call.args, call.distinct, call.filter.as_deref(), input)?;
        Ok(Call::Formula(formula))
    }

    pub(super) fn aggregate_call(
        &mut self,
        name: &str,
        arguments: &[Expr],
        distinct: bool,
        filter: Option<&Expr>,
        input: &mut Input,
    ) -> Result<Formula> {
        let filter = filter.map_or(Ok(Scalar::TRUE), |filter| self.condition(filter, input))?;
        let outer_guards = self.guards.len();
        if arguments.iter().any(expr::has_subquery)
            && crate::decorrelate::is_harmless_guard(&filter, &input.rel)
        {
            self.guards.push(filter.clone());
        }
        let arguments = self.exprs(arguments, input)?;
        self.guards.truncate(outer_guards);
        if distinct {
            arguments.iter().try_for_each(Typed::check_comparable)?;
        }
        if statistics::handles(name) {
            if distinct {
                return Err(SqlError::unsupported(format!("DISTINCT in {name}")));
            }
            return statistics::call(name, exactly(arguments)?, filter, &mut self.ids);
        }
        if let ("sum" | "avg", [interval @ Typed { kind: Kind::Interval { months: 0, .. }, .. }]) =
            (name, &arguments[..])
        {
            let aggregate = if name == "sum" { intervals::total } else { intervals::mean };
            return aggregate(interval, distinct, filter, &mut self.ids);
        }
        let is_descending =
            name == "percentile_cont" && arguments.last().is_some_and(|it| it.scalar == Scalar::TRUE);
        let (function, Typed { scalar: mut argument, kind }) = function(name, arguments)?;
        let distinct = distinct && !matches!(function, AggregateFunction::Min | AggregateFunction::Max);
        let kind = if matches!(kind, Kind::Null | Kind::Literal) { Kind::Plain } else { kind };
        // Floats round alike on either side of zero.
        if is_descending {
            argument = numbers::negate(argument);
        }
        let aggregate = Aggregate { function, argument, distinct, filter };
        let id = self.ids.fresh(aggregate.ty());
        let scalar =
            if is_descending { numbers::negate(id.into()) } else { rounded(name, function, id, kind) };
        Ok(Formula { aggregates: vec![(id, aggregate)], value: Typed { scalar, kind } })
    }
}

pub(super) fn respelled_key() -> SqlError {
    SqlError::unsupported("a key of grouping sets that can be computed from other keys, in this spelling")
        .help("compute the keys in a subquery, and group by its columns")
}

/// What SQL makes of the exact aggregate in the column `id`.
fn rounded(name: &str, function: AggregateFunction, id: ColumnId, kind: Kind) -> Scalar {
    use AggregateFunction::*;
    let (exact, is_root) = (Scalar::from(id), name.starts_with("stddev"));
    let numeric = |operation, scale| Scalar::Call(Function::Numeric(operation), vec![exact.clone(), scale]);
    match (function, kind) {
        (Variance { .. }, _) if kind.is_float() && is_root => {
            Scalar::Call(Function::Sqrt, vec![exact.nearest_float()])
        }
        (Sum | Avg | Variance { .. }, _) if kind.is_float() => exact.nearest_float(),
        (Avg, _) => numeric(Numeric::Mean, scales::of(&exact)),
        (Variance { .. }, _) => {
            let of_squares = scales::of(&exact).arithmetic(Arithmetic::Multiply, Scalar::integer(2));
            numeric(if is_root { Numeric::Deviation } else { Numeric::Variance }, of_squares)
        }
        _ => exact,
    }
}

/// The function, and its argument with the kind of its result.
pub(super) fn function(name: &str, arguments: Vec<Typed>) -> Result<(AggregateFunction, Typed)> {
    use AggregateFunction::*;
    if name.starts_with("percentile_") {
        let [fraction, value, descending] = exactly(arguments)?;
        let (fraction, descending) = (self::fraction(fraction)?, descending.scalar == Scalar::TRUE);
        if name == "percentile_disc" {
            refuse_if_rounded_up(fraction)?;
            value.check_typed()?;
            return Ok((PercentileDisc { fraction, descending }, value));
        }
        return Ok((PercentileCont { fraction }, ordered_as_float(value.widened().number()?)));
    }
    let [value] = exactly(arguments)?;
    let value = if matches!(name, "min" | "max" | "sum") { value } else { value.widened() };
    let function = match name {
        "count" => return Ok((Count, Number { scalar: value.scalar, ty: NumberType::BigInt }.into())),
        "min" => return Ok((Min, value)),
        "max" => return Ok((Max, value)),
        "bool_and" | "every" => return Ok((Min, value.expect(Type::Boolean)?.into())),
        "bool_or" => return Ok((Max, value.expect(Type::Boolean)?.into())),
        "sum" => Sum,
        "avg" => Avg,
        "median" => {
            let fraction = Fraction { numerator: 1, denominator: 2 };
            return Ok((PercentileCont { fraction }, ordered_as_float(value.number()?)));
        }
        "var_pop" | "var_samp" | "variance" => Variance { sample: name != "var_pop" },
        "stddev_pop" | "stddev_samp" | "stddev" => Variance { sample: name != "stddev_pop" },
        _ => return Err(SqlError::unsupported(format!("{name} here"))),
    };
    if value.is_untyped() && !matches!(function, Sum | Avg) {
        return Ok((function, numbers::call("as double", vec![value])?.into()));
    }
    value.check_typed()?;
    let Number { scalar, ty } = value.number()?;
    let ty = match function {
        Sum if ty <= NumberType::Integer => NumberType::BigInt,
        Sum => ty.max(NumberType::Numeric),
        _ => ty.of_quotient(),
    };
    Ok((function, Number { scalar, ty }.into()))
}

/// A continuous percentile makes floats of the two values that it takes. Rounding keeps their order, so it can wait.
fn ordered_as_float(value: Number) -> Typed {
    let scalar = match value.scalar {
        Scalar::Call(Function::Float, mut of) if of[0].ty() != Type::Double => of.remove(0),
        other => other,
    };
    Number { scalar, ty: value.ty.max(NumberType::Float) }.into()
}

/// PostgreSQL multiplies the number of rows by the nearest float. That of 0.55 is so far above it that, of 100
/// values, it takes the 56th. And a fraction of many digits can be so near a boundary that its float is across it.
fn refuse_if_rounded_up(Fraction { numerator, denominator }: Fraction) -> Result<()> {
    const MILLION: u64 = 1_000_000;
    // It cannot happen if the float's relative excess is at most 2^-54.
    let is_rounded_up = |millionths: u64| {
        let (numerator, denominator) = (millionths as f64, MILLION as f64);
        (numerator / denominator).mul_add(denominator, -numerator) > numerator * f64::EPSILON / 4.0
    };
    let scaled = u128::from(numerator) * u128::from(MILLION);
    let millionths = (scaled / u128::from(denominator)) as u64;
    if scaled % u128::from(denominator) == 0 && !is_rounded_up(millionths) {
        return Ok(());
    }
    let below = (0..=millionths).rfind(|&it| !is_rounded_up(it)).unwrap_or(0);
    let help = format!("PostgreSQL's answer turns on a rounding error; write 0.{below:06}");
    Err(SqlError::unsupported(format!("PERCENTILE_DISC({})", numerator as f64 / denominator as f64))
        .help(help))
}

fn fraction(value: Typed) -> Result<Fraction> {
    let value = simplify(value.number()?.scalar).unconverted().clone();
    let exact = || {
        let denominator = 10_u64.checked_pow(value.ty().scale()?.into())?;
        let numerator = value.as_number()?.try_into().ok().filter(|&numerator| numerator <= denominator)?;
        Some(Fraction { numerator, denominator })
    };
    exact().ok_or_else(|| SqlError::new("a percentile must be a constant from 0 to 1"))
}
