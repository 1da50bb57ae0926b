//! Finds the constants that PostgreSQL works out while it plans, and that may fail.
//!
//! It works out every call of constants, but for those in a branch that a constant has decided against, and those in
//! an output that nothing reads. So the constants of an output wait with its column, and count wherever that is read.
//!
//! In doubt, the query is answered. So a constant column of a subquery may decide against a branch, but makes none fail.

use datafusion_common::ScalarValue;
use datafusion_common::tree_node::TreeNode;

use super::*;
use crate::bind::LATE_CALLS;
use crate::failing_constants::plain_error;

/// What has been found in a query so far.
#[derive(Default)]
pub(super) struct Folding {
    /// The conditions on constants under which the expression in hand is kept.
    pub branches: Vec<Scalar>,
    found: Vec<Found>,
    /// Those that count once a column is read.
    waiting: BTreeMap<ColumnId, BTreeSet<Found>>,
    /// The literals that PostgreSQL puts in the place of columns, since it merges their subquery into its reader.
    /// `None` is for a constant whose value is not followed.
    literals: BTreeMap<ColumnId, Option<Scalar>>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Found {
    constant: FailingConstant,
    planned: Planned,
}

/// When PostgreSQL plans the query that has a constant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Planned {
    WithItsReader,
    /// Only if the expression around it still needs that.
    Apart,
    /// It is all that a `FROM` reads, or an operand of such a union, and is planned only if the `WHERE` can be true.
    AfterWhere,
}

/// The constants of a query that is converted once for all its uses.
#[derive(Default)]
pub(crate) struct OfQuery {
    of_rows: Vec<Found>,
    of_outputs: Vec<Vec<Found>>,
}

impl Folding {
    /// Stands for the present, so that what is found from now on can be told apart.
    pub fn mark(&self) -> usize {
        self.found.len()
    }

    /// Takes away what has been found since the `mark`.
    pub fn take(&mut self, mark: usize) -> Vec<Found> {
        self.found.split_off(mark)
    }

    /// Lets these constants count only where `output` is read.
    pub fn wait_for(&mut self, output: &Typed, found: &[Found]) {
        for column in found.first().map(|_| output.scalar.columns()).unwrap_or_default() {
            self.waiting.entry(column).or_default().extend(found.iter().cloned());
        }
    }

    /// The constants that wait for `output`.
    pub fn of(&self, output: &Typed) -> Vec<Found> {
        output.scalar.columns().iter().filter_map(|id| self.waiting.get(id)).flatten().cloned().collect()
    }

    pub fn read(&mut self, outputs: &[Typed]) {
        outputs.iter().for_each(|output| self.add(self.of(output)));
    }

    /// PostgreSQL works out even the unread `outputs` of a query that it merges into a union. A subquery of its `FROM` that
    /// is planned by itself still drops those that nothing reads.
    pub fn read_merged(&mut self, outputs: &[Typed]) {
        for output in outputs {
            self.add(self.of(output).into_iter().filter(|found| found.planned != Planned::AfterWhere));
        }
    }

    fn add(&mut self, all: impl IntoIterator<Item = Found>) {
        for mut found in all {
            let FailingConstant { only_if, value } = &mut found.constant;
            *only_if = simplify(Scalar::all(self.branches.iter().chain([&*only_if]).cloned()));
            trefoil_budget::spend(value.as_ref().map_or(1, Scalar::size));
            if *only_if != Scalar::FALSE {
                self.found.push(found);
            }
        }
    }

    /// Notes the `value` of a call, whose operands were begun at the `mark`.
    pub fn note_call(&mut self, expr: &Expr, value: &Typed, mark: usize) {
        let has_subquery = self.found[mark..].iter().any(|found| found.planned != Planned::WithItsReader);
        if has_subquery && self.known(&[expr], &value.scalar).is_some() {
            let operands = self.take(mark);
            self.found.extend(operands.into_iter().filter(|found| found.planned == Planned::WithItsReader));
        }
        let mut values = Vec::new();
        // No column stands for its literal here.
        if (has_subquery || value.scalar.can_fail())
            && let Some(known) = Folding::default().known(&[expr], &value.scalar)
        {
            values.extend(failing_parts(&simplify(known)).into_iter().cloned().map(Some));
        }
        values.extend(self.overflows(expr, value).then_some(None));
        let constants = values.into_iter().map(|value| FailingConstant { only_if: Scalar::TRUE, value });
        self.add(constants.map(|constant| Found { constant, planned: Planned::WithItsReader }));
    }

