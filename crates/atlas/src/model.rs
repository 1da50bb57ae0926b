//! What a definition can be about on one network: its kinds of record, and its table of people.
//!
//! An OMOP network has Circe's domains. Any other has a kind for each table that dates its patients' rows.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use trefoil_schema::{Column, Privacy, Schema, Table, Type, quoted};

use crate::definition::ConceptSet;
use crate::domains::{Attribute, DOMAINS, Domain};
use crate::{Definition, DefinitionError, Result, concept_sets, tables};

/// A number of days has fewer values than this, so adding it to a date cannot fail.
const MAX_DURATIONS: u128 = 1 << 16;

/// The kinds of record of one schema.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Model {
    /// Whether the schema is OMOP's, so that a definition means what it means to Circe.
    pub is_omop: bool,
    /// What a criterion can name.
    pub kinds: Vec<Kind>,
    /// The table that describes people, if there is one.
    pub people: Option<People>,
}

/// One kind of record. Its expressions are SQL on a row of its table.
#[derive(Clone, Debug, Serialize)]
pub struct Kind {
    /// Its name in a criterion.
    pub name: String,
    /// Its name for a reader.
    pub label: String,
    /// What the codes of its concept set may be: OMOP's domains, or else the names of columns.
    pub domains: Vec<String>,
    /// What else a criterion can ask of it.
    pub fields: Vec<Field>,
    #[serde(skip)]
    pub(crate) source: Source,
}

#[derive(Clone, Debug)]
pub(crate) struct Source {
    pub table: Table,
    pub patient: String,
    pub start: String,
    /// `None` if a record lasts only its day.
    pub end: Option<String>,
}

/// The table with a row, or one from each hospital, for each person.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct People {
    /// The table itself.
    #[serde(skip)]
    pub table: Table,
    /// Its patient column, as SQL.
    #[serde(skip)]
    pub patient: String,
    /// The year of birth in its row `r`, as SQL.
    pub birth_year: Option<String>,
    /// What a demographic criterion can ask beside an age.
    pub fields: Vec<Field>,
}

/// An attribute of a criterion.
#[derive(Clone, Debug, Serialize)]
pub struct Field {
    /// Its name in a criterion.
    pub name: String,
    /// Its name for a reader.
    pub label: String,
    /// What it takes.
    #[serde(flatten)]
    pub form: Form,
}

/// What an attribute takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "form", content = "domain", rename_all = "lowercase")]
pub enum Form {
    /// A range of numbers.
    Number,
    /// A range of dates.
    Date,
    /// A list of codes: of this domain, or of any if it is empty.
    Codes(String),
    /// `true`.
    Flag,
}

impl Model {
    /// It follows from the schema alone.
    pub fn of(schema: &Schema) -> Model {
        let has = |table, column| schema.table(table).is_some_and(|table| table.column(column).is_some());
        let is_omop = has("person", "year_of_birth") && has("observation_period", "person_id");
        if is_omop {
            let kinds = DOMAINS.iter().filter_map(|domain| omop_kind(domain, schema.table(domain.table)?));
            let fields = ["Gender", "Race", "Ethnicity"].map(|it| field(it, Form::Codes(it.to_owned())));
            let people = schema.table("person").and_then(People::of);
            let people = people.map(|people| People { fields: fields.into(), ..people });
            return Model { is_omop, kinds: kinds.collect(), people };
        }
        let undated = schema.tables.iter().filter(|table| dating(table).is_none());
        let people = undated.filter_map(People::of).min_by_key(|people| people.birth_year.is_none());
        let mut kinds: Vec<Kind> = schema.tables.iter().filter_map(|it| dated_kind(it, schema)).collect();
        kinds.extend(people.as_ref().and_then(death_kind));
        let people = people.map(|people| People { fields: fields(&people.table, schema), ..people });
        Model { is_omop, kinds, people }
    }

