//! What the names in a table's statements mean now, and when `REFRESH TABLE` refuses to read that, because the earlier
//! source may be the one that is wanted. A source that is gone is read as it was.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::version::{Change, Link, Source};
use super::{Table, legacy, meaning, quoted};
use crate::error::{Error, NOT_SUPPORTED};
use crate::names;
use crate::text::Text;
use crate::views::{View, used_by};

/// Finds the present sources of one table.
pub(super) struct Renewal {
    subject: View,
    /// The session's views and tables, as they are defined.
    present: Vec<View>,
    /// Whether the table is to get its own rows back, less the patients who have withdrawn.
    is_repair: bool,
    /// The recipe with which the table first read each source that still exists, by its name and lifetime.
    first_read: BTreeMap<(String, bool), String>,
    pub has_new_sources: bool,
}

impl Renewal {
    pub fn new(subject: &View, present: Vec<View>, is_repair: bool) -> Renewal {
        Renewal {
            subject: subject.clone(),
            present,
            is_repair,
            first_read: BTreeMap::new(),
            has_new_sources: false,
        }
    }

    /// The view or table that now has the name and lifetime of a `source`, unless it is the one that is being refreshed.
    /// A table that has taken an extract's name is not that source, nor the other way round.
    fn successor(&self, source: &View) -> Option<&View> {
        let is_alike = |view: &&View| view.is_named_as(source) && view.is_extract() == source.is_extract();
        self.present.iter().find(is_alike).filter(|view| !view.is_named_as(&self.subject))
    }

    fn has_lost(&self, source: &View) -> bool {
        !self.present.iter().any(|view| view.is_named_as(source))
    }

    /// The views among which a `change` is read again: all lasting ones, the sources that are gone, and only those
    /// temporary ones that it read. So no temporary table comes to hide a lasting source, or stops hiding one.
    fn scope(&self, change: &Change) -> Result<Vec<View>, Error> {
        let earlier = Vec::from_iter(
            change.sources.iter().map(|source| source.version().map_or(&self.subject, |it| it)),
        );
        let mut scope =
            Vec::from_iter(self.present.iter().filter(|view| !view.is_temporary && !view.is_extract()));
        for &source in &earlier {
            let mut wanted = Vec::new();
            match self.successor(source).filter(|_| source.is_temporary && self.subject.is_temporary) {
                Some(successor) if successor.table.is_none() => {
                    wanted = used_by(&self.present, &Text::new(&successor.definition)?);
                    let is_gone = |name: &str| earlier.iter().any(|it| it.name == name && self.has_lost(it));
                    if let Some(View { name, .. }) = wanted.iter().find(|view| is_gone(&view.name)) {
                        let view = &successor.name;
                        return Err(
                            self.refusal(format!("read another \"{name}\" than \"{view}\" now reads"))
                        );
                    }
                    wanted.retain(|view| {
                        !view.is_hiding() && earlier.iter().all(|it| it.name != view.name || it.is_temporary)
                    });
                    wanted.push(successor);
                }
                successor => wanted.push(successor.unwrap_or(source)),
            }
            for view in wanted {
                if !scope.iter().any(|listed| listed.is_named_as(view)) {
                    scope.push(view);
                }
            }
        }
        Ok(scope.into_iter().cloned().collect())
    }

    /// Gives a `change` of the `table` the sources that its names mean now. A table that is made as before keeps its
    /// version, which has the dates that were read.
    pub async fn resolve(&self, table: &Table, change: &mut Change) -> Result<(), Error> {
        let scope = self.scope(change)?;
        let query = change.action.query(&self.subject.name, table)?.into_owned();
        let read = names::read_among(&scope, &Text::new(&query)?).await?;
        let link = |now: &View| {
            let same = change.linked().find(|then| now.table.is_some() && then.is_made_as(now));
            same.cloned().unwrap_or_else(|| Link::to(now))
        };
        let source = |now: &View| {
            if !now.is_named_as(&self.subject) {
                return Ok(Source::Version(link(now)));
            }
            let is_own = |then: &&Source| then.version().is_none_or(|then| then.is_named_as(now));
            let circle = || self.refusal("was made from a view that now reads it in turn".to_owned());
            change.sources.iter().find(is_own).cloned().ok_or_else(circle)
        };
        let sources = read.views.into_iter().map(source).collect::<Result<_, Error>>()?;
        let extract = change.extract.as_ref().map(|then| link(self.successor(then).unwrap_or(then)));
        change.reads_extract = extract.is_some() && read.has_schema_table;
        (change.sources, change.extract) = (sources, extract);
        Ok(())
    }

