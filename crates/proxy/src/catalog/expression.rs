//! Values and operators. `calls` has the functions.

use std::cmp::Ordering;
use std::rc::Rc;

use postgres_types::Type;
use regex_lite::RegexBuilder;
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CaseWhen, CastKind, DataType, Expr, Query, Subscript, UnaryOperator,
};

use super::casts::{self, is_integer, is_text};
use super::contents::Contents;
use super::value::Value;
use super::{Binder, Result, fold, plain_name, refuse_if};
use crate::types::{self, array_of, element_of};

const MAX_DEPTH: usize = 1000;

pub type Compute = Rc<dyn Fn() -> Result<Value>>;

/// An expression that is ready to run on the rows at which its tables stand.
#[derive(Clone)]
pub struct Typed {
    /// `unknown` for a quoted constant, a bare NULL or a parameter, until its place gives it a type.
    pub ty: Type,
    pub compute: Compute,
    origin: Origin,
}

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Constant,
    UntypedParameter(usize),
    Other,
}

impl Typed {
    pub fn new(ty: Type, compute: impl Fn() -> Result<Value> + 'static) -> Typed {
        Typed { ty, compute: Rc::new(compute), origin: Origin::Other }
    }

    pub fn constant(ty: Type, value: impl Into<Value>) -> Typed {
        let value = value.into();
        Typed { origin: Origin::Constant, ..Typed::new(ty, move || Ok(value.clone())) }
    }
}

pub fn values_of(operands: &[Typed]) -> Result<Vec<Value>> {
    operands.iter().map(|operand| (operand.compute)()).collect()
}

/// `OR` if the value that `decides` is true, and otherwise `AND`.
fn connect(decides: bool, terms: impl IntoIterator<Item = Result<Value>>) -> Result<Value> {
    let mut result = Value::Bool(!decides);
    for term in terms {
        match term? {
            Value::Null => result = Value::Null,
            term if term.is_true() == decides => return Ok(term),
            _ => {}
        }
    }
    Ok(result)
}

pub fn connective(decides: bool, terms: Vec<Typed>) -> Typed {
    Typed::new(Type::BOOL, move || connect(decides, terms.iter().map(|term| (term.compute)())))
}

fn not_if(is_negated: bool, Typed { compute, .. }: Typed) -> Typed {
    Typed::new(Type::BOOL, move || {
        Ok(if let Value::Bool(it) = compute()? { (it != is_negated).into() } else { Value::Null })
    })
}

fn comparison(symbol: &str) -> Option<impl Fn(&Value, &Value) -> Value + use<>> {
    let test = match symbol {
        "=" => Ordering::is_eq,
        "<>" => Ordering::is_ne,
        "<" => Ordering::is_lt,
        "<=" => Ordering::is_le,
        ">" => Ordering::is_gt,
        ">=" => Ordering::is_ge,
        _ => return None,
    };
    Some(move |a: &Value, b: &Value| (!a.is_null() && !b.is_null()).then(|| test(a.cmp(b))).into())
}

impl Binder {
    pub(super) fn expr(&mut self, expr: &Expr) -> Result<Typed> {
        let first_read = self.reads.len();
        self.depth += 1;
        refuse_if(self.depth > MAX_DEPTH, "it nests too deeply")?;
        let value = self.node(expr)?;
        self.depth -= 1;
        self.note_if_key(expr, first_read);
        Ok(value)
    }

