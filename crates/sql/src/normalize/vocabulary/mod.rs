//! Replaces each scan of a table of the vocabulary by the rows that the query needs of it.
//!
//! A vocabulary is too large to read whole. So the side of a join that is cheapest to read goes first, and its values
//! become a condition on the other side, which an index can then answer (semi-join reduction). A secret side gives the
//! values that its column is publicly known to have. Every choice and every bound depends on the query and the file
//! alone, so all parties get the same rows or the same refusal.

mod names;
mod restriction;
mod scan;

pub use names::Name;
pub(crate) use scan::Spent;
use trefoil_schema::Schema;
use trefoil_vocabulary::{VocabularyError, VocabularyFile};

use super::public::{MAX_TESTS, fold};
use super::push_down::push_down;
use crate::{ColumnIds, ColumnSet, Field, JoinKind, Rel, Scalar, SqlError};

type Result<T> = std::result::Result<T, SqlError>;

/// The longest list that is read once and copied to each of its uses.
const MAX_COPIED_ROWS: usize = 1 << 14;

/// Whether a tree, or a relation that it shares, scans a table of the vocabulary.
pub(crate) fn reads_vocabulary(rel: &Rel, schema: &Schema) -> bool {
    rel.fold(&|node, inputs| {
        matches!(node, Rel::Scan { table, .. } if *table >= schema.tables.len()) || inputs.contains(&true)
    })
}

/// A query with the same answer that scans secret tables only, and the names in it that are left to the client.
pub(crate) fn resolve(
    rel: Rel,
    fields: Vec<Field>,
    schema: &Schema,
    ids: &mut ColumnIds,
) -> Result<(Rel, Vec<Field>, Vec<Name>)> {
    if !reads_vocabulary(&rel, schema) {
        return Ok((rel, fields, Vec::new()));
    }
    let file = &open(schema)?;
    let mut resolver = Resolver { schema, file, spent: scan::Spent::default(), reads_large_tables: true };
    let mut outcome = Ok(());
    let rel = rel.map_shared(&mut |shared, outputs| {
        resolver.resolve(shared, outputs, ids).unwrap_or_else(|error| {
            outcome = outcome.clone().and(Err(error));
            Rel::Values { columns: outputs.iter().copied().collect(), rows: Vec::new() }
        })
    });
    outcome.and_then(|()| resolver.resolve_answer(rel, fields, ids))
}

/// The same for rows that are no answer, and that share no relation.
pub(crate) fn resolve_rows(
    rel: Rel,
    wanted: &ColumnSet,
    schema: &Schema,
    ids: &mut ColumnIds,
) -> Result<Rel> {
    if !reads_vocabulary(&rel, schema) {
        return Ok(rel);
    }
    let file = &open(schema)?;
    Resolver { schema, file, spent: scan::Spent::default(), reads_large_tables: true }
        .resolve(rel, wanted, ids)
}

/// The same, so that copies of `rel` need not each be read. If that would read too much, it stays as it is, since each
/// use may need less of it.
pub(crate) fn resolve_if_short(
    rel: Rel,
    wanted: &ColumnSet,
    schema: &Schema,
    spent: &mut Spent,
    ids: &mut ColumnIds,
) -> Result<Rel> {
    let file = &open(schema)?;
    let mut resolver = Resolver { schema, file, spent: spent.clone(), reads_large_tables: false };
    let rows = resolver.resolve(rel.clone(), wanted, ids);
    *spent = resolver.spent;
    match rows {
        Ok(Rel::Values { columns, rows }) if rows.len() <= MAX_COPIED_ROWS => {
            Ok(Rel::Values { columns, rows })
        }
        Err(error) if error.cause == crate::Cause::NoVocabulary => Err(error),
        _ => Ok(rel),
    }
}

fn open(schema: &Schema) -> Result<VocabularyFile> {
    let Some(vocabulary) = &schema.vocabulary else {
        let error =
            SqlError::new("the query reads a table of the vocabulary, but the network has no vocabulary");
        return Err(error.help("its operators can add one with `--vocabulary`"));
    };
    let path = vocabulary.path.as_ref().ok_or(VocabularyError::Unreadable("it is not here".to_owned()))?;
    Ok(VocabularyFile::open(path)?)
}

