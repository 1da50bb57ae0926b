//! Calls of functions, aggregates and window functions.

use std::rc::Rc;

use postgres_types::Type;
use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, TrimWhereField, WindowType,
};

use super::expression::{Typed, strict, values_of};
use super::functions::{Body, FUNCTIONS};
use super::select::{Aggregate, Order, Stage, Window};
use super::value::Value;
use super::{Binder, Result, casts, plain_name};
use crate::types::{self, array_of, element_of};

impl Binder {
    pub(super) fn function(&mut self, expr: &Expr) -> Result<Typed> {
        let (name, arguments): (_, Vec<&Expr>) = match expr {
            Expr::Substring { expr, substring_from: Some(from), substring_for, shorthand, .. } => {
                let name = if *shorthand { "substr" } else { "substring" };
                (name, [expr, from].into_iter().chain(substring_for).map(|it| &**it).collect())
            }
            Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                (
                    name,
                    [&**expr]
                        .into_iter()
                        .chain(trim_what.as_deref())
                        .chain(trim_characters.iter().flatten())
                        .collect(),
                )
            }
            Expr::Function(call) if call.within_group.is_empty() && call.null_treatment.is_none() => {
                return self.call_by_name(&plain_name(&call.name), call);
            }
            other => return Err(other.to_string()),
        };
        self.exprs(arguments).and_then(|arguments| self.call(name, arguments))
    }

    fn call_by_name(&mut self, name: &str, call: &Function) -> Result<Typed> {
        let is_plain =
            |list: &FunctionArgumentList| list.duplicate_treatment.is_none() && list.clauses.is_empty();
        match (&call.args, &call.over, &call.filter) {
            (FunctionArguments::None, None, None) => self.call(name, Vec::new()),
            (FunctionArguments::Subquery(query), None, None) if name == "array" => self.array_of_rows(query),
            (FunctionArguments::List(list), None, filter)
                if overloads(name).any(|it| matches!(it.2, Body::Aggregate(_))) =>
            {
                self.aggregate(name, list, filter.as_deref())
            }
            (FunctionArguments::List(list), None, None) if is_plain(list) => {
                self.arguments(&list.args).and_then(|arguments| self.call(name, arguments))
            }
            (FunctionArguments::List(list), Some(WindowType::WindowSpec(window)), None)
                if list.args.is_empty() && window.window_name.is_none() =>
            {
                let ranking = ["row_number", "rank", "dense_rank"].iter().position(|known| *known == name);
                let ranking = ranking.ok_or_else(|| call.to_string())?;
                let (partition, order) = self.at_stage(Stage::Aggregates, |this| {
                    Ok((this.exprs(&window.partition_by)?, this.order(&window.order_by, Binder::expr)?))
                })?;
                self.add_window(Window { ranking, partition, order })
            }
            _ => Err(call.to_string()),
        }
    }

    pub(super) fn arguments(&mut self, arguments: &[FunctionArg]) -> Result<Vec<Typed>> {
        let bind = |argument: &FunctionArg| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => self.expr(value),
            other => Err(format!("the argument {other}")),
        };
        arguments.iter().map(bind).collect()
    }

    pub(super) fn call(&mut self, name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
        match (name, &mut arguments[..]) {
            ("coalesce", [_, ..]) => {
                let (choices, ty) = self.unify(arguments)?;
                let first = move || choices.iter().map(|it| (it.compute)()).find(|it| *it != Ok(Value::Null));
                return Ok(Typed::new(ty, move || first().unwrap_or(Ok(Value::Null))));
            }
            ("nullif", [value, other]) => {
                let [ty, _] = casts::compared(&value.ty, &other.ty)?;
                let operands =
                    vec![self.cast(value.clone(), &ty)?, self.operator("=", value.clone(), other.clone())?];
                return self
                    .apply(ty, operands, |_, it| Ok((!it[1].is_true()).then(|| it[0].clone()).into()));
            }
            ("concat", [_, ..]) => {
                let types: Vec<Type> = arguments.iter().map(|it| it.ty.clone()).collect();
                return self.apply(Type::TEXT, arguments, move |contents, it| {
                    it.iter()
                        .zip(&types)
                        .map(|(it, ty)| contents.show(it, ty))
                        .collect::<Result<String>>()
                        .map(Value::from)
                });
            }
            // Only a Boolean is written otherwise than it is cast.
            ("array_to_string", [array, _]) if element_of(&array.ty).is_some() => {
                let texts = if array.ty == Type::BOOL_ARRAY { Type::NAME_ARRAY } else { Type::TEXT_ARRAY };
                *array = self.cast(array.clone(), &texts)?;
            }
            _ => {}
        }
        let (arguments, ty, body) = self.resolve(name, arguments)?;
        match body {
            Body::Strict(formula) => self.apply(ty, arguments, strict(formula)),
            Body::Lenient(formula) => self.apply(ty, arguments, formula),
            Body::Constant(text) => Ok(Typed::constant(ty, text)),
            Body::OfNothing => Ok(Typed::constant(ty, Value::Null)),
            Body::Set(formula) => {
                self.apply(ty, arguments, strict(formula)).and_then(|set| self.add_set(set))
            }
            Body::Aggregate(_) => Err(format!("{name} here")),
        }
    }

    /// A function in `FROM`. It has the type of its rows, and computes an array of them.
    pub(super) fn table_function(&mut self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        match self.resolve(name, arguments)? {
            (arguments, ty, Body::Set(formula)) => self.apply(ty, arguments, strict(formula)),
            _ => Err(format!("{name} in FROM")),
        }
    }

    fn aggregate(&mut self, name: &str, list: &FunctionArgumentList, filter: Option<&Expr>) -> Result<Typed> {
        let (first_read, truth) = (self.reads.len(), Typed::constant(Type::BOOL, true));
        let (arguments, order, filter) = self.at_stage(Stage::Rows, |this| {
            let arguments = match &list.args[..] {
                [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] if name == "count" => vec![truth.clone()],
                arguments => this.arguments(arguments)?,
            };
            let order = match &list.clauses[..] {
                [] => Order::default(),
                [FunctionArgumentClause::OrderBy(keys)] => this.order(keys, Binder::expr)?,
                _ => return Err(list.to_string()),
            };
            Ok((arguments, order, filter.map_or(Ok(truth), |filter| this.expect(filter, &Type::BOOL))?))
        })?;
        let (arguments, ty, Body::Aggregate(combine)) = self.resolve(name, arguments)? else {
            unreachable!("no name is of an aggregate and of another function")
        };
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        arguments.iter().filter(|_| is_distinct).try_for_each(|it| casts::check_comparable(&it.ty))?;
        let contents = self.contents.clone();
        let compute: Aggregate = Rc::new(move |group| {
            let mut rows = Vec::new();
            group(&mut || {
                if (filter.compute)()?.is_true() {
                    let values = values_of(&arguments)?;
                    contents.spend_bytes(values.iter().map(Value::bytes).sum())?;
                    rows.push((values_of(&order.keys)?, values));
                }
                Ok(())
            })?;
            if is_distinct {
                rows.sort_by(|a, b| a.1.cmp(&b.1));
                rows.dedup_by(|a, b| a.1 == b.1);
            }
            combine(&order.sorted(rows))
        });
        self.add_aggregate(ty, compute, first_read)
    }

    /// The first function of this `name` that takes the `arguments`: those as it takes them, and the type of its value.
    fn resolve(&mut self, name: &str, arguments: Vec<Typed>) -> Result<(Vec<Typed>, Type, Body)> {
        let given: Vec<&Type> = arguments.iter().map(|argument| &argument.ty).collect();
        let fitting = |(signature, result, body)| {
            let taken = taken_as(signature, &given)?;
            let ty = match result {
                "any" if casts::is_oid(&taken[0]) => Type::OID,
                "any" if taken[0] == Type::CHAR => Type::TEXT,
                "any" => Some(taken[0].clone()).filter(|ty| ![Type::BOOL, Type::JSON].contains(ty))?,
                "element" => element_of(&taken[0])?.clone(),
                "array" => array_of(given[0])?,
                name => types::named(name)?,
            };
            Some((taken, ty, body))
        };
        let Some((taken, ty, body)) = overloads(name).find_map(fitting) else {
            return Err(format!(
                "{name}({})",
                given.iter().map(|ty| ty.name()).collect::<Vec<_>>().join(", ")
            ));
        };
        let arguments = arguments.into_iter().zip(&taken).map(|(argument, ty)| self.coerce(argument, ty));
        Ok((arguments.collect::<Result<_>>()?, ty, body))
    }
}

fn overloads(name: &str) -> impl Iterator<Item = (&'static str, &'static str, Body)> {
    let named = FUNCTIONS.iter().filter(move |function| function.0.split(' ').any(|known| known == name));
    named.map(|&(_, signature, result, body)| (signature, result, body))
}

/// The types that a function with this `signature` makes of arguments of the types `given`, if it takes those.
fn taken_as(signature: &str, given: &[&Type]) -> Option<Vec<Type>> {
    let wanted: Vec<&str> =
        signature.split_whitespace().filter(|word| !["?", "..."].contains(word)).collect();
    let least = signature.split_whitespace().take_while(|word| *word != "?").count();
    let taken = |(place, &ty): (usize, &&Type)| match *wanted
        .get(place)
        .or(wanted.last().filter(|_| signature.ends_with("...")))?
    {
        "any" => casts::common([ty]).ok(),
        "anyarray" => element_of(ty).map(|_| ty.clone()),
        name => types::named(name).filter(|wanted| casts::is_implicit(ty, wanted)),
    };
    given.iter().enumerate().map(taken).collect::<Option<_>>().filter(|_| given.len() >= least)
}
