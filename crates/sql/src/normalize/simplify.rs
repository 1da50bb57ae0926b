//! Simplifies expressions, from the leaves up.

use super::{constants, logic, whole_numbers};
use crate::{Arithmetic, Comparison, Constant, Function, JoinKind, Pattern, Rel, Scalar, Type};

/// An expression with the same value, in which constants are folded, NOT is moved inward, a lone literal is
/// on the right, `x - 3` is `x + -3`, and equalities of one thing with constants form a list.
pub fn simplify(scalar: Scalar) -> Scalar {
    step(scalar.map_children(&mut simplify))
}

/// [`simplify`], for an expression of which it only matters whether it is true.
pub(super) fn condition(scalar: Scalar) -> Scalar {
    logic::condition(simplify(scalar))
}

/// Simplifies all expressions of one node.
pub(super) fn node(node: Rel) -> Rel {
    match node.map_scalars(&mut simplify) {
        Rel::Filter { input, predicate } => input.filter(logic::condition(predicate)),
        Rel::Join { kind: JoinKind::Group(aggregates), left, right, on } => {
            let aggregates = aggregates.into_iter().map(|(id, a)| (id, super::aggregates::tidy(a))).collect();
            left.join(JoinKind::Group(aggregates), *right, logic::condition(on))
        }
        Rel::Join { kind, left, right, on } => left.join(kind, *right, logic::condition(on)),
        other => other,
    }
}

fn is_null_literal(scalar: &Scalar) -> bool {
    matches!(scalar, Scalar::Literal(Constant::Null, _))
}

/// Simplifies a node whose operands are simple already.
pub(crate) fn step(node: Scalar) -> Scalar {
    if matches!(node, Scalar::Column(_) | Scalar::Literal(..)) {
        return node;
    }
    if let Scalar::Call(Function::WithScale | Function::WithDays, mut operands) = node {
        return operands.swap_remove(0);
    }
    if node.is_strict() && node.children().into_iter().any(is_null_literal) {
        return Scalar::null(node.ty());
    }
    if let Some(value) = constants::evaluate(&node) {
        return Scalar::Literal(value, node.ty());
    }
    match node {
        Scalar::Not(term) => logic::not(*term),
        Scalar::And(terms) => logic::and(terms),
        Scalar::Or(terms) => logic::or(terms),
        Scalar::InList(ref tested, ref list) => {
            logic::or(vec![whole_numbers::listed(tested, list).unwrap_or(node)])
        }
        Scalar::IsNull(tested) => is_null(*tested),
        Scalar::Compare(how, left, right) => compare(how, *left, *right),
        Scalar::Arithmetic(operator, left, right) => arithmetic(operator, *left, *right),
        Scalar::Case { branches, otherwise } => case(branches, *otherwise),
        Scalar::Call(function @ (Function::Coalesce | Function::Least | Function::Greatest), mut choices) => {
            let ty = choices[0].ty();
            choices.retain(|choice| !is_null_literal(choice));
            match choices.as_slice() {
                [] => Scalar::null(ty),
                [Scalar::Literal(..), ..] if function == Function::Coalesce => choices.swap_remove(0),
                [_] => choices.swap_remove(0),
                _ => Scalar::Call(function, choices),
            }
        }
        other => other,
    }
}

fn is_null(tested: Scalar) -> Scalar {
    match tested {
        Scalar::Literal(value, _) => Scalar::boolean(value == Constant::Null),
        Scalar::Column(_) => tested.is_null(),
        _ if tested.is_strict() && !tested.can_fail_unguarded() => {
            logic::or(tested.children().into_iter().cloned().map(is_null).collect())
        }
        _ => tested.is_null(),
    }
}

fn compare(how: Comparison, left: Scalar, right: Scalar) -> Scalar {
    if let Some([left, right]) = whole_numbers::compared([&left, &right]) {
        return simplify(left.compare(how, right));
    }
    match (left, right) {
        (left @ Scalar::Literal(..), right) if !matches!(right, Scalar::Literal(..)) => {
            compare(how.flipped(), right, left)
        }
        // Only IS NOT DISTINCT FROM gets here with a NULL.
        (tested, null) | (null, tested) if is_null_literal(&null) => is_null(tested),
        (left, right) if right.ty() == Type::Boolean && matches!(how, Comparison::Eq | Comparison::Ne) => {
            match right.as_number() {
                Some(value) if (value != 0) == (how == Comparison::Eq) => left,
                Some(_) => logic::not(left),
                None => left.compare(how, right),
            }
        }
        (Scalar::Call(Function::Position, ref texts), first)
            if how == Comparison::Eq
                && first == Scalar::integer(1)
                && let Scalar::Literal(Constant::Text(prefix), _) = &texts[1] =>
        {
            let pattern = prefix.bytes().map(Pattern::Byte).chain([Pattern::AnyMany]).collect();
            Scalar::Like(Box::new(texts[0].clone()), pattern)
        }
        // A flag made by CASE, and then tested.
        (Scalar::Case { branches, otherwise }, right @ Scalar::Literal(..))
            if branches.len() == 1
                && branches[0].1.columns().is_empty()
                && otherwise.columns().is_empty() =>
        {
            let test = |value| step(Scalar::compare(value, how, right.clone()));
            case(branches.into_iter().map(|(when, then)| (when, test(then))).collect(), test(*otherwise))
        }
        (left, right) => left.compare(how, right),
    }
}

fn arithmetic(operator: Arithmetic, left: Scalar, right: Scalar) -> Scalar {
    let (Some(constant), false) = (right.as_number(), right.ty() == Type::Date) else {
        let commutes = matches!(operator, Arithmetic::Add | Arithmetic::Multiply) && left.ty() != Type::Date;
        let swap = commutes && left.as_number().is_some();
        return if swap { arithmetic(operator, right, left) } else { left.arithmetic(operator, right) };
    };
    let ty = right.ty();
    let literal = |value| Scalar::Literal(Constant::Number(value), ty);
    match (operator, left) {
        (Arithmetic::Subtract, left) if let Some(negated) = constant.checked_neg() => {
            arithmetic(Arithmetic::Add, left, literal(negated))
        }
        (Arithmetic::Add, left) if constant == 0 => left,
        (Arithmetic::Add, Scalar::Arithmetic(Arithmetic::Add, base, first))
            if let Some(sum) = first.as_number().and_then(|first| first.checked_add(constant)) =>
        {
            arithmetic(Arithmetic::Add, *base, literal(sum))
        }
        (_, left) => left.arithmetic(operator, right),
    }
}

fn case(all: Vec<(Scalar, Scalar)>, mut otherwise: Scalar) -> Scalar {
    let mut branches = Vec::new();
    for (when, then) in all {
        match logic::condition(when) {
            when if when == Scalar::TRUE => {
                otherwise = then;
                break;
            }
            when if when == Scalar::FALSE => {}
            when => branches.push((when, then)),
        }
    }
    while branches.last().is_some_and(|(when, then)| *then == otherwise && !when.can_fail_unguarded()) {
        branches.pop();
    }
    if branches.is_empty() { otherwise } else { Scalar::Case { branches, otherwise: Box::new(otherwise) } }
}