/// Whether a circuit would have to hold more public rows than a look-up can.
fn has_long_list(rel: &Rel) -> bool {
    rel.fold(&|node, inputs| {
        matches!(node, Rel::Values { rows, .. } if rows.len() > MAX_TESTS) || inputs.contains(&true)
    })
}

/// The reading of the vocabulary for one query.
#[derive(Clone)]
struct Resolver<'a> {
    schema: &'a Schema,
    file: &'a VocabularyFile,
    spent: scan::Spent,
    /// Whether a large table may be read whole.
    reads_large_tables: bool,
}

impl Resolver<'_> {
    /// A tree with the same rows and the columns `wanted`, which scans secret tables only.
    fn resolve(&mut self, rel: Rel, wanted: &ColumnSet, ids: &mut ColumnIds) -> Result<Rel> {
        if !self.reads_vocabulary(&rel) {
            return Ok(rel);
        }
        let rel = super::settle(rel, wanted, self.schema, ids);
        self.node(rel, ids)
    }

    /// The same for a whole query. Names are left to the client only if they are too many for a look-up.
    fn resolve_answer(
        &mut self,
        rel: Rel,
        fields: Vec<Field>,
        ids: &mut ColumnIds,
    ) -> Result<(Rel, Vec<Field>, Vec<Name>)> {
        let wanted = |fields: &[Field]| fields.iter().map(|field| field.column).collect();
        let rel = super::settle(rel, &wanted(&fields), self.schema, ids);
        let Some((coded, coded_fields, names)) = names::postpone(rel.clone(), &fields, self, ids) else {
            return Ok((self.node(rel, ids)?, fields, Vec::new()));
        };
        match (Resolver { reads_large_tables: false, ..self.clone() }).node(rel, ids) {
            Ok(rel) if !has_long_list(&rel) => Ok((rel, fields, Vec::new())),
            // All parties must choose alike, so a fault of this machine's chooses nothing.
            Err(error) if error.cause == crate::Cause::NoVocabulary => Err(error),
            _ => Ok((self.resolve(coded, &wanted(&coded_fields), ids)?, coded_fields, names)),
        }
    }

    fn node(&mut self, rel: Rel, ids: &mut ColumnIds) -> Result<Rel> {
        if !self.reads_vocabulary(&rel) {
            return Ok(rel);
        }
        if let Some(scan) = scan::Scan::of(&rel, self)? {
            if !self.reads_large_tables && scan.is_whole_and_large() {
                return Err(scan.too_many_rows());
            }
            return scan.read(&mut self.spent);
        }
        match rel {
            Rel::Join { kind: JoinKind::Inner, .. } => self.inner_joins(rel, ids),
            Rel::Join { kind: JoinKind::Semi, left, right, on }
                if self.cost(&right)? <= self.cost(&left)? =>
            {
                let right = self.node(*right, ids)?;
                let left = self.restricted(*left, on.conjuncts(), [&right], ids);
                Ok(fold(self.node(left, ids)?.join(JoinKind::Semi, right, on)))
            }
            Rel::Join { kind, left, right, on } if kind != JoinKind::Full => {
                let left = self.node(*left, ids)?;
                let right = self.restricted(*right, on.conjuncts(), [&left], ids);
                Ok(fold(left.join(kind, self.node(right, ids)?, on)))
            }
            _ => {
                let mut outcome = Ok(());
                let rel = rel.map_inputs(&mut |input| {
                    self.node(input, ids).unwrap_or_else(|error| {
                        outcome = Err(error);
                        Rel::one_row()
                    })
                });
                outcome.map(|()| fold(rel))
            }
        }
    }

    /// Public tables that are joined to each other become one, whatever secret tables stand between them in the text.
    fn inner_joins(&mut self, rel: Rel, ids: &mut ColumnIds) -> Result<Rel> {
        let (mut leaves, mut terms) = (Vec::new(), Vec::new());
        flatten(rel, &mut leaves, &mut terms);
        let (mut pending, secret): (Vec<Rel>, Vec<Rel>) =
            leaves.into_iter().partition(|it| self.is_public(it));
        let mut secret: Vec<Rel> = secret.into_iter().map(|it| self.node(it, ids)).collect::<Result<_>>()?;
        let mut public: Vec<Rel> = Vec::new();
        while !pending.is_empty() {
            let mut cheapest: Option<(u64, usize, Rel)> = None;
            for (place, leaf) in pending.iter().enumerate() {
                let leaf = self.restricted(leaf.clone(), &terms, secret.iter().chain(&public), ids);
                let cost = self.cost(&leaf)?;
                if cheapest.as_ref().is_none_or(|(least, ..)| cost < *least) {
                    cheapest = Some((cost, place, leaf));
                }
            }
            let (_, place, leaf) = cheapest.expect("a leaf is pending");
            pending.remove(place);
            let mut rows = self.node(leaf, ids)?;
            while let Some(place) = public.iter().position(|other| are_tied(&rows, other, &terms)) {
                rows = join(public.remove(place), rows, &mut terms);
            }
            public.push(rows);
        }
        for rows in public {
            match secret.iter().position(|leaf| is_tied_only_to(&rows, leaf, &terms)) {
                Some(place) => secret[place] = join(secret[place].take(), rows, &mut terms),
                None => secret.push(rows),
            }
        }
        let joined = secret.into_iter().reduce(|left, right| join(left, right, &mut terms));
        Ok(joined.expect("a join has leaves").filter(Scalar::all(terms)))
    }

    /// `rel` without the vocabulary's rows that `terms` could not match with a row of the `others`.
    fn restricted<'r>(
        &self,
        rel: Rel,
        terms: &[Scalar],
        others: impl IntoIterator<Item = &'r Rel>,
        ids: &mut ColumnIds,
    ) -> Rel {
        if !self.reads_vocabulary(&rel) || !self.is_public(&rel) {
            return rel;
        }
        let columns = rel.columns();
        let implied =
            others.into_iter().flat_map(|other| restriction::implied(&columns, terms, other, self.schema));
        push_down(rel, implied.collect(), self.schema, ids)
    }

    /// About how many rows are looked at before the first values of `rel` are known.
    fn cost(&self, rel: &Rel) -> Result<u64> {
        if let Some(scan) = scan::Scan::of(rel, self)? {
            return Ok(scan.cost());
        }
        let inputs: Vec<u64> =
            rel.inputs().into_iter().map(|input| self.cost(input)).collect::<Result<_>>()?;
        Ok(match rel {
            Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, .. } => inputs[0].min(inputs[1]),
            Rel::Join { kind, .. } if *kind != JoinKind::Full => inputs[0],
            _ => inputs.into_iter().fold(0, u64::saturating_add),
        })
    }

    fn reads_vocabulary(&self, rel: &Rel) -> bool {
        match rel {
            Rel::Scan { table, .. } => *table >= self.schema.tables.len(),
            _ => rel.inputs().into_iter().any(|input| self.reads_vocabulary(input)),
        }
    }

    fn is_public(&self, rel: &Rel) -> bool {
        match rel {
            Rel::Scan { .. } => self.reads_vocabulary(rel),
            Rel::Values { .. } => true,
            _ => !rel.inputs().is_empty() && rel.inputs().into_iter().all(|input| self.is_public(input)),
        }
    }
}

