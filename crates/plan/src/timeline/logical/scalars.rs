//! Small facts about expressions, and small ways to make them.

use trefoil_sql::{Arithmetic, Comparison, Constant, Function, Scalar, Type};

/// `value` where all of `guard` is true, and NULL elsewhere.
pub fn guarded(guard: Vec<Scalar>, value: Scalar) -> Scalar {
    let null = Scalar::null(value.ty());
    if guard.contains(&Scalar::FALSE) || value == null {
        return null;
    }
    if guard.is_empty() { value } else { Scalar::all(guard).choose(value, null) }
}

/// Takes an expression apart into conditions without which it is NULL, and what it is with them.
pub fn unguarded(scalar: Scalar) -> (Vec<Scalar>, Scalar) {
    let mut guard = Vec::new();
    let value = strip_guards(scalar, &mut guard);
    (guard, value)
}

fn strip_guards(scalar: Scalar, guard: &mut Vec<Scalar>) -> Scalar {
    match scalar {
        // Its guards may be what keeps it from failing.
        _ if scalar.can_fail() => scalar,
        Scalar::Case { mut branches, otherwise } if branches.len() == 1 && is_null(&otherwise) => {
            let (condition, value) = branches.remove(0);
            guard.push(condition);
            strip_guards(value, guard)
        }
        Scalar::Call(Function::Coalesce, values) => {
            let (guards, mut bare): (Vec<_>, Vec<_>) =
                values.iter().filter(|value| !is_null(value)).cloned().map(unguarded).unzip();
            bare.dedup();
            if bare.len() != 1 {
                return Scalar::Call(Function::Coalesce, values);
            }
            if guards.iter().all(|guard| !guard.is_empty()) {
                guard.push(Scalar::any(guards.into_iter().map(Scalar::all)));
            }
            bare.remove(0)
        }
        Scalar::Compare(Comparison::NotDistinct, ..) => scalar,
        Scalar::Compare(..) | Scalar::Arithmetic(..) => scalar.map_children(&mut |x| strip_guards(x, guard)),
        _ if is_null(&scalar) => {
            guard.push(Scalar::FALSE);
            scalar
        }
        _ => scalar,
    }
}

/// The conjunction of `terms`, in which one that can fail is only tried if none before it is false.
pub fn all_in_turn(terms: Vec<Scalar>) -> Scalar {
    let (risky, safe): (Vec<_>, Vec<_>) = terms.into_iter().partition(Scalar::can_fail);
    if risky.is_empty() {
        return Scalar::all(safe);
    }
    let terms: Vec<Scalar> = [Scalar::all(safe)].into_iter().chain(risky).collect();
    let branches = terms[..terms.len() - 1].iter().map(|term| (!term.clone(), Scalar::FALSE)).collect();
    Scalar::Case { branches, otherwise: Box::new(Scalar::all(terms)) }
}

/// The number of nodes in the expression.
pub fn size(scalar: &Scalar) -> usize {
    1 + scalar.children().into_iter().map(size).sum::<usize>()
}

/// Whether this is the literal NULL.
pub fn is_null(scalar: &Scalar) -> bool {
    matches!(scalar, Scalar::Literal(Constant::Null, _))
}

/// `scalar IS NOT NULL`.
pub fn not_null(scalar: Scalar) -> Scalar {
    !scalar.is_null()
}

/// `condition IS TRUE`, which is never NULL.
pub fn is_true(condition: Scalar) -> Scalar {
    condition.choose(Scalar::TRUE, Scalar::FALSE)
}

/// The inverse of [`is_true`].
pub fn as_is_true(scalar: &Scalar) -> Option<&Scalar> {
    let Scalar::Case { branches, otherwise } = scalar else { return None };
    let [(condition, value)] = &branches[..] else { return None };
    (*value == Scalar::TRUE && **otherwise == Scalar::FALSE).then_some(condition)
}

/// The zero of a type of numbers.
pub fn zero(ty: Type) -> Scalar {
    if ty == Type::Double { Scalar::integer(0).cast(ty) } else { Scalar::Literal(Constant::Number(0), ty) }
}