    /// Reads a definition in Circe's JSON, whose criteria name this model's kinds.
    pub fn read(&self, json: &str) -> Result<Definition> {
        if self.is_omop {
            return Definition::parse(json);
        }
        let mut whole: Value = serde_json::from_str(json.trim_start_matches('\u{feff}'))?;
        if let Some(Value::String(text)) = whole.get("expression") {
            whole = serde_json::from_str(text)?;
        }
        tables::adapt(&mut whole)?;
        let mut definition = Definition::parse(&whole.to_string())?;
        definition.model = Some(self.clone());
        Ok(definition)
    }

    /// The query for the `person_id` and `start_date` of each record whose code is in a concept set, given by its expression.
    pub fn records_in(&self, expression: &Value) -> Result<String> {
        let set = ConceptSet::deserialize(serde_json::json!({"id": 0, "expression": expression}))?;
        let mut selects = Vec::new();
        for kind in self.kinds.iter().filter(|kind| kind.may_hold(&set)) {
            let Source { table, patient, start, .. } = &kind.source;
            let test = match DOMAINS.iter().find(|domain| self.is_omop && domain.name == kind.name) {
                // An era is made of records that are counted already.
                Some(domain) if domain.name.ends_with("Era") || domain.name == "VisitDetail" => continue,
                Some(domain) => format!("{} IN ({})", domain.concept, concept_sets::query(&set)),
                None => tables::in_set(table, &set)?,
            };
            let table = quoted(&table.name);
            selects.push(format!(
                "SELECT {patient} AS person_id, {start} AS start_date FROM {table} WHERE {test}"
            ));
        }
        if selects.is_empty() {
            return Err(DefinitionError::Invalid("no table has codes like those of the set".to_owned()));
        }
        Ok(selects.join("\nUNION ALL "))
    }
}

impl Kind {
    /// Whether some code of the set is of a domain that it has.
    pub(crate) fn may_hold(&self, set: &ConceptSet) -> bool {
        let mut domains = set.expression.items.iter().filter_map(|item| item.concept.text("DOMAIN_ID"));
        domains.any(|domain| self.domains.iter().any(|own| own == domain))
    }
}

impl People {
    fn of(table: &Table) -> Option<People> {
        let patient = quoted(&table.columns[table.patient_column()?].name);
        let is_of_birth = |it: &&Column| is_named(it, &["birth", "born", "dob", "yob"]) && is_readable(it);
        let year_in = |column: &Column| match column.ty {
            Type::Date | Type::Timestamp => Some(format!("EXTRACT(YEAR FROM r.{})", quoted(&column.name))),
            _ => column.domain.has_ordinal(1970).then(|| format!("r.{}", quoted(&column.name))),
        };
        let birth_year = table.columns.iter().filter(is_of_birth).find_map(year_in);
        Some(People { table: table.clone(), patient, birth_year, fields: Vec::new() })
    }
}

fn omop_kind(domain: &Domain, table: &Table) -> Option<Kind> {
    let form = |name: &str, attribute: &Attribute| match attribute {
        Attribute::Integer(_) | Attribute::Decimal(_) => Some(Form::Number),
        Attribute::Concepts(_) if name == "Unit" => Some(Form::Codes(name.to_owned())),
        Attribute::Concepts(_) | Attribute::Related(..) => Some(Form::Codes(String::new())),
        Attribute::Flag(_) => Some(Form::Flag),
        _ => None,
    };
    let own = domain.attributes.iter().filter_map(|(name, it)| Some(field(name, form(name, it)?)));
    let words = in_words(domain.name);
    let domains = match words.split(' ').next()? {
        "Dose" => vec!["Drug".to_owned()],
        _ if ["Death", "ObservationPeriod"].contains(&domain.name) => Vec::new(),
        first => vec![first.to_owned()],
    };
    let (patient, start) = ("person_id".to_owned(), domain.start.to_owned());
    let source = Source { table: table.clone(), patient, start, end: None };
    Some(Kind { name: domain.name.to_owned(), label: words, domains, fields: own.collect(), source })
}

/// The column by which a table's rows are dated and ordered.
pub(crate) fn dating(table: &Table) -> Option<&Column> {
    Some(&table.columns[table.order_column?]).filter(|column| is_date(column))
}

