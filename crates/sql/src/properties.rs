//! What is known about a tree without seeing any data.

use trefoil_schema::Schema;

use crate::*;

impl Scalar {
    /// Whether this is never NULL, given that the columns `not_null` never are.
    pub fn never_null(&self, not_null: &ColumnSet) -> bool {
        let never = |x: &Scalar| x.never_null(not_null);
        match self {
            Scalar::Column(id) => not_null.contains(id),
            Scalar::Literal(value, _) => *value != Constant::Null,
            Scalar::IsNull(_) | Scalar::Compare(Comparison::NotDistinct, ..) => true,
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, all) => {
                all.iter().any(never)
            }
            Scalar::Call(Function::Quiet, _) => false,
            Scalar::Case { branches, otherwise } => never(otherwise) && branches.iter().all(|b| never(&b.1)),
            _ => self.children().into_iter().all(never),
        }
    }

    /// Whether a NULL in any operand makes this node NULL.
    pub fn is_strict(&self) -> bool {
        !matches!(
            self,
            Scalar::And(_)
                | Scalar::Or(_)
                | Scalar::IsNull(_)
                | Scalar::Case { .. }
                | Scalar::Compare(Comparison::NotDistinct, ..)
                | Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, _)
        )
    }

    /// The columns in which a NULL makes the whole expression NULL.
    pub(crate) fn strict_columns(&self) -> ColumnSet {
        match self {
            Scalar::Column(id) => ColumnSet::from([*id]),
            _ if self.is_strict() => self.children().into_iter().flat_map(Scalar::strict_columns).collect(),
            _ => ColumnSet::new(),
        }
    }

    /// The columns that cannot be NULL in a row of which this condition is true.
    pub fn null_rejected(&self) -> ColumnSet {
        match self {
            Scalar::And(terms) => terms.iter().flat_map(Scalar::null_rejected).collect(),
            Scalar::Or(terms) => {
                terms.iter().map(Scalar::null_rejected).reduce(|a, b| &a & &b).unwrap_or_default()
            }
            Scalar::Not(inner) if let Scalar::IsNull(tested) = &**inner => tested.strict_columns(),
            _ => self.strict_columns(),
        }
    }

    /// Whether some row could make this expression raise an error, such as a division by zero.
    pub fn can_fail(&self) -> bool {
        self.can_fail_itself() || self.children().into_iter().any(Scalar::can_fail)
    }

    /// The same, of the operator at the top alone.
    pub fn can_fail_itself(&self) -> bool {
        match self {
            Scalar::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder, _, divisor) => {
                divisor.unconverted().as_number().is_none_or(|divisor| divisor == 0)
            }
            Scalar::Call(Function::Numeric(Numeric::Quotient) | Function::QuotientText, operands) => {
                operands[1].as_number().is_none_or(|divisor| divisor == 0)
            }
            Scalar::Call(Function::Ln | Function::Numeric(Numeric::Ln), of) => {
                of[0].unconverted().as_number().is_none_or(|number| number <= 0)
            }
            Scalar::Call(Function::Sqrt | Function::Exp | Function::Power, _) => true,
            Scalar::Call(
                Function::Numeric(Numeric::Root | Numeric::Exp | Numeric::Power | Numeric::Log),
                _,
            ) => true,
            Scalar::Call(Function::MakeDate | Function::ReadInteger | Function::HasMinus, _) => true,
            _ => false,
        }
    }

    /// [`Scalar::can_fail`], in spite of the guards that the expression has within it, such as `NULLIF(x, 0)`.
    /// If not, it may be evaluated whole on rows that the query does not take.
    pub fn can_fail_unguarded(&self) -> bool {
        self.can_fail_given(&[])
    }

    /// The same, where the values `nonzero` are not zero.
    fn can_fail_given(&self, nonzero: &[&Scalar]) -> bool {
        if let Scalar::Case { branches, otherwise } = self {
            let branch_can_fail = |(when, then): &(Scalar, Scalar)| {
                let known = when.conjuncts().iter().filter_map(Scalar::tested_not_zero);
                when.can_fail_given(nonzero)
                    || then.can_fail_given(&Vec::from_iter(known.chain(nonzero.iter().copied())))
            };
            return branches.iter().any(branch_can_fail) || otherwise.can_fail_given(nonzero);
        }
        let is_guarded = match self {
            Scalar::Arithmetic(_, _, divisor) => divisor.is_never_zero(nonzero),
            Scalar::Call(Function::Numeric(Numeric::Quotient) | Function::QuotientText, operands) => {
                operands[1].is_never_zero(nonzero)
            }
            _ => false,
        };
        self.can_fail_itself() && !is_guarded
            || self.children().into_iter().any(|child| child.can_fail_given(nonzero))
    }

    /// `x`, if this is `x > 0` or `x <> 0`.
    fn tested_not_zero(&self) -> Option<&Scalar> {
        let Scalar::Compare(Comparison::Gt | Comparison::Ne, tested, zero) = self else { return None };
        (zero.as_number() == Some(0)).then_some(tested)
    }

    fn is_never_zero(&self, nonzero: &[&Scalar]) -> bool {
        match self {
            _ if nonzero.contains(&self) => true,
            Scalar::Literal(..) => self.as_number() != Some(0),
            Scalar::Cast(from, to) => {
                (from.ty() == Type::Integer && to.is_number() || *to == Type::Double)
                    && from.is_never_zero(nonzero)
            }
            Scalar::Call(Function::Float | Function::Real, of) => of[0].is_never_zero(nonzero),
            Scalar::Call(Function::Greatest, choices) => {
                choices.iter().any(|choice| choice.as_number() > Some(0))
            }
            // NULLIF(x, 0)
            Scalar::Case { branches, otherwise } => matches!(&branches[..],
                [(Scalar::Compare(Comparison::Eq, tested, zero), then)]
                    if tested == otherwise && zero.unconverted().as_number() == Some(0) && then.is_never_zero(nonzero)),
            _ => false,
        }
    }

    /// If this is `a = b`, where `b` reads some of `columns` and nothing else, and `a` none of them: `(a, b)`.
    pub fn as_equality_with(&self, columns: &ColumnSet) -> Option<(&Scalar, &Scalar)> {
        let Scalar::Compare(Comparison::Eq, left, right) = self else { return None };
        [(&**left, &**right), (&**right, &**left)].into_iter().find(|(a, b)| {
            let read = b.columns();
            !read.is_empty() && read.is_subset(columns) && a.columns().is_disjoint(columns)
        })
    }
}

