//! The few kinds of expression that a respelled query has: columns, literals and calls.

use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_common::{Column, ScalarValue, Span};

use super::typed::{MAX_SCALE, compare, exactly, unify};
use super::*;

/// The casts that take a text only if it is a literal, or is always NULL.
const CASTS_OF_NO_TEXT: [&str; 7] =
    ["as boolean", "as double", "as numeric", "as real", "as timestamp", "date", "interval"];

/// The most nodes in one expression, some of whose operands have been copied.
const MAX_SIZE: usize = 200_000;

/// The most patterns in a public column.
const MAX_PATTERNS: usize = 500;

impl Converter<'_> {
    /// The value of `expr` in each row of `input`. Its subqueries are joined to `input`.
    pub(super) fn expr(&mut self, expr: &Expr, input: &mut Input) -> Result<Typed> {
        let (mark, branches) = (self.folding.mark(), self.folding.branches.len());
        let value = match expr {
            Expr::Alias(alias) => self.expr(&alias.expr, input),
            Expr::Column(column) => lookup([&input.row], column),
            Expr::OuterReferenceColumn(_, column) => lookup(self.outer.iter().rev(), column),
            Expr::Literal(value, _) => literal(value),
            Expr::ScalarFunction(call) => match (call.name(), call.args.as_slice()) {
                ("unused", [Expr::Exists(cte)]) => {
                    self.check_unused(&cte.subquery.subquery).map(|()| Scalar::TRUE.into())
                }
                (name, [Expr::Exists(body), _digest, operands @ ..]) => {
                    self.subquery(name, &body.subquery.subquery, operands, input, false)
                }
                (
                    name @ ("like" | "ilike" | "regexp" | "similar" | "starts_with" | "ends_with"),
                    arguments @ [_, _, ..],
                ) => self.exprs(arguments, input).and_then(|arguments| self.pattern_match(name, arguments)),
                (name @ ("+" | "-"), [start, Expr::ScalarFunction(product)])
                | (name @ "+", [Expr::ScalarFunction(product), start])
                    if product.name() == "*"
                        && !has_subquery(expr)
                        && let Some(later) = self.months_later(name, start, &product.args, input) =>
                {
                    Ok(later)
                }
                ("using", arguments) => {
                    self.exprs(arguments, input).and_then(|arguments| self.using(arguments))
                }
                ("coalesce", arguments) if arguments.iter().any(has_subquery) => {
                    self.coalesce(arguments, input)
                }
                (name @ ("and" | "or"), terms) if terms.iter().any(has_subquery) => {
                    self.connective(name, terms, input)
                }
                (name @ ("||" | "concat" | "as text"), arguments) => self.of_texts(name, arguments, input),
                ("case", arguments) => self.case(None, arguments, input),
                ("case of", [operand, arguments @ ..]) => self.case(Some(operand), arguments, input),
                (name, arguments) => self.arguments(name, arguments, input).and_then(|mut arguments| {
                    if CASTS_OF_NO_TEXT.contains(&name)
                        && arguments.first().is_some_and(|it| self.is_null_text(it))
                    {
                        arguments[0] = literal(&ScalarValue::Null)?;
                    }
                    self.zone_use.note_call(expr, &arguments, self.text);
                    let is_text = |it: &Typed| !it.is_untyped() && it.scalar.ty() == Type::Text;
                    let reads_text =
                        CASTS_OF_NO_TEXT.contains(&name) && arguments.first().is_some_and(is_text);
                    calls::call(name, arguments).map_err(|error| match reads_text {
                        true if error.message.ends_with("but found text") => {
                            SqlError::unsupported("this cast of a text that is no quoted literal")
                        }
                        _ => error,
                    })
                }),
            },
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => {
                Err(SqlError::new("an aggregate or a window function cannot stand here"))
            }
            other => Err(SqlError::unsupported(other.variant_name())),
        };
        self.folding.branches.truncate(branches);
        if let (Expr::ScalarFunction(call), Ok(value)) = (expr, &value)
            && ["case", "case of", "coalesce", "greatest", "least", "widened"].contains(&call.name())
        {
            self.zone_use.note_merge(value.kind);
        }
        match value {
            Ok(value) if value.scalar.size() > MAX_SIZE => Err(SqlError::too_complex()),
            Ok(value) if self.respells_key(&value.scalar) => {
                Err(self.locate(grouping::respelled_key(), expr))
            }
            Err(error) if error.cause == crate::Cause::UntypedNull => {
                self.last_error = self.last_error.take().or(Some(self.locate(error, expr)));
                literal(&ScalarValue::Null)
            }
            Ok(value) => {
                match expr {
                    Expr::ScalarFunction(_) => self.folding.note_call(expr, &value, mark),
                    Expr::Column(_) | Expr::OuterReferenceColumn(..) => {
                        self.folding.read(std::slice::from_ref(&value))
                    }
                    _ => {}
                }
                self.zone_use.note_value(&value);
                self.note_place(&value.scalar, expr);
                Ok(value)
            }
            Err(error) => Err(self.locate(error, expr)),
        }
    }

    /// See [`dates::months_later`]. Any error is for the usual way to report.
    fn months_later(
        &mut self,
        sign: &str,
        start: &Expr,
        factors: &[Expr],
        input: &mut Input,
    ) -> Option<Typed> {
        // Nothing else may be converted twice, or nested products would be so at each level.
        let is_interval = |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.name() == "interval");
        let is_flat = |it: &Expr| it.exists(|part| Ok(is_interval(part))).is_ok_and(|found| !found);
        let [count, unit] = factors else { return None };
        let [count, unit] = if is_interval(unit) { [count, unit] } else { [unit, count] };
        (is_interval(unit) && is_flat(count) && is_flat(start)).then_some(())?;
        let [start, count, unit] = [start, count, unit].map(|it| self.expr(it, input).ok());
        dates::months_later(start?, sign == "-", count?, &unit?)
    }

    /// As [`Self::exprs`], but one output may be a constant key of grouping sets, which nothing else may read.
    /// Each comes with the constants in it that may fail.
    pub(super) fn outputs(
        &mut self,
        exprs: &[Expr],
        input: &mut Input,
    ) -> Result<Vec<(Typed, Vec<folding::Found>)>> {
        fn unwrapped(expr: &Expr) -> &Expr {
            match expr {
                Expr::Alias(alias) => unwrapped(&alias.expr),
                Expr::ScalarFunction(call) if call.name() == "same" && call.args.len() == 1 => {
                    unwrapped(&call.args[0])
                }
                _ => expr,
            }
        }
        let mut shown = BTreeSet::new();
        let output = |expr: &Expr| {
            if let Expr::Column(column) = unwrapped(expr)
                && let Ok(value) = lookup([&input.row], column)
                && self.derived_keys.contains(&value.scalar)
                && value.scalar.as_column().is_some_and(|id| shown.insert(id))
            {
                return Ok((value, Vec::new()));
            }
            let mark = self.folding.mark();
            Ok((self.expr(expr, input)?, self.folding.take(mark)))
        };
        exprs.iter().map(output).collect()
    }

    pub(super) fn exprs(&mut self, exprs: &[Expr], input: &mut Input) -> Result<Vec<Typed>> {
        exprs.iter().map(|expr| self.expr(expr, input)).collect()
    }

    fn arguments(&mut self, name: &str, exprs: &[Expr], input: &mut Input) -> Result<Vec<Typed>> {
        let mut values = Vec::new();
        for expr in exprs {
            let value = self.expr(expr, input)?;
            self.folding.after_operand(name, expr, &value.scalar);
            values.push(value);
            if let ("between", [tested, low]) = (name, &values[..])
                && let Ok(is_above) = compare(Comparison::Ge, tested.clone(), low.clone())
            {
                self.folding.branch(&[], &!is_above, false);
            }
        }
        Ok(values)
    }

    /// An expression of which it only matters whether it is true.
    pub(super) fn condition(&mut self, expr: &Expr, input: &mut Input) -> Result<Scalar> {
        let value = match expr {
            Expr::ScalarFunction(call)
                if let [Expr::Exists(body), _digest, operands @ ..] = call.args.as_slice() =>
            {
                self.subquery(call.name(), &body.subquery.subquery, operands, input, true)
            }
            _ => self.expr(expr, input),
        };
        value
            .and_then(|value| value.expect(Type::Boolean))
            .map(simplify)
            .map_err(|error| self.locate(error, expr))
    }

    /// `arguments` are `when, then, when, then, ..., otherwise`.
    fn case(&mut self, operand: Option<&Expr>, arguments: &[Expr], input: &mut Input) -> Result<Typed> {
        let (outer_guards, mut conditions, mut values) = (self.guards.len(), Vec::new(), Vec::new());
        let written = operand;
        // An untyped operand is a text, whatever it is compared with.
        let operand = operand.map(|operand| self.expr(operand, input)).transpose()?.map(Typed::settled);
        for branch in arguments.chunks(2) {
            let [when, then] = branch else {
                values.push(self.expr(&branch[0], input)?);
                break;
            };
            let test = match &operand {
                Some(operand) => compare(Comparison::Eq, operand.clone(), self.expr(when, input)?)?,
                None => self.condition(when, input)?,
            };
            let (made_of, when) = (Vec::from_iter(written.into_iter().chain([when])), test);
            let branches = self.folding.branches.len();
            self.guards.push(when.clone());
            self.folding.branch(&made_of, &when, true);
            values.push(self.expr(then, input)?);
            self.folding.branches.truncate(branches);
            self.folding.branch(&made_of, &when, false);
            self.guards.pop();
            self.guards.push(when.clone().choose(Scalar::FALSE, Scalar::TRUE));
            conditions.push(when);
        }
        self.guards.truncate(outer_guards);
        let (mut values, kind) = unify(values)?;
        let otherwise = Box::new(values.pop().expect("a respelled CASE has an ELSE"));
        Ok(Typed {
            scalar: Scalar::Case { branches: conditions.into_iter().zip(values).collect(), otherwise },
            kind,
        })
    }

    /// An argument is evaluated only if those before it are NULL.
    fn coalesce(&mut self, arguments: &[Expr], input: &mut Input) -> Result<Typed> {
        let (outer_guards, mut values) = (self.guards.len(), Vec::new());
        for argument in arguments {
            let value = self.expr(argument, input)?;
            self.guards.push(value.scalar.clone().is_null());
            self.folding.after_operand("coalesce", argument, &value.scalar);
            values.push(value);
        }
        self.guards.truncate(outer_guards);
        calls::call("coalesce", values)
    }

    /// A term of an AND or an OR is evaluated only if none before it has decided.
    fn connective(&mut self, name: &str, terms: &[Expr], input: &mut Input) -> Result<Typed> {
        let (outer_guards, mut values) = (self.guards.len(), Vec::new());
        let columns = input.rel.columns();
        for term in terms {
            let value = self.expr(term, input)?.expect(Type::Boolean).map_err(|it| self.locate(it, term))?;
            // A guard that reads another subquery or an enclosing query would multiply the cost.
            if value.reads_only(&columns) && crate::decorrelate::is_harmless_guard(&value, &input.rel) {
                let decides = if name == "or" { value.clone() } else { !value.clone() };
                self.guards.push(decides.choose(Scalar::FALSE, Scalar::TRUE));
            }
            self.folding.after_operand(name, term, &value);
            values.push(value.into());
        }
        self.guards.truncate(outer_guards);
        calls::call(name, values)
    }

    /// The condition on a pair of columns that USING merges. Notes what is to change if the one that is kept lacks their common type.
    ///
    /// An inner join has a fourth argument. PostgreSQL then keeps a column that needs no cast, and of two `numeric`s that depends
    /// on whether they have a declared precision.
    fn using(&mut self, mut arguments: Vec<Typed>) -> Result<Typed> {
        let is_inner = arguments.split_off(3).pop().is_some();
        let [kept, other, number] = exactly(arguments)?;
        if let (true, Kind::Number(NumberType::Numeric), Kind::Number(theirs)) =
            (is_inner, kept.kind, other.kind)
            && !theirs.is_integer()
            && !theirs.is_float()
            && (theirs == NumberType::VaryingNumeric || kept.scalar.ty().scale() != other.scalar.ty().scale())
        {
            return Err(SqlError::unsupported("USING of numerics with different digits")
                .help("write the condition with ON"));
        }
        let (_, kind) = unify(vec![kept.clone(), other.clone()])?;
        self.zone_use.note_merge(kind);
        if (Typed { kind, ..other.clone() }).type_name() != kept.type_name() {
            let change = match kind {
                _ if is_inner => Merge::TakesOther,
                Kind::Number(NumberType::Integer) => Merge::AsInteger,
                _ => Merge::AsCommonType,
            };
            self.merges.insert(number.constant()?, change);
        }
        Ok(compare(Comparison::Eq, kept, other)?.into())
    }

    /// Whether it is a text that is always NULL, as a bare NULL is once it has left its `SELECT`.
    pub(super) fn is_null_text(&self, value: &Typed) -> bool {
        let listed = value.scalar.as_column().and_then(|id| self.texts.get(&id));
        listed.is_some_and(|texts| texts.iter().all(|text| *text == Constant::Null))
            || value.scalar.ty() == Type::Text && simplify(value.scalar.clone()) == Scalar::null(Type::Text)
    }

    /// A pattern must be constant. One that is made from a public column becomes a choice among constants.
    fn pattern_match(&self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let public =
            arguments[1].scalar.columns().into_iter().find_map(|id| Some((id, self.texts.get(&id)?)));
        let Some((column, texts)) = public.filter(|(_, texts)| texts.len() <= MAX_PATTERNS) else {
            return calls::call(name, arguments);
        };
        let mut branches = Vec::new();
        for text in
            texts.iter().chain([&Constant::Null]).map(|text| Scalar::Literal(text.clone(), Type::Text))
        {
            let mut arguments = arguments.clone();
            arguments[1].scalar = arguments[1].scalar.clone().inline(&[(column, text.clone())]);
            let is_chosen = Scalar::from(column).compare(Comparison::NotDistinct, text);
            branches.push((is_chosen, calls::call(name, arguments)?.scalar));
        }
        Ok(Scalar::Case { branches, otherwise: Box::new(Scalar::null(Type::Boolean)) }.into())
    }

    /// Notes that `value` was made of `expr`.
    pub(super) fn note_place(&mut self, value: &Scalar, expr: &Expr) {
        let mut places = std::mem::take(&mut self.places);
        places.note(value, || self.locate(SqlError::new(""), expr).span);
        self.places = places;
    }

    /// Marks the literal in `expr` that the error quotes, or else the stretch that holds its columns.
    pub(super) fn locate(&self, mut error: SqlError, expr: &Expr) -> SqlError {
        let mut spans = Vec::new();
        let visit = expr.apply(|node| {
            match node {
                Expr::Column(column) => spans.extend(column.spans().iter().copied()),
                Expr::Literal(ScalarValue::Utf8(Some(literal)), _) if error.span.is_none() => {
                    let quoted = format!("'{literal}'");
                    let start = error.message.contains(&quoted).then(|| self.text.find(&quoted)).flatten();
                    error.span = start.map(|start| start..start + quoted.len());
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        error.near(visit.ok().and_then(|_| Span::union_iter(spans)), self.text)
    }
}

fn lookup<'r>(rows: impl IntoIterator<Item = &'r Row>, column: &Column) -> Result<Typed> {
    let found = rows.into_iter().find_map(|row| row.values.get(row.names.maybe_index_of_column(column)?));
    found
        .cloned()
        .ok_or_else(|| SqlError::new("a subquery reads a column that its enclosing query has not grouped by"))
}

fn literal(value: &ScalarValue) -> Result<Typed> {
    Ok(match *value {
        ScalarValue::Null => Typed { scalar: Scalar::null(Type::Text), kind: Kind::Null },
        ScalarValue::Boolean(Some(value)) => Scalar::boolean(value).into(),
        ScalarValue::Int64(Some(value)) => {
            let ty = if i32::try_from(value).is_ok() { NumberType::Integer } else { NumberType::BigInt };
            Number { scalar: Scalar::integer(value.into()), ty }.into()
        }
        ScalarValue::UInt64(Some(value)) => {
            Number { scalar: Scalar::integer(value.into()), ty: NumberType::Numeric }.into()
        }
        ScalarValue::Decimal128(Some(units), _, scale) if scale <= MAX_SCALE as i8 => {
            let zeros = u32::from(scale.min(0).unsigned_abs());
            let units = 10_i128.checked_pow(zeros).and_then(|factor| units.checked_mul(factor));
            let units = units.ok_or_else(|| SqlError::unsupported("a number this large"))?;
            Scalar::Literal(Constant::Number(units), Type::Decimal { scale: scale.max(0) as u8 }).into()
        }
        ScalarValue::Utf8(Some(ref text)) if !text.contains('\0') => {
            Typed { scalar: Scalar::Literal(Constant::Text(text.clone()), Type::Text), kind: Kind::Literal }
        }
        _ => return Err(SqlError::unsupported(format!("the literal {value}"))),
    })
}

pub(super) fn conjuncts(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "and" => call.args.iter().flat_map(conjuncts).collect(),
        _ => vec![expr],
    }
}

pub(super) fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|node| Ok(matches!(node, Expr::Exists(_)))).unwrap_or(true)
}