/// A number, or zero in place of NULL.
pub fn or_zero(number: Scalar) -> Scalar {
    let zero = zero(number.ty());
    Scalar::Call(Function::Coalesce, vec![number, zero])
}

/// `a * b`.
pub fn times(a: Scalar, b: Scalar) -> Scalar {
    if a == Scalar::integer(1) { b } else { a.arithmetic(Arithmetic::Multiply, b) }
}

/// The expression with each `piece` in it replaced by `value`.
pub fn replaced(scalar: Scalar, piece: &Scalar, value: &Scalar) -> Scalar {
    if scalar == *piece {
        value.clone()
    } else {
        scalar.map_children(&mut |child| replaced(child, piece, value))
    }
}

/// The date that an expression never falls with, and is NULL with: `d` in `DATE_TRUNC('month', d + 1)`.
pub fn rises_with(scalar: &Scalar) -> &Scalar {
    use trefoil_sql::DatePart::{AstronomicalYear, Year};
    match scalar {
        Scalar::Call(
            Function::AddMonths(_) | Function::DateTrunc(_) | Function::Extract(Year | AstronomicalYear),
            of,
        ) => rises_with(&of[0]),
        Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, of, by) if by.as_number().is_some() => {
            rises_with(of)
        }
        Scalar::Arithmetic(Arithmetic::Divide | Arithmetic::Multiply, of, by) if by.as_number() > Some(0) => {
            rises_with(of)
        }
        Scalar::Call(Function::Floor | Function::Float, of) => rises_with(&of[0]),
        Scalar::Cast(of, ty) if ty.is_number() => rises_with(of),
        _ => scalar,
    }
}

/// What an expression is where all of `known` is true.
pub fn assuming(scalar: Scalar, known: &[Scalar]) -> Scalar {
    let denies = |fact: &Scalar| matches!(fact, Scalar::Not(opposite) if **opposite == scalar);
    if scalar.ty() == Type::Boolean && known.contains(&scalar) {
        return Scalar::TRUE;
    }
    if scalar.ty() == Type::Boolean && known.iter().any(denies) {
        return Scalar::FALSE;
    }
    match scalar.map_children(&mut |child| assuming(child, known)) {
        Scalar::And(terms) if terms.contains(&Scalar::TRUE) => Scalar::all(terms),
        Scalar::Or(terms) if terms.contains(&Scalar::TRUE) && !terms.iter().any(Scalar::can_fail) => {
            Scalar::TRUE
        }
        Scalar::Case { mut branches, .. } if branches[0].0 == Scalar::TRUE => branches.swap_remove(0).1,
        other => other,
    }
}

/// The same conjunction, in which no term tests again what another one says.
pub fn without_repeats(terms: Vec<Scalar>) -> Vec<Scalar> {
    let known: Vec<Scalar> = terms.iter().filter(|term| !term.can_fail()).cloned().collect();
    let simplified = |term: Scalar| match term {
        // What is denied is the fact itself, and must stay.
        Scalar::Not(opposite) => !opposite.map_children(&mut |child| assuming(child, &known)),
        _ => term.map_children(&mut |child| assuming(child, &known)),
    };
    terms.into_iter().map(simplified).collect()
}

/// The integers that a text such as `a || '|' || b` is made of, if no two lists of them give the same text.
pub fn joined_numbers(text: &Scalar) -> Option<Vec<Scalar>> {
    let (mut pieces, mut numbers, mut is_ended) = (vec![text], Vec::new(), true);
    while let Some(piece) = pieces.pop() {
        match piece {
            Scalar::Call(Function::Concat, halves) => pieces.extend(halves.iter().rev()),
            Scalar::Literal(Constant::Text(mark), _) if mark.starts_with(|it: char| !it.is_ascii_digit()) => {
                is_ended = true
            }
            Scalar::Cast(number, Type::Text)
                if is_ended && number.ty() == Type::Integer && !number.can_fail() =>
            {
                numbers.push((**number).clone());
                is_ended = false;
            }
            _ => return None,
        }
    }
    (!numbers.is_empty()).then_some(numbers)
}
