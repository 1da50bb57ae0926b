//! The copies that a table's text has of the tables and views that it was made from.
//!
//! A copy lets a table keep its rows whatever becomes of its source. `REFRESH TABLE` repeats the table's statements, so it
//! puts the source's present definition in the copy's place. Where that may not be what is meant, it is refused.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Table, defines_extract, quoted, refresh};
use crate::error::{Error, NOT_SUPPORTED};
use crate::hidden;
use crate::text::Text;
use crate::views::{AFTER_QUERY, View, Views, used_by};

/// It ends the copy of a temporary table or view, which a lasting one of its name must not replace.
const TEMPORARY: &str = "\n/* TEMPORARY */\n)";

/// The session's `views`, as they are copied into a table's text.
pub(super) fn marked(mut views: Vec<View>, session: &Views) -> Vec<View> {
    for view in views.iter_mut().filter(|view| session.is_temporary(&view.name)) {
        if let Some(open) = view.definition.strip_suffix(AFTER_QUERY) {
            view.definition = format!("{open}{TEMPORARY}");
        }
    }
    views
}

/// The researcher's `query`, with one more space in each `WITH` that could be taken for a list of copies.
pub(super) fn unlike_copies(query: &str) -> Result<String, Error> {
    let (text, mut spaced) = (Text::new(query)?, query.to_owned());
    for spelled in (0..text.token_count()).rev().filter_map(|at| Spelled::at(&text, at)) {
        spaced.insert(spelled.place.start + "WITH".len(), ' ');
    }
    Ok(spaced)
}

/// A query with the copies before it, exactly as [`crate::views::spelled_out`] writes it.
struct Spelled<'a> {
    copies: Vec<Copy<'a>>,
    /// In its parentheses.
    query: &'a str,
    place: Range<usize>,
    next_token: usize,
}

struct Copy<'a> {
    name: String,
    definition: &'a str,
}

impl<'a> Spelled<'a> {
    /// The one that begins at token number `start`, if any does.
    fn at(text: &Text<'a>, start: usize) -> Option<Spelled<'a>> {
        let offset = |at: usize| text.text.len() - text.from(at).len();
        let after_list = |at: usize| text.list(at).map(|(_, end)| end);
        let enclosed =
            |tokens: Range<usize>| Some(text.between(tokens)).filter(|it| it.ends_with(AFTER_QUERY));
        text.from(start).strip_prefix("WITH ")?;
        let (mut copies, mut at) = (Vec::new(), start);
        while at == start || text.from(at).starts_with(", ") {
            // `name [(columns)] AS [TABLE | EXTRACT] [WITH (options)] (query)`
            let mut open = after_list(at + 2).unwrap_or(at + 2) + 1;
            open += usize::from(["table", "extract"].contains(&&*text.word(open)));
            open = if text.word(open) == "with" { after_list(open + 1)? } else { open };
            let end = after_list(open)?;
            copies.push(Copy { name: text.word(at + 1), definition: enclosed(at + 1..end)? });
            at = end;
        }
        let next_token = after_list(at)?;
        let query = enclosed(at..next_token)?;
        let place = offset(start)..offset(at) + query.len();
        let spelled = Spelled { copies, query, place, next_token };
        let definitions = Vec::from_iter(spelled.copies.iter().map(|copy| copy.definition.to_owned()));
        (text.text[spelled.place.clone()] == spelled.with(&definitions)).then_some(spelled)
    }

    fn with(&self, definitions: &[String]) -> String {
        format!("WITH {} {}", definitions.join(", "), self.query)
    }
}

/// Replaces the copies in one table's text.
pub(super) struct Renewal<'a> {
    name: &'a str,
    is_temporary: bool,
    marks_temporary_sources: bool,
    /// Whether the table is to get its own rows back, less the patients who have withdrawn.
    is_repair: bool,
    lasting: Vec<View>,
    /// The same with the temporary ones, which are marked.
    all: Vec<View>,
    /// The first copy of each source that still exists.
    copied: BTreeMap<(String, bool), String>,
    /// The present sources that it has put in.
    pub taken: Vec<View>,
    /// Each query whose sources it has changed, before and after.
    pub changed: Vec<[String; 2]>,
}