impl Rel {
    /// The keys of the groups that its rows are, if they come from aggregates through filters and projections alone.
    pub fn group_keys(&self) -> Option<&[ColumnId]> {
        match self {
            Rel::Filter { input, .. } | Rel::Project { input, .. } => input.group_keys(),
            Rel::Aggregate { keys, aggregates, .. } if !aggregates.is_empty() => Some(keys),
            _ => None,
        }
    }

    /// Whether it plainly has no rows, whatever the tables hold.
    pub(crate) fn has_no_rows(&self) -> bool {
        self.fold(&|node, inputs| match node {
            Rel::Scan { .. } => false,
            Rel::Sort { limit: Some(0), .. } => true,
            Rel::Values { rows, .. } => rows.is_empty(),
            Rel::Filter { predicate, .. } => {
                inputs[0] || *predicate == Scalar::FALSE || node.contradicts_itself()
            }
            Rel::Aggregate { keys, .. } => inputs[0] && !keys.is_empty(),
            Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, on, .. } => {
                inputs.contains(&true) || *on == Scalar::FALSE
            }
            Rel::Join { kind: JoinKind::Full, .. } | Rel::UnionAll { .. } => !inputs.contains(&false),
            _ => inputs[0],
        })
    }

    /// Whether the filters at the top have terms like `x = 1` and `x = 2`.
    fn contradicts_itself(&self) -> bool {
        let (mut rel, mut numbers) = (self, BTreeMap::new());
        while let Rel::Filter { input, predicate } = rel {
            for term in predicate.conjuncts() {
                if let Scalar::Compare(Comparison::Eq, value, literal) = term
                    && let Some(number) = literal.as_number()
                    && *numbers.entry((value, literal.ty())).or_insert(number) != number
                {
                    return true;
                }
            }
            rel = input;
        }
        false
    }

    /// The output columns that are never NULL.
    pub fn not_null(&self, schema: &Schema) -> ColumnSet {
        let mut known: ColumnSet = match self {
            Rel::Scan { table, columns } => {
                let declared = &schema.all_tables().nth(*table).expect("the binder has found it").columns;
                columns.iter().filter(|(_, place)| !declared[*place].nullable).map(|(id, _)| *id).collect()
            }
            Rel::Values { columns, rows } => {
                let filled = |place: &usize| rows.iter().all(|row| row[*place] != Constant::Null);
                (0..columns.len()).filter(filled).map(|place| columns[place]).collect()
            }
            Rel::Shared { source, columns } => {
                let known = source.not_null(schema);
                chosen(columns, |own| known.contains(own)).into_iter().collect()
            }
            Rel::Join { kind: JoinKind::Full, .. } => ColumnSet::new(),
            Rel::Join { kind: JoinKind::Inner, .. } | Rel::UnionAll { .. } => self.inputs_not_null(schema),
            _ => self.inputs()[0].not_null(schema),
        };
        let counts = |a: &Aggregate| a.function == AggregateFunction::Count;
        let more: Vec<ColumnId> = match self {
            Rel::Filter { predicate: condition, .. }
            | Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, on: condition, .. } => {
                condition.null_rejected().into_iter().collect()
            }
            Rel::Project { input, columns } => chosen(columns, |value| {
                value.never_null(&known) || input.has_any(&alternatives(value), schema)
            }),
            Rel::Join { kind: JoinKind::Mark(mark), .. } => vec![*mark],
            Rel::Join { kind: JoinKind::Group(aggregates), .. } => chosen(aggregates, counts),
            Rel::Aggregate { keys, aggregates, .. } => chosen(aggregates, |aggregate| {
                use AggregateFunction::*;
                // A group has a row, though the lone group of an aggregate without keys may not.
                let fed = !keys.is_empty() && aggregate.filter == Scalar::TRUE;
                let total = matches!(aggregate.function, Sum | Avg | Min | Max);
                counts(aggregate) || fed && total && aggregate.argument.never_null(&known)
            }),
            Rel::Window { functions, .. } => chosen(functions, |function| match function {
                WindowFunction::Aggregate(aggregate, _) => counts(aggregate),
                other => other.scalars().is_empty(),
            }),
            Rel::UnionAll { columns, .. } => {
                chosen(columns, |sources| sources.iter().all(|id| known.contains(id)))
            }
            _ => Vec::new(),
        };
        known.extend(more);
        known
    }

    /// Whether each row has a value in one of several `columns`, as it has in the keys of a full join.
    fn has_any(&self, columns: &ColumnSet, schema: &Schema) -> bool {
        let has = |input: &Rel, columns: &ColumnSet| {
            let own = columns & &input.columns();
            !own.is_empty() && (input.has_any(&own, schema) || !input.not_null(schema).is_disjoint(&own))
        };
        match self {
            _ if columns.len() < 2 => false,
            Rel::Join { kind: JoinKind::Full, left, right, .. } => has(right, columns) && has(left, columns),
            Rel::Join { left: input, .. }
            | Rel::Filter { input, .. }
            | Rel::Window { input, .. }
            | Rel::Project { input, .. } => input.has_any(columns, schema),
            _ => false,
        }
    }

    /// The columns of all inputs that are never NULL as this node reads them.
    pub(crate) fn inputs_not_null(&self, schema: &Schema) -> ColumnSet {
        self.inputs().into_iter().flat_map(|input| input.not_null(schema)).collect()
    }

    /// Whether no two rows agree on all of `columns`. With no columns: whether there is one row at most.
    pub fn is_unique_on(&self, columns: &ColumnSet) -> bool {
        match self {
            Rel::Aggregate { keys, .. } if keys.iter().all(|key| columns.contains(key)) => true,
            Rel::Aggregate { input, keys, .. } => {
                let (given, others): (ColumnSet, ColumnSet) =
                    keys.iter().partition(|key| columns.contains(key));
                !given.is_empty() && others.into_iter().all(|key| input.is_fixed_by(key, &given))
                    || input.is_unique_on(columns)
            }
            Rel::Sort { limit: Some(0 | 1), .. } => true,
            Rel::Filter { input, predicate } if let Some(partition) = one_of_each(input, predicate) => {
                partition.iter().all(|key| columns.contains(key)) || input.is_unique_on(columns)
            }
            Rel::Filter { input, predicate } => {
                let fixed = predicate.columns().into_iter().filter(|&id| fixes(predicate, &id.into()));
                let fixed = fixed.chain(fixed_partition(input, predicate));
                input.is_unique_on(&fixed.chain(columns.iter().copied()).collect())
            }
            Rel::Window { input, partition, functions, .. }
                if functions
                    .iter()
                    .any(|(id, it)| *it == WindowFunction::RowNumber && columns.contains(id)) =>
            {
                partition.iter().all(|&key| columns.contains(&key) || input.has_one_value(&key.into()))
                    || input.is_unique_on(columns)
            }
            Rel::Values { rows, .. } => rows.len() <= 1,
            Rel::Shared { source, columns: read } => source
                .is_unique_on(read.iter().filter(|(id, _)| columns.contains(id)).map(|it| it.1).collect()),
            Rel::Scan { .. } | Rel::UnionAll { .. } | Rel::Join { kind: JoinKind::Full, .. } => false,
            Rel::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, on } => {
                let is_inner = matches!(self, Rel::Join { kind: JoinKind::Inner, .. });
                left.is_unique_on(columns) && right.matches_once(on)
                    || is_inner && right.is_unique_on(columns) && left.matches_once(on)
            }
            Rel::Project { input, columns: made } => {
                let copied = made
                    .iter()
                    .filter(|(id, _)| columns.contains(id))
                    .filter_map(|(_, value)| value.as_column());
                input.is_unique_on(&copied.collect())
            }
            _ => self.inputs()[0].is_unique_on(columns),
        }
    }

    /// Whether a filter has left only rows that agree in `value`.
    fn has_one_value(&self, value: &Scalar) -> bool {
        match self {
            Rel::Filter { input, predicate } => fixes(predicate, value) || input.has_one_value(value),
            Rel::Project { input, columns } => value.as_column().is_some_and(|id| {
                columns.iter().any(|(own, value)| *own == id && input.has_one_value(value))
            }),
            Rel::Join { kind: JoinKind::Full, .. } => false,
            Rel::Join { left, .. } if value.reads_only(&left.columns()) => left.has_one_value(value),
            Rel::Join { kind: JoinKind::Inner, right, .. } => right.has_one_value(value),
            _ => false,
        }
    }

    /// Whether rows that agree on `columns` agree on `id` too, as those of one patient do on their index date.
    fn is_fixed_by(&self, id: ColumnId, columns: &ColumnSet) -> bool {
        match self {
            Rel::Aggregate { .. } => {
                self.columns().contains(&id) && self.is_unique_on(&(columns & &self.columns()))
            }
            Rel::Project { input, columns: made } => made.iter().any(|(own, value)| {
                *own == id && value.columns().into_iter().all(|read| input.is_fixed_by(read, columns))
            }),
            Rel::Join { kind: JoinKind::Full, .. } => false,
            Rel::Join { kind: JoinKind::Inner, right, .. } if right.is_fixed_by(id, columns) => true,
            Rel::Join { left: input, .. } | Rel::Filter { input, .. } | Rel::Window { input, .. } => {
                input.is_fixed_by(id, columns)
            }
            _ => false,
        }
    }

    /// Whether a row of a join's other side can match one row of this side at most.
    pub fn matches_once(&self, on: &Scalar) -> bool {
        let columns = self.columns();
        let pinned = on.conjuncts().iter().filter_map(|term| term.as_equality_with(&columns)?.1.as_column());
        self.is_unique_on(&pinned.collect())
    }

    /// Whether some row of its inputs could make this node raise an error.
    pub fn can_fail_itself(&self) -> bool {
        matches!(self, Rel::Join { kind: JoinKind::Single, right, on, .. } if !right.matches_once(on))
            || self.scalars().into_iter().any(Scalar::can_fail_unguarded)
    }

    /// The columns that the tree reads but does not make: those of an enclosing query.
    pub(crate) fn free_columns(&self) -> ColumnSet {
        let (mut read, mut made) = (ColumnSet::new(), ColumnSet::new());
        self.walk(&mut |node| {
            read.extend(node.columns_read());
            made.extend(node.columns_made());
        });
        &read - &made
    }
}