    /// Whether the `value` of a call is a constant that is too large for its integer type or its declared digits.
    fn overflows(&self, expr: &Expr, value: &Typed) -> bool {
        let (Expr::ScalarFunction(call), Kind::Number(ty)) = (expr, value.kind) else { return false };
        let range = match (call.name(), &call.args[..]) {
            ("of width", [_, Expr::Literal(ScalarValue::Int64(Some(digits)), _)]) => {
                10_i128.checked_pow(*digits as u32).map(|limit| 1 - limit..limit)
            }
            _ => ty.range(),
        };
        let units = || simplify(self.folded(value.scalar.clone())).as_number();
        range.is_some_and(|range| {
            value.scalar.columns().is_empty() && units().is_some_and(|units| !range.contains(&units))
        })
    }

    /// What follows is dropped, if it is known while planning whether `condition` is true, and that is not as `wanted`.
    pub fn branch(&mut self, made_of: &[&Expr], condition: &Scalar, wanted: bool) {
        // One term is enough to decide against it.
        if let (Scalar::And(terms), true) | (Scalar::Or(terms), false) = (condition, wanted) {
            return terms.iter().for_each(|term| self.branch(made_of, term, wanted));
        }
        let columns = self.folded(condition.clone()).columns();
        if !columns.is_empty() && columns.iter().all(|id| self.literals.contains_key(id)) {
            return self.branches.push(Scalar::FALSE);
        }
        // A call that is left for later may be in an operand that another has decided against.
        let chooses = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarFunction(call)
                if ["and", "or", "between", "case", "case of", "coalesce"].contains(&call.name())))
        };
        let is_whole = condition.columns().is_empty()
            && made_of.iter().all(|it| matches!(it.exists(chooses), Ok(false)));
        let made_of = if is_whole { made_of } else { &[] };
        let holds = |known: Scalar| simplify(known.choose(Scalar::boolean(wanted), Scalar::boolean(!wanted)));
        self.branches.extend(self.known(made_of, condition).map(holds).filter(|it| *it != Scalar::TRUE));
    }

    /// The later operands of `AND`, `OR` and `COALESCE` are dropped once a constant has decided.
    pub fn after_operand(&mut self, name: &str, operand: &Expr, value: &Scalar) {
        match (name, value.ty()) {
            ("or", Type::Boolean) => self.branch(&[operand], value, false),
            ("and", Type::Boolean) => self.branch(&[operand], &!value.clone(), false),
            ("coalesce", _) => self.branch(&[operand], &value.clone().is_null(), true),
            _ => {}
        }
    }

    /// `value` as a constant, if it is one to PostgreSQL's planner.
    fn known(&self, made_of: &[&Expr], value: &Scalar) -> Option<Scalar> {
        let known = Some(self.folded(value.clone())).filter(|known| known.columns().is_empty())?;
        // The text of a date depends on a setting.
        let mut spells_date = false;
        value.walk(&mut |part| {
            spells_date |= matches!(part, Scalar::Cast(from, Type::Text) if from.ty() == Type::Date)
        });
        let is_late = |part: &Expr| {
            matches!(part, Expr::ScalarFunction(call) if LATE_CALLS.contains(&call.name())
                && (spells_date || !["||", "as text"].contains(&call.name())))
        };
        made_of.iter().all(|expr| matches!(expr.exists(|part| Ok(is_late(part))), Ok(false))).then_some(known)
    }

    /// Simplifies only what has a literal operand. `CASE WHEN n > 0 THEN 0 ELSE 0 END` is no constant to PostgreSQL.
    fn folded(&self, value: Scalar) -> Scalar {
        let value = value.map_children(&mut |child| self.folded(child));
        let is_literal = |it: &Scalar| matches!(it, Scalar::Literal(..));
        let can_fold = match &value {
            Scalar::Column(id) => return self.literals.get(id).cloned().flatten().unwrap_or(value),
            Scalar::Call(Function::ScaleOf, of) if of[0].columns().is_empty() => return scales::of(&of[0]),
            Scalar::Case { branches, .. } => branches.iter().any(|(when, _)| is_literal(when)),
            _ => value.children().into_iter().any(is_literal),
        };
        if can_fold { normalize::step(value) } else { value }
    }

    /// `Some` for a constant output, with its literal if a copy of it is cheap and means the same.
    pub fn literal(&self, value: &Typed) -> Option<Option<Scalar>> {
        let is_plain = matches!(value.kind, Kind::Plain | Kind::Literal)
            || matches!(value.kind, Kind::Number(ty) if ty <= NumberType::Numeric);
        let folded = self.folded(value.scalar.clone());
        let is_constant = folded.columns().iter().all(|id| self.literals.contains_key(id));
        is_constant.then(|| Some(folded).filter(|it| is_plain && matches!(it, Scalar::Literal(..))))
    }

    /// Notes what [`Self::literal`] said of these `outputs`, before they became columns.
    pub fn note_literals(&mut self, outputs: &[Typed], literals: Vec<Option<Option<Scalar>>>) {
        for (output, literal) in outputs.iter().zip(literals) {
            let Some(literal) = literal else { continue };
            match output.scalar.as_column() {
                Some(id) => _ = self.literals.insert(id, literal),
                None => output
                    .scalar
                    .columns()
                    .into_iter()
                    .for_each(|id| _ = self.literals.entry(id).or_default()),
            }
        }
    }

    /// To what reads these `outputs`, they are mere columns.
    pub fn set_apart(&mut self, outputs: &[Typed]) {
        for id in outputs.iter().flat_map(|output| output.scalar.columns()) {
            self.literals.remove(&id);
        }
        self.change(self.mark(), outputs, |found| found.planned = Planned::Apart);
    }

    /// The subquery that was begun at the `mark`, and has these `outputs`, is `planned` so.
    pub fn end_subquery(&mut self, mark: usize, outputs: &[Typed], planned: Planned) {
        self.set_apart(outputs);
        self.change(mark, outputs, |found| found.planned = planned);
    }

    /// The same for a `query` in `FROM` or in a union that is planned by itself. A `UNION ALL` then keeps all its outputs.
    pub fn end_unmerged(&mut self, query: &LogicalPlan, mark: usize, outputs: &[Typed], planned: Planned) {
        if is_union_all(query) {
            self.read(outputs);
        }
        self.end_subquery(mark, outputs, planned);
    }

    /// Both sides of the join that was begun at the `mark` are planned, whatever its conditions.
    pub fn end_join(&mut self, mark: usize, outputs: &[Typed]) {
        self.change(mark, outputs, |found| found.planned = found.planned.min(Planned::Apart));
    }

    /// Notes a `term` of the `WHERE` of the `FROM` that was begun at the `mark`.
    pub fn note_where(&mut self, mark: usize, outputs: &[Typed], expr: &Expr, term: &Scalar) {
        let branches = self.branches.len();
        self.branch(&[expr], term, true);
        let conditions = self.branches.split_off(branches);
        if conditions.is_empty() {
            return;
        }
        self.change(mark, outputs, |Found { constant: FailingConstant { only_if, .. }, planned }| {
            if *planned == Planned::AfterWhere {
                *only_if = simplify(Scalar::all(conditions.iter().chain([&*only_if]).cloned()));
            }
        });
    }

    /// Changes what has been found since the `mark`, and what waits for these `outputs`.
    fn change(&mut self, mark: usize, outputs: &[Typed], change: impl Fn(&mut Found)) {
        self.found[mark..].iter_mut().for_each(&change);
        for id in outputs.iter().flat_map(|output| output.scalar.columns()) {
            if let Some(waiting) = self.waiting.get_mut(&id) {
                let mut all = Vec::from_iter(std::mem::take(waiting));
                all.iter_mut().for_each(&change);
                waiting.extend(all);
            }
        }
    }

    /// Takes away the constants of the query that was begun at the `mark`.
    pub fn take_query(&mut self, mark: usize, outputs: &[Typed]) -> OfQuery {
        let of_rows = Vec::from_iter(BTreeSet::from_iter(self.take(mark)));
        OfQuery { of_rows, of_outputs: outputs.iter().map(|output| self.of(output)).collect() }
    }

    /// Notes a use of that query.
    pub fn use_query(&mut self, query: &OfQuery, outputs: &[Typed]) {
        self.add(query.of_rows.iter().cloned());
        outputs.iter().zip(&query.of_outputs).for_each(|(output, found)| self.wait_for(output, found));
    }

    /// Raises the errors that are plain, in a query with these `outputs`. Returns the constants that need a circuit.
    pub fn finish(&mut self, outputs: &[Typed]) -> Result<Vec<FailingConstant>> {
        self.read(outputs);
        let mut seen = BTreeSet::new();
        let constants =
            self.found.iter().map(|found| &found.constant).filter(|&constant| seen.insert(constant));
        let checked = |constant: &FailingConstant| match constant.error(plain_error) {
            Some(error) => Err(SqlError::new(error)),
            None => Ok(constant.clone()),
        };
        constants.map(checked).collect()
    }
}