    pub(super) fn exprs<'a>(&mut self, exprs: impl IntoIterator<Item = &'a Expr>) -> Result<Vec<Typed>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    pub(super) fn expect(&mut self, expr: &Expr, ty: &Type) -> Result<Typed> {
        self.expr(expr).and_then(|value| self.coerce(value, ty))
    }

    fn node(&mut self, expr: &Expr) -> Result<Typed> {
        match expr {
            Expr::Identifier(name) if name.to_string().eq_ignore_ascii_case("current_schema") => {
                self.call("current_schema", Vec::new())
            }
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)),
            Expr::CompoundIdentifier(parts) => self.column(parts),
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            Expr::Value(constant) => self.literal(&constant.value),
            Expr::Nested(inner) => self.expr(inner),
            Expr::Collate { expr: inner, collation }
                if ["default", "C"].contains(&&*plain_name(collation)) =>
            {
                self.expr(inner).and_then(|value| refuse_if(!is_text(&value.ty), expr).map(|()| value))
            }
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                self.expr(expr).and_then(|value| self.cast_as(value, data_type))
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand } => {
                let operand = self.expr(operand)?;
                self.operator("-", Typed::constant(operand.ty.clone(), 0), operand)
            }
            Expr::BinaryOp { left, op: op @ (BinaryOperator::And | BinaryOperator::Or), right } => {
                let terms = vec![self.expect(left, &Type::BOOL)?, self.expect(right, &Type::BOOL)?];
                Ok(connective(*op == BinaryOperator::Or, terms))
            }
            Expr::BinaryOp { left, op, right } => {
                let compares = |op: &BinaryOperator| comparison(&op.to_string()).is_some();
                refuse_if(
                    compares(op) && matches!(&**left, Expr::BinaryOp { op, .. } if compares(op)),
                    expr,
                )?;
                let (left, right, symbol) = (self.expr(left)?, self.expr(right)?, op.to_string());
                self.operator(
                    symbol.trim_start_matches("OPERATOR(pg_catalog.").trim_end_matches(')'),
                    left,
                    right,
                )
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Array(array) if array.named => {
                let (elements, ty) = self.exprs(&array.elem).and_then(|elements| self.unify(elements))?;
                self.apply(array_of(&ty).ok_or("an array of arrays")?, elements, |_, it| {
                    Ok(Value::Array(it.into()))
                })
            }
            Expr::Subquery(query) => {
                let (ty, column) = self.one_column(query)?;
                Ok(Typed::new(ty, move || match column()?.elements() {
                    [_, _, ..] => {
                        Err("more than one row returned by a subquery used as an expression".into())
                    }
                    values => Ok(values.first().cloned().into()),
                }))
            }
            Expr::Function(_) | Expr::Substring { .. } | Expr::Trim { .. } => self.function(expr),
            _ => self.predicate(expr),
        }
    }

    fn literal(&mut self, constant: &ast::Value) -> Result<Typed> {
        Ok(match constant {
            ast::Value::Null => Typed::constant(Type::UNKNOWN, Value::Null),
            ast::Value::Boolean(truth) => Typed::constant(Type::BOOL, *truth),
            ast::Value::Number(digits, _) if let Ok(number) = digits.parse::<i64>() => {
                Typed::constant(if i32::try_from(number).is_ok() { Type::INT4 } else { Type::INT8 }, number)
            }
            ast::Value::SingleQuotedString(text) | ast::Value::EscapedStringLiteral(text) => {
                Typed::constant(Type::UNKNOWN, text.as_str())
            }
            ast::Value::Placeholder(name) if let Ok(number) = name[1..].parse() => {
                let unbound =
                    Typed::new(Type::UNKNOWN, move || Err(format!("there is no parameter ${number}")));
                match self.parameters.get(&number) {
                    Some(ty) => Typed { ty: ty.clone(), ..unbound },
                    None => Typed { origin: Origin::UntypedParameter(number), ..unbound },
                }
            }
            other => return Err(other.to_string()),
        })
    }

    fn predicate(&mut self, expr: &Expr) -> Result<Typed> {
        let is = |this: &mut Self, operand: &Expr, wanted: Value| {
            let operand =
                if wanted.is_null() { this.expr(operand) } else { this.expect(operand, &Type::BOOL) }?;
            this.apply(Type::BOOL, vec![operand], move |_, it| Ok((it[0] == wanted).into()))
        };
        let (is_negated, positive) = match expr {
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => (true, self.expect(expr, &Type::BOOL)?),
            Expr::IsNull(it) => (false, is(self, it, Value::Null)?),
            Expr::IsNotNull(it) => (true, is(self, it, Value::Null)?),
            Expr::IsTrue(it) => (false, is(self, it, true.into())?),
            Expr::IsNotTrue(it) => (true, is(self, it, true.into())?),
            Expr::IsFalse(it) => (false, is(self, it, false.into())?),
            Expr::IsNotFalse(it) => (true, is(self, it, false.into())?),
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                let sides = self.comparable(left, right)?;
                let are_same = self.apply(Type::BOOL, sides, |_, it| Ok((it[0] == it[1]).into()))?;
                (matches!(expr, Expr::IsDistinctFrom(..)), are_same)
            }
            Expr::Between { expr, negated, low, high } => {
                let (value, low, high) = (self.expr(expr)?, self.expr(low)?, self.expr(high)?);
                let bounds =
                    vec![self.operator(">=", value.clone(), low)?, self.operator("<=", value, high)?];
                (*negated, connective(false, bounds))
            }
            Expr::InList { expr, list, negated } => {
                let (value, list) = (self.expr(expr)?, self.exprs(list)?);
                let tests = list.into_iter().map(|item| self.operator("=", value.clone(), item));
                (*negated, connective(true, tests.collect::<Result<_>>()?))
            }
            Expr::InSubquery { expr, subquery, negated } => {
                (*negated, self.quantified(true, expr, "=", &Expr::Subquery(subquery.clone()))?)
            }
            Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => (
                false,
                self.quantified(matches!(expr, Expr::AnyOp { .. }), left, &compare_op.to_string(), right)?,
            ),
            Expr::Exists { subquery, negated } => {
                let rows = self.subquery(subquery)?.rows;
                (!negated, Typed::new(Type::BOOL, move || Ok(rows()?.is_empty().into())))
            }
            Expr::Like { negated, any: false, expr: text, pattern, escape_char }
            | Expr::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                let operands =
                    [text, pattern].into_iter().chain(escape_char).map(|it| self.expect(it, &Type::TEXT));
                let (operands, ignores_case) =
                    (operands.collect::<Result<_>>()?, matches!(expr, Expr::ILike { .. }));
                let test = move |_: &Contents, it: &[Value]| {
                    matches(
                        it[0].text(),
                        &like_as_regex(it[1].text(), it.get(2).map_or("\\", Value::text))?,
                        ignores_case,
                    )
                };
                (*negated, self.apply(Type::BOOL, operands, strict(test))?)
            }
            other => return Err(other.to_string()),
        };
        Ok(not_if(is_negated, positive))
    }

    pub(super) fn operator(&mut self, symbol: &str, left: Typed, right: Typed) -> Result<Typed> {
        let arithmetic = match symbol {
            _ if let Some(compare) = comparison(symbol) => {
                let sides = self.comparable(left, right)?;
                return self.apply(Type::BOOL, sides, move |_, it| Ok(compare(&it[0], &it[1])));
            }
            "~" | "!~" | "~*" | "!~*" => {
                let sides = vec![self.coerce(left, &Type::TEXT)?, self.coerce(right, &Type::TEXT)?];
                let ignores_case = symbol.ends_with('*');
                let test = strict(move |_, it| matches(it[0].text(), it[1].text(), ignores_case));
                return Ok(not_if(symbol.starts_with('!'), self.apply(Type::BOOL, sides, test)?));
            }
            "||" => return self.concatenate(left, right),
            "+" => i64::checked_add,
            "-" => i64::checked_sub,
            "*" => i64::checked_mul,
            "/" => i64::checked_div,
            "%" => i64::checked_rem,
            "&" => |a, b| Some(a & b),
            "|" => |a, b| Some(a | b),
            _ => return Err(format!("the operator {symbol}")),
        };
        let (sides, ty) = self.unify(vec![left, right])?;
        refuse_if(!is_integer(&ty), format_args!("{ty} {symbol} {ty}"))?;
        let result = ty.clone();
        let compute = move |_: &Contents, it: &[Value]| {
            casts::in_range(
                arithmetic(it[0].int(), it[1].int()).ok_or("an overflow, or a division by zero")?,
                &ty,
            )
        };
        self.apply(result, sides, strict(compute))
    }

    fn concatenate(&mut self, left: Typed, right: Typed) -> Result<Typed> {
        let types = [&left.ty, &right.ty];
        if types.into_iter().any(|ty| element_of(ty).is_some()) {
            let (sides, ty) = self.unify(vec![left, right])?;
            let both = |it: &[Value]| Value::Array([it[0].elements(), it[1].elements()].concat());
            return self.apply(ty, sides, move |_, it| {
                Ok((!it.iter().all(Value::is_null)).then(|| both(it)).into())
            });
        }
        let is_odd = types.contains(&&Type::CHAR) || !types.into_iter().any(is_text);
        refuse_if(is_odd, format_args!("{} || {}", left.ty, right.ty))?;
        let sides = vec![self.cast(left, &Type::TEXT)?, self.cast(right, &Type::TEXT)?];
        self.apply(Type::TEXT, sides, strict(|_, it| Ok([it[0].text(), it[1].text()].concat().into())))
    }

    /// `left = ANY (right)` and the like, of a subquery or an array.
    fn quantified(&mut self, is_any: bool, left: &Expr, symbol: &str, right: &Expr) -> Result<Typed> {
        let (left, compare) =
            (self.expr(left)?, comparison(symbol).ok_or("this operator before ANY or ALL")?);
        let right =
            if let Expr::Subquery(query) = right { self.array_of_rows(query) } else { self.expr(right) }?;
        let element = if right.ty == Type::UNKNOWN { Some(&right.ty) } else { element_of(&right.ty) };
        let [own, element] = casts::compared(&left.ty, element.ok_or("ANY or ALL of what is no array")?)?;
        let array = array_of(&element).unwrap_or(Type::TEXT_ARRAY);
        let sides = vec![self.cast(left, &own)?, self.cast(right, &array)?];
        self.apply(Type::BOOL, sides, move |_, it| {
            connect(is_any, it[1].elements().iter().map(|element| Ok(compare(&it[0], element))))
        })
    }

    /// The type of a subquery's column, and its values as an array.
    fn one_column(&mut self, query: &Query) -> Result<(Type, Compute)> {
        let table = self.subquery(query)?;
        let [(_, ty)] = &table.columns[..] else { return Err("a subquery of several columns here".into()) };
        let rows = table.rows;
        Ok((
            ty.clone(),
            Rc::new(move || Ok(Value::Array(rows()?.iter().map(|row| row[0].clone()).collect()))),
        ))
    }

    pub(super) fn array_of_rows(&mut self, query: &Query) -> Result<Typed> {
        let (ty, compute) = self.one_column(query)?;
        Ok(Typed {
            ty: array_of(&ty).ok_or_else(|| format!("an array of {ty}"))?,
            compute,
            origin: Origin::Other,
        })
    }

    fn case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Result<Typed> {
        let operand = self.exprs(operand).and_then(|operand| self.unify(operand))?.0.pop();
        let (mut tests, mut results) = (Vec::new(), Vec::new());
        for CaseWhen { condition, result } in branches {
            tests.push(match operand.clone() {
                Some(operand) => self.expr(condition).and_then(|other| self.operator("=", operand, other))?,
                None => self.expect(condition, &Type::BOOL)?,
            });
            results.push(self.expr(result)?);
        }
        // PostgreSQL looks at the type of the ELSE first.
        results.insert(0, self.expr(otherwise.unwrap_or(&Expr::value(ast::Value::Null)))?);
        let (results, ty) = self.unify(results)?;
        Ok(Typed::new(ty, move || {
            for (test, result) in tests.iter().zip(&results[1..]) {
                if (test.compute)()?.is_true() {
                    return (result.compute)();
                }
            }
            (results[0].compute)()
        }))
    }

    /// `table.column[place]`, or a field of what `_pg_expandarray` gives.
    fn access(&mut self, root: &Expr, chain: &[AccessExpr]) -> Result<Typed> {
        let (value, last) = match (root, chain) {
            (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), last]) => {
                (self.expr(&Expr::CompoundIdentifier(vec![table.clone(), column.clone()]))?, last)
            }
            (_, [last]) => (self.expr(root)?, last),
            _ => return Err(format!("this part of {root}")),
        };
        match (last, element_of(&value.ty).cloned()) {
            (AccessExpr::Subscript(Subscript::Index { index }), Some(ty)) => {
                let operands = vec![value, self.expect(index, &Type::INT8)?];
                let place = |it: &Value| usize::try_from(it.int()).ok()?.checked_sub(1);
                self.apply(ty, operands, move |_, it| {
                    Ok(place(&it[1]).and_then(|at| it[0].elements().get(at)).cloned().into())
                })
            }
            (AccessExpr::Dot(Expr::Identifier(field)), _) if value.ty == Type::RECORD => {
                match &*fold(field) {
                    "x" => Ok(Typed { ty: Type::INT2, ..value }),
                    "n" => Ok(Typed { ty: Type::INT4, ..value }),
                    other => Err(format!("the field {other}")),
                }
            }
            _ => Err(format!("{root}{last}")),
        }
    }

    /// A formula of `operands`. As in PostgreSQL, one of constants is worked out at once, and fails though no row reach it.
    pub(super) fn apply(
        &self,
        ty: Type,
        operands: Vec<Typed>,
        formula: impl Fn(&Contents, &[Value]) -> Result<Value> + 'static,
    ) -> Result<Typed> {
        let is_constant = !operands.is_empty() && operands.iter().all(|it| it.origin == Origin::Constant);
        let contents = self.contents.clone();
        let compute = move || {
            let value = formula(&contents, &values_of(&operands)?)?;
            contents.spend_bytes(value.bytes()).map(|()| value)
        };
        Ok(if is_constant { Typed::constant(ty, compute()?) } else { Typed::new(ty, compute) })
    }

    fn cast_as(&mut self, value: Typed, name: &DataType) -> Result<Typed> {
        match types::spelled(&name.to_string()).ok_or_else(|| format!("the type {name}"))? {
            // psql writes a letter so.
            Type::BPCHAR
                if value.origin == Origin::Constant && (value.compute)()?.text().trim().len() == 1 =>
            {
                self.cast(value, &Type::CHAR).and_then(|letter| self.cast(letter, &Type::TEXT))
            }
            ty => self.cast(value, &ty),
        }
    }

    pub(super) fn cast(&mut self, value: Typed, to: &Type) -> Result<Typed> {
        let (from, to) = (value.ty.clone(), to.clone());
        if from == to {
            return Ok(value);
        }
        refuse_if(!casts::is_explicit(&from, &to), format_args!("a cast of {from} to {to}"))?;
        if let Origin::UntypedParameter(number) = value.origin {
            let is_inconsistent = *self.parameters.entry(number).or_insert(to.clone()) != to;
            refuse_if(is_inconsistent, format_args!("inconsistent types deduced for parameter ${number}"))?;
        }
        self.apply(to.clone(), vec![value], move |contents, it| contents.convert(&it[0], &from, &to))
    }

    /// A cast that PostgreSQL makes unasked.
    pub(super) fn coerce(&mut self, value: Typed, to: &Type) -> Result<Typed> {
        refuse_if(!casts::is_implicit(&value.ty, to), format_args!("{} in the place of {to}", value.ty))?;
        self.cast(value, to)
    }

    /// The values as their common type, and that type.
    pub(super) fn unify(&mut self, values: Vec<Typed>) -> Result<(Vec<Typed>, Type)> {
        let ty = casts::common(values.iter().map(|value| &value.ty))?;
        Ok((values.into_iter().map(|value| self.coerce(value, &ty)).collect::<Result<_>>()?, ty))
    }

    fn comparable(&mut self, left: Typed, right: Typed) -> Result<Vec<Typed>> {
        let types = casts::compared(&left.ty, &right.ty)?;
        [left, right].into_iter().zip(&types).map(|(value, ty)| self.cast(value, ty)).collect()
    }
}