fn flatten(rel: Rel, leaves: &mut Vec<Rel>, terms: &mut Vec<Scalar>) {
    let Rel::Join { kind: JoinKind::Inner, left, right, on } = rel else { return leaves.push(rel) };
    flatten(*left, leaves, terms);
    flatten(*right, leaves, terms);
    terms.extend(on.into_conjuncts());
}

/// Joins on those of the `terms` that read nothing else, and removes them.
fn join(left: Rel, right: Rel, terms: &mut Vec<Scalar>) -> Rel {
    let columns = &left.columns() | &right.columns();
    let on = Scalar::all(terms.extract_if(.., |term| term.reads_only(&columns)));
    fold(left.join(JoinKind::Inner, right, on))
}

/// Whether a term reads both, and nothing else.
fn are_tied(a: &Rel, b: &Rel, terms: &[Scalar]) -> bool {
    let (a, b) = (a.columns(), b.columns());
    terms.iter().any(|term| term.reads_only(&(&a | &b)) && !term.reads_only(&a) && !term.reads_only(&b))
}

/// Whether `rows` is tied to `leaf`, and to nothing else.
fn is_tied_only_to(rows: &Rel, leaf: &Rel, terms: &[Scalar]) -> bool {
    let (own, both) = (rows.columns(), &rows.columns() | &leaf.columns());
    are_tied(rows, leaf, terms)
        && terms.iter().all(|it| it.columns().is_disjoint(&own) || it.reads_only(&both))
}