impl OfQuery {
    /// No table may hold a constant that is too large for its type.
    pub(super) fn check_ranges(&self) -> Result<()> {
        let all = self.of_rows.iter().chain(self.of_outputs.iter().flatten()).map(|found| &found.constant);
        let error = all.filter(|it| it.value.is_none()).find_map(|it| it.error(plain_error));
        error.map_or(Ok(()), |error| Err(SqlError::new(error)))
    }
}

/// The parts of a constant that may fail, operands first. One that chooses among its operands stays whole.
fn failing_parts(value: &Scalar) -> Vec<&Scalar> {
    if !value.is_strict() {
        return Vec::from_iter(value.can_fail().then_some(value));
    }
    let operands = value.arguments().into_iter().flat_map(failing_parts);
    operands.chain(value.can_fail_itself().then_some(value)).collect()
}

/// Whether PostgreSQL merges this subquery of `FROM` into the query that reads it. A `UNION ALL` counts as merged, since it
/// notes by itself which of its operands are not.
pub(super) fn is_merged(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Projection(_) | Filter(_) => is_merged(plan.inputs()[0]),
        Values(rows) => rows.values.len() == 1,
        Join(join) => !matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti),
        _ => matches!(plan, TableScan(_) | EmptyRelation(_) | SubqueryAlias(_) | Subquery(_) | Union(_)),
    }
}