    /// Refuses the sources that a statement has `now`, if those that it had `then` may be meant.
    pub async fn check(
        &mut self,
        profile: &Profile,
        then: &Change,
        now: &Change,
        shows_in_rows: bool,
        schema: &Arc<Schema>,
    ) -> Result<(), Error> {
        self.check_frozen(then)?;
        for source in then.read().filter(|_| shows_in_rows) {
            if self.successor(source).is_some() {
                let (key, recipe) = ((source.name.clone(), source.is_temporary), source.recipe());
                if *self.first_read.entry(key).or_insert_with(|| recipe.to_string()) != recipe {
                    let name = &source.name;
                    return Err(
                        self.refusal(format!("has rows of \"{name}\" from before and after a change of it"))
                    );
                }
            }
        }
        for source in now.read().filter(|source| !source.is_named_as(&self.subject)) {
            let name = &source.name;
            match self.successor(source) {
                None => self.check_gone(source, name, &mut BTreeSet::new())?,
                Some(successor) if !successor.is_made_as(source) => {
                    return Err(self.refusal(format!(
                        "was made from another temporary \"{name}\" than this session has"
                    )));
                }
                Some(_) if then.had(source) => {}
                Some(_) if self.is_repair => {
                    return Err(self.refusal(format!("was made from an earlier \"{name}\"")).with_hint(format!(
                        "REFRESH TABLE {} KEEP SOURCES gives it its rows back, less those withdrawn. A plain REFRESH TABLE after that reads the present \"{name}\"",
                        quoted(&self.subject.name)
                    )));
                }
                // Each refresh would feed the table its own rows.
                Some(_) if self.is_read_by(source, &mut BTreeSet::new()) => {
                    let why =
                        format!("was made from an earlier \"{name}\", and the present one reads it in turn");
                    return Err(self.refusal(why));
                }
                Some(_) => meaning::check(profile, source, schema).await?,
            }
        }
        Ok(())
    }

    /// An earlier release's text cannot be given another source, nor be told from its sources.
    fn check_frozen(&self, change: &Change) -> Result<(), Error> {
        let others = self.present.iter().filter(|view| !view.is_named_as(&self.subject));
        legacy::copied_among(change, others).map_or(Ok(()), |View { name, .. }| {
            let why = "has rows from an earlier release, which did not keep their statements";
            Err(self.refusal(format!("{why}, and those may have read \"{name}\"")))
        })
    }

    /// Refuses a `source` that is `gone`, or was read through one that is, if any of its own sources has changed.
    fn check_gone<'a>(
        &self,
        source: &'a View,
        gone: &str,
        seen: &mut BTreeSet<&'a str>,
    ) -> Result<(), Error> {
        for change in source.changes_in_rows() {
            self.check_frozen(change)?;
            for link in change.read().filter(|link| seen.insert(link.id())).collect::<Vec<_>>() {
                match self.successor(link) {
                    None => self.check_gone(link, gone, seen)?,
                    Some(successor) if successor.is_made_as(link) => {}
                    Some(View { name, .. }) => {
                        let why = format!(
                            "was made from \"{gone}\", which is gone, and that from an earlier \"{name}\""
                        );
                        return Err(self.refusal(why));
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether the `source` was made from any table with the subject's name.
    fn is_read_by<'a>(&self, source: &'a View, seen: &mut BTreeSet<&'a str>) -> bool {
        source.changes_in_rows().any(|change| {
            legacy::copied_among(change, [&self.subject].into_iter()).is_some()
                || change.read().any(|link| {
                    link.is_named_as(&self.subject) || seen.insert(link.id()) && self.is_read_by(link, seen)
                })
        })
    }

    /// The present tables whose refresh could change the subject's: those that it now reads, also through sources that are gone.
    pub async fn dependencies(&self) -> Result<Vec<Link>, Error> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        let mut waiting = vec![Link::to(&self.subject)];
        while let Some(version) = waiting.pop() {
            let Some(table) = &version.table else { continue };
            for change in table.changes.iter().filter(|change| !change.action.is_printed()) {
                let mut change = change.clone();
                if version.is_named_as(&self.subject) {
                    self.resolve(table, &mut change).await?;
                }
                for link in change.read().filter(|link| seen.insert(link.id().to_owned())) {
                    if self.successor(link).is_some() { &mut found } else { &mut waiting }.push(link.clone());
                }
            }
        }
        Ok(found)
    }

    pub fn refusal(&self, why: String) -> Error {
        let name = &self.subject.name;
        Error::new(NOT_SUPPORTED, format!("the table \"{name}\" {why}")).with_hint(format!(
            "drop it and make it again, or write REFRESH TABLE {} KEEP SOURCES to read its sources as they were",
            quoted(name)
        ))
    }
}

impl Change {
    /// Whether it had this `source`, or one that is made in the same way.
    pub(super) fn had(&self, source: &View) -> bool {
        self.linked().any(|then| then.is_made_as(source))
    }
}

impl View {
    fn is_made_as(&self, other: &View) -> bool {
        self.is_named_as(other) && self.recipe() == other.recipe()
    }

    fn changes_in_rows(&self) -> impl Iterator<Item = &Change> {
        self.table.iter().flat_map(|table| {
            table
                .changes
                .iter()
                .enumerate()
                .filter(|&(place, _)| table.rests_on(place))
                .map(|(_, change)| change)
        })
    }
}