/// The partition of a window, if `predicate` keeps the row with one ROW_NUMBER in each.
fn one_of_each<'r>(window: &'r Rel, predicate: &Scalar) -> Option<&'r [ColumnId]> {
    let Rel::Window { partition, functions, .. } = window else { return None };
    let numbers = chosen(functions, |function| *function == WindowFunction::RowNumber);
    let pins = |term: &Scalar| {
        matches!(term, Scalar::Compare(Comparison::Eq, number, value)
            if value.as_number().is_some() && number.as_column().is_some_and(|id| numbers.contains(&id)))
    };
    predicate.conjuncts().iter().any(pins).then_some(partition)
}

fn chosen<T>(columns: &[(ColumnId, T)], test: impl Fn(&T) -> bool) -> Vec<ColumnId> {
    columns.iter().filter(|(_, definition)| test(definition)).map(|(id, _)| *id).collect()
}

/// Whether `value` is the same in all the rows that pass `predicate`.
fn fixes(predicate: &Scalar, value: &Scalar) -> bool {
    predicate.conjuncts().iter().any(|term| match term {
        _ if term == value || matches!(value, Scalar::Not(of) if **of == *term) => true,
        Scalar::Compare(Comparison::Eq, own, other) => {
            **own == *value && matches!(**other, Scalar::Literal(_, ty) if ty == value.ty())
        }
        Scalar::Not(of) => **of == *value,
        _ => false,
    })
}

/// The columns of a `window`'s partition whose expressions a `predicate` on its rows [`fixes`].
fn fixed_partition(window: &Rel, predicate: &Scalar) -> Vec<ColumnId> {
    let Rel::Window { input, partition, .. } = window else { return Vec::new() };
    let Rel::Project { columns, .. } = &**input else { return Vec::new() };
    let value = |id| columns.iter().find(|(own, _)| *own == id).map(|(_, value)| value.clone());
    let predicate = predicate.clone().substitute(&value);
    partition.iter().copied().filter(|&id| value(id).is_some_and(|value| fixes(&predicate, &value))).collect()
}

/// The columns of which `value` is NULL only if all are.
fn alternatives(value: &Scalar) -> ColumnSet {
    match value {
        Scalar::Column(id) => [*id].into(),
        Scalar::Call(crate::Function::Coalesce, choices) => choices.iter().flat_map(alternatives).collect(),
        _ => ColumnSet::new(),
    }
}