/// Whether PostgreSQL merges this operand of a `UNION ALL` into the union's reader. It must have no `WHERE` and no join,
/// even once its own subqueries are merged into it.
pub(super) fn is_plain_operand(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Projection(projection) => is_plain_operand(&projection.input),
        SubqueryAlias(table) => !is_merged(&table.input) || is_plain_operand(&table.input),
        Filter(_) | Join(_) => false,
        _ => is_merged(plan),
    }
}

/// Whether this operand of a `UNION ALL` is a `UNION`, an `INTERSECT` or an `EXCEPT`, or has one among its own.
pub(super) fn has_other_set_operation(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Union(union) => union.inputs.iter().any(|input| has_other_set_operation(input)),
        Distinct(df::Distinct::All(input)) => matches!(**input, Union(_)),
        Join(join) => matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti),
        _ => false,
    }
}

/// Whether this side of a join is at most one row of constants, with which PostgreSQL makes no join.
pub(super) fn is_constant_row(plan: &LogicalPlan) -> bool {
    is_merged(plan)
        && !matches!(plan, LogicalPlan::TableScan(_) | LogicalPlan::Union(_))
        && plan.inputs().into_iter().all(is_constant_row)
}

fn is_union_all(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Projection(_) | Sort(_) | Limit(_) => is_union_all(plan.inputs()[0]),
        _ => matches!(plan, Union(_)),
    }
}

/// Whether PostgreSQL keeps the outputs of this subquery, though it is only asked whether there is a row.
pub(super) fn keeps_outputs(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Projection(_) | Filter(_) | Distinct(_) | Sort(_) | Limit(_) => keeps_outputs(plan.inputs()[0]),
        Aggregate(aggregate) => !aggregate.aggr_expr.is_empty(),
        _ => matches!(plan, Window(_) | Union(_)),
    }
}