impl<'a> Renewal<'a> {
    pub fn new(name: &'a str, table: &Table, session: &Views, is_repair: bool) -> Result<Renewal<'a>, Error> {
        let (copied, taken, changed) = Default::default();
        let (lasting, all) = (session.lasting()?, marked(session.all()?, session));
        Ok(Renewal {
            name,
            is_temporary: session.is_temporary(name),
            marks_temporary_sources: table.marks_temporary_sources,
            is_repair,
            lasting,
            all,
            copied,
            taken,
            changed,
        })
    }

    /// The `sql` with the present sources. It may be the copy of one that is `gone`.
    pub fn renewed(&mut self, sql: &str, gone: Option<&str>) -> Result<String, Error> {
        let (text, mut renewed, mut done, mut at) = (Text::new(sql)?, String::new(), 0, 0);
        while at < text.token_count() {
            let Some(spelled) = Spelled::at(&text, at) else {
                at += 1;
                continue;
            };
            let (old, taken) = (&sql[spelled.place.clone()], self.taken.len());
            let new = spelled.with(&self.definitions(&spelled.copies, gone)?);
            renewed.extend([&sql[done..spelled.place.start], &new]);
            self.changed.extend((self.taken.len() > taken).then(|| [old.to_owned(), new]));
            (done, at) = (spelled.place.end, spelled.next_token);
        }
        Ok(renewed + &sql[done..])
    }

    /// What takes the place of one query's `copies`. A view comes after all that it now reads.
    fn definitions(&mut self, copies: &[Copy<'_>], gone: Option<&str>) -> Result<Vec<String>, Error> {
        let mut listed = Vec::<((String, bool), String)>::new();
        // What a temporary table hid then has an alias in the copies.
        let mut lasting = self.lasting.clone();
        for name in copies.iter().filter_map(|copy| hidden::own_name(&copy.name)) {
            hidden::hide(&mut lasting, name)?;
        }
        for Copy { name, definition } in copies {
            let source = (name.clone(), definition.ends_with(TEMPORARY));
            let is_own = (&*source.0, source.1) == (self.name, self.is_temporary);
            let views = if source.1 { &self.all } else { &lasting };
            // A table that has taken an extract's name is not that source, nor the other way round.
            let is_alike = |present: &Vec<View>| {
                present.last().is_some_and(|it| it.is_extract() == defines_extract(name, definition))
            };
            let Some(mut present) = present(views, &source)?.filter(|it| !is_own && is_alike(it)) else {
                // An `INSERT` or a `DELETE` may have read the table's own earlier rows, which have sources too.
                let renewed = self.renewed(definition, gone.or((!is_own).then_some(name)))?;
                listed.push((source, renewed));
                continue;
            };
            let then = refresh::without_dates(definition)?;
            if *self.copied.entry(source.clone()).or_insert_with(|| then.clone()) != then {
                return Err(
                    self.refusal(format!("has rows of \"{name}\" from before and after a change of it"))
                );
            }
            if refresh::without_dates(&present[present.len() - 1].definition)? == then {
                present.clear();
            } else {
                self.check_meant(&source, gone)?;
                self.check_no_circle(name, &present)?;
            }
            let definitions = match present.is_empty() {
                true => vec![(source, (*definition).to_owned())],
                false => Vec::from_iter(present.iter().map(|view| {
                    ((view.name.clone(), view.definition.ends_with(TEMPORARY)), view.definition.clone())
                })),
            };
            for (source, definition) in definitions {
                if listed.iter().all(|(earlier, _)| *earlier != source) {
                    listed.push((source, definition));
                }
            }
            self.taken.extend(present);
        }
        Ok(listed.into_iter().map(|(_, definition)| definition).collect())
    }

    /// Refuses to read a source that has changed, if its earlier definition may be the one that is wanted.
    fn check_meant(&self, (name, is_temporary): &(String, bool), gone: Option<&str>) -> Result<(), Error> {
        let why = match gone {
            Some(gone) => {
                format!("was made from \"{gone}\", which is gone, and that from an earlier \"{name}\"")
            }
            None if !self.marks_temporary_sources => {
                format!(
                    "is of an earlier release, which did not note whether its source is the present \"{name}\""
                )
            }
            None if *is_temporary && !self.is_temporary => {
                format!("was made from another temporary \"{name}\" than this session has")
            }
            None if self.is_repair => {
                let why = format!("was made from an earlier \"{name}\"");
                return Err(self.refusal(why).with_hint(format!(
                    "REFRESH TABLE {} KEEP SOURCES gives it its rows back, less those withdrawn. A plain REFRESH TABLE after that reads the present \"{name}\"",
                    quoted(self.name)
                )));
            }
            None => return Ok(()),
        };
        Err(self.refusal(why))
    }

    /// Refuses the `present` definitions of a source that reads the table. Each refresh would feed the table its own rows.
    fn check_no_circle(&self, source: &str, present: &[View]) -> Result<(), Error> {
        let leads_back = |view: &View| match view.name == self.name {
            true => view.definition.ends_with(TEMPORARY) == self.is_temporary,
            false => has_copy(view, self.name),
        };
        if present.iter().any(leads_back) {
            let why = format!("was made from an earlier \"{source}\", and the present one reads it in turn");
            return Err(self.refusal(why));
        }
        Ok(())
    }

    pub fn refusal(&self, why: String) -> Error {
        Error::new(NOT_SUPPORTED, format!("the table \"{}\" {why}", self.name)).with_hint(format!(
            "drop it and make it again, or write REFRESH TABLE {} KEEP SOURCES to read its sources as they were",
            quoted(self.name)
        ))
    }
}

/// The one of the `views` with this name and lifetime, after those that it reads by their names.
fn present(views: &[View], (name, is_temporary): &(String, bool)) -> Result<Option<Vec<View>>, Error> {
    let is_meant = |view: &View| view.name == *name && view.definition.ends_with(TEMPORARY) == *is_temporary;
    let Some(place) = views.iter().position(is_meant) else { return Ok(None) };
    let source = &views[place];
    let read = match source.table {
        Some(_) => Vec::new(),
        None => used_by(&views[..place], &Text::new(&source.definition)?),
    };
    Ok(Some(read.into_iter().chain([source]).cloned().collect()))
}

fn has_copy(view: &View, source: &str) -> bool {
    view.definition.contains(&format!("{}(", quoted(source)))
}

/// The `names` of some of the `views`, each after those that it has copies of, as far as any order allows that.
pub(super) fn sources_first(mut names: Vec<String>, views: &[View]) -> Vec<String> {
    let reads = |name: &str, source: &str| {
        name != source && views.iter().any(|view| view.name == name && has_copy(view, source))
    };
    let mut ordered = Vec::new();
    while !names.is_empty() {
        let free = names.iter().position(|name| !names.iter().any(|source| reads(name, source)));
        ordered.push(names.remove(free.unwrap_or(0)));
    }
    ordered
}