fn dated_kind(table: &Table, schema: &Schema) -> Option<Kind> {
    let (patient, date) = (quoted(&table.columns[table.patient_column()?].name), dating(table)?);
    let start = day_in(date);
    let others = || table.columns.iter().filter(|it| it.name != date.name && is_readable(it));
    let last_day = others().find(|it| is_date(it) && is_named(it, &["end", "stop", "discharge"])).map(day_in);
    let is_duration = |it: &&Column| {
        matches!(it.ty, Type::SmallInt | Type::Integer)
            && it.domain.values() <= MAX_DURATIONS
            && is_named(it, &["days", "stay", "los"])
    };
    let after_days = others().find(is_duration).map(|days| format!("{start} + {}", quoted(&days.name)));
    let end = last_day.or(after_days).map(|end| format!("COALESCE({end}, {start})"));

    let mut fields = fields(table, schema);
    fields.retain(|field| field.name != date.name);
    let domains = fields.iter().filter(|it| matches!(it.form, Form::Codes(_))).map(|it| it.name.clone());
    let source = Source { table: table.clone(), patient, start, end };
    Some(Kind {
        name: table.name.clone(),
        label: in_words(&table.name),
        domains: domains.collect(),
        fields,
        source,
    })
}

fn death_kind(People { table, patient, .. }: &People) -> Option<Kind> {
    let is_of_death = |it: &&Column| is_named(it, &["death", "died", "deceased", "dod"]) && is_readable(it);
    let date = table.columns.iter().filter(is_of_death).find(|it| is_date(it))?;
    let source = Source { table: table.clone(), patient: patient.clone(), start: day_in(date), end: None };
    Some(Kind {
        name: "Death".into(),
        label: "Death".into(),
        domains: Vec::new(),
        fields: Vec::new(),
        source,
    })
}

/// A column holds codes if it is text, or lists its values, or a public table names them.
fn fields(table: &Table, schema: &Schema) -> Vec<Field> {
    let form = |column: &Column| match column.ty {
        Type::Date | Type::Timestamp => Form::Date,
        Type::Text { .. } | Type::Boolean => Form::Codes(column.name.clone()),
        _ if column.domain.is_listed() || names_of(&column.name, schema).is_some() => {
            Form::Codes(column.name.clone())
        }
        _ if is_named(column, &["id", "code", "group", "type"]) => Form::Codes(column.name.clone()),
        _ => Form::Number,
    };
    table.columns.iter().filter(|it| is_readable(it)).map(|it| field(&it.name, form(it))).collect()
}

/// The public table that names the codes of a column. Its first column is called the same, its second has the names,
/// and any further texts are groups of codes.
pub fn names_of<'a>(column: &str, schema: &'a Schema) -> Option<&'a Table> {
    let names_it = |table: &&Table| matches!(&table.columns[..], [code, Column { ty: Type::Text { .. }, .. }, ..] if code.name == column);
    schema.references.iter().map(|reference| &reference.table).find(names_it)
}

fn field(name: &str, form: Form) -> Field {
    Field { name: name.to_owned(), label: in_words(name), form }
}

/// Whether self-service may compare it with a constant.
fn is_readable(column: &Column) -> bool {
    column.privacy != Privacy::Sensitive && !column.may_identify()
}

fn is_date(column: &Column) -> bool {
    matches!(column.ty, Type::Date | Type::Timestamp)
}

fn is_named(column: &Column, words: &[&str]) -> bool {
    let name = in_words(&column.name).to_lowercase();
    name.split(' ').any(|word| words.contains(&word.strip_suffix("date").unwrap_or(word)))
}

pub(crate) fn day_in(column: &Column) -> String {
    let name = quoted(&column.name);
    if column.ty == Type::Timestamp { format!("CAST({name} AS DATE)") } else { name }
}

/// "Days supply", for `days_supply` or `DaysSupply`.
pub fn in_words(name: &str) -> String {
    let (mut words, mut is_in_word) = (String::new(), false);
    for letter in name.chars() {
        if letter == '_' || letter.is_uppercase() && is_in_word {
            words.push(' ');
        }
        is_in_word = letter.is_lowercase();
        match letter {
            '_' => {}
            _ if words.is_empty() => words.extend(letter.to_uppercase()),
            _ => words.extend(letter.to_lowercase()),
        }
    }
    words
}