/// The same formula, but NULL if an operand is.
pub fn strict(
    formula: impl Fn(&Contents, &[Value]) -> Result<Value>,
) -> impl Fn(&Contents, &[Value]) -> Result<Value> {
    move |contents, operands| {
        if operands.iter().any(Value::is_null) { Ok(Value::Null) } else { formula(contents, operands) }
    }
}

fn matches(text: &str, pattern: &str, ignores_case: bool) -> Result<Value> {
    // To PostgreSQL, these are a backspace and a backslash.
    refuse_if(pattern.contains("\\b") || pattern.contains("\\B"), format_args!("the pattern {pattern}"))?;
    let regex = RegexBuilder::new(pattern).dot_matches_new_line(true).case_insensitive(ignores_case).build();
    Ok(regex.map_err(|error| error.to_string())?.is_match(text).into())
}

fn like_as_regex(pattern: &str, escape: &str) -> Result<String> {
    let (mut characters, mut regex) = (pattern.chars(), "^".to_owned());
    let itself = |character: char| regex_lite::escape(&character.to_string());
    while let Some(character) = characters.next() {
        regex += &match character {
            _ if escape.chars().eq([character]) => {
                itself(characters.next().ok_or("a pattern that ends in its escape")?)
            }
            '%' => ".*".to_owned(),
            '_' => ".".to_owned(),
            _ => itself(character),
        };
    }
    Ok(regex + "$")
}
