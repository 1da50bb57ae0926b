//! Takes a patient's bucket where the patient is read, so that a join moves its few bits and not the whole identifier.

use trefoil_sql::{ColumnId, ColumnIds, Function, JoinKind, Rel, Scalar, Type};

/// The same aggregate, with a column from below its joins in place of each [`Function::Bucket`].
pub fn below_joins(mut node: Rel, ids: &mut ColumnIds) -> Rel {
    let Rel::Aggregate { input, aggregates, .. } = &mut node else { return node };
    let mut made: Vec<(ColumnId, ColumnId)> = Vec::new();
    for (_, aggregate) in aggregates {
        let Scalar::Call(Function::Bucket, of) = &aggregate.argument else { continue };
        let Some(patient) =
            of[0].as_column().filter(|&patient| lists_pairs(input) && !is_joined_on(input, patient))
        else {
            continue;
        };
        let bucket =
            made.iter().find(|(known, _)| *known == patient).map(|(_, bucket)| *bucket).unwrap_or_else(
                || {
                    let bucket = ids.fresh(Type::Integer);
                    add_bucket(input, patient, bucket);
                    made.push((patient, bucket));
                    bucket
                },
            );
        aggregate.argument = bucket.into();
    }
    node
}

/// Whether `rel` is a join in which rows of both sides may be repeated, so that all of them will move.
fn lists_pairs(rel: &Rel) -> bool {
    match rel {
        Rel::Filter { input, .. } | Rel::Project { input, .. } => lists_pairs(input),
        Rel::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, on } => {
            !right.matches_once(on) && !left.matches_once(on) || lists_pairs(left) || lists_pairs(right)
        }
        _ => false,
    }
}

/// Whether a join reads `patient`. Its pairs then come in order of the patient, who is counted without a sort.
fn is_joined_on(rel: &Rel, patient: ColumnId) -> bool {
    let mut is_read = false;
    rel.walk(&mut |node| is_read |= matches!(node, Rel::Join { on, .. } if on.columns().contains(&patient)));
    is_read
}

/// Gives `rel` the column `bucket`, as far down as `patient` comes from.
fn add_bucket(rel: &mut Rel, patient: ColumnId, bucket: ColumnId) {
    match rel {
        Rel::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, .. } => {
            add_bucket(if left.columns().contains(&patient) { left } else { right }, patient, bucket);
        }
        Rel::Filter { input, .. } if lists_pairs(input) => add_bucket(input, patient, bucket),
        Rel::Project { input, columns } if lists_pairs(input) && input.columns().contains(&patient) => {
            add_bucket(input, patient, bucket);
            columns.push((bucket, bucket.into()));
        }
        _ => *rel = rel.take().extend(vec![(bucket, Scalar::Call(Function::Bucket, vec![patient.into()]))]),
    }
}
