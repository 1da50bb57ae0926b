//! A vocabulary of any size, with the shape of OMOP's: hierarchies in which a concept may have two parents, ids in no
//! order of the hierarchy, and source codes that map to standard concepts.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

/// The concepts that records use beside those of the hierarchies, under the model's own ids: id, name, domain.
const FIXED: [(i64, &str, &str); 22] = [
    (0, "No matching concept", "Metadata"),
    (8507, "MALE", "Gender"),
    (8532, "FEMALE", "Gender"),
    (8515, "Asian", "Race"),
    (8516, "Black or African American", "Race"),
    (8527, "White", "Race"),
    (38003563, "Hispanic or Latino", "Ethnicity"),
    (38003564, "Not Hispanic or Latino", "Ethnicity"),
    (9201, "Inpatient Visit", "Visit"),
    (9202, "Outpatient Visit", "Visit"),
    (9203, "Emergency Room Visit", "Visit"),
    (8717, "Inpatient Hospital", "Visit"),
    (8756, "Outpatient Hospital", "Visit"),
    (32810, "Claim", "Type Concept"),
    (32817, "EHR", "Type Concept"),
    (32838, "EHR prescription", "Type Concept"),
    (32902, "Primary diagnosis", "Condition Status"),
    (8554, "percent", "Unit"),
    (8840, "milligram per deciliter", "Unit"),
    (8876, "millimeter mercury column", "Unit"),
    (38004446, "General Practice", "Provider"),
    (38004451, "Cardiology", "Provider"),
];
const CHILDREN: u64 = 4;
/// Ids are spread over this many values from [`FIRST_ID`] on. It is a prime, so multiplying permutes them.
const ID_RANGE: u64 = 36_999_997;
const FIRST_ID: u64 = 1_000_000;
const WORDS: [&str; 13] = [
    "acute", "chronic", "renal", "cardiac", "oral", "primary", "hepatic", "serum", "left", "viral",
    "topical", "mild", "total",
];
const VALID: &str = "19700101\t20991231";

/// One hierarchy of concepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    Condition,
    Drug,
    Procedure,
    Measurement,
    Observation,
    Device,
}

/// The concepts of a synthetic vocabulary. In each domain they are numbered from 0, the root, level by level.
#[derive(Clone, Copy, Debug)]
pub struct Concepts {
    /// The standard concepts of each domain. A fifth as many are source codes.
    per_domain: u64,
}

impl Domain {
    /// All of them.
    pub const ALL: [Domain; 6] = [
        Domain::Condition,
        Domain::Drug,
        Domain::Procedure,
        Domain::Measurement,
        Domain::Observation,
        Domain::Device,
    ];

    /// Of its standard concepts, and of its source codes.
    fn vocabularies(self) -> [&'static str; 2] {
        match self {
            Domain::Drug => ["RxNorm", "NDC"],
            Domain::Measurement => ["LOINC", "CPT4"],
            Domain::Procedure | Domain::Device => ["SNOMED", "HCPCS"],
            Domain::Condition | Domain::Observation => ["SNOMED", "ICD10CM"],
        }
    }

    fn class(self, number: u64) -> &'static str {
        match (self, number) {
            (Domain::Drug, 0..=20) => "ATC",
            (Domain::Drug, 21..=84) => "Ingredient",
            (Domain::Drug, _) => "Clinical Drug",
            (Domain::Measurement, _) => "Lab Test",
            _ => "Clinical Finding",
        }
    }
}

impl Concepts {
    /// The most that there is room for among the ids.
    pub const MAX: u64 = 20_000_000;

    /// About so many concepts in all.
    pub fn new(count: u64) -> Concepts {
        Concepts { per_domain: (count.min(Concepts::MAX) * 5 / 36).max(5) }
    }

    /// How many standard concepts each domain has.
    pub fn per_domain(&self) -> u64 {
        self.per_domain
    }

    /// The id of a standard concept.
    pub fn id(&self, domain: Domain, number: u64) -> i64 {
        (FIRST_ID + (number * 6 + domain as u64) * 22_801_763 % ID_RANGE) as i64
    }

    /// The id of the source code that maps to a standard concept. Only the first fifth have one.
    pub fn source_id(&self, domain: Domain, number: u64) -> Option<i64> {
        (number < self.per_domain / 5).then(|| self.id(domain, self.per_domain + number))
    }

    /// Writes its tables into `folder`, as Athena lays them out.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        std::fs::create_dir_all(folder)?;
        let create = |name: &str, header: &str| {
            let mut file = BufWriter::new(File::create(folder.join(name))?);
            writeln!(file, "{}", header.replace(' ', "\t")).map(|()| file)
        };
        let period = "valid_start_date valid_end_date invalid_reason";
        let about = "concept_name domain_id vocabulary_id concept_class_id standard_concept concept_code";
        let mut concepts = create("CONCEPT.csv", &format!("concept_id {about} {period}"))?;
        let mut links = create(
            "CONCEPT_RELATIONSHIP.csv",
            &format!("concept_id_1 concept_id_2 relationship_id {period}"),
        )?;
        let levels = "min_levels_of_separation max_levels_of_separation";
        let mut ancestry =
            create("CONCEPT_ANCESTOR.csv", &format!("ancestor_concept_id descendant_concept_id {levels}"))?;
        for (id, name, domain) in FIXED {
            writeln!(concepts, "{id}\t{name}\t{domain}\t{domain}\t{domain}\tS\t{id}\t{VALID}\t")?;
            writeln!(ancestry, "{id}\t{id}\t0\t0")?;
        }
        for (domain, number) in
            Domain::ALL.into_iter().flat_map(|it| (0..self.per_domain).map(move |n| (it, n)))
        {
            self.write_concept(domain, number, &mut concepts, &mut links)?;
            for (ancestor, (least, most)) in ancestors(number) {
                writeln!(
                    ancestry,
                    "{}\t{}\t{least}\t{most}",
                    self.id(domain, ancestor),
                    self.id(domain, number)
                )?;
            }
        }
        [concepts, links, ancestry].iter_mut().try_for_each(Write::flush)
    }

    fn write_concept(
        &self,
        domain: Domain,
        number: u64,
        concepts: &mut impl Write,
        links: &mut impl Write,
    ) -> io::Result<()> {
        let (id, [standard, source], class) =
            (self.id(domain, number), domain.vocabularies(), domain.class(number));
        let [first, second] = [number, number / 13].map(|it| WORDS[(it % 13) as usize]);
        let name = format!("{domain:?} {number}, {first} {second}");
        // One concept in 97 has been withdrawn.
        let (flag, reason) = if number % 97 == 96 { ("", "D") } else { ("S", "") };
        writeln!(
            concepts,
            "{id}\t{name}\t{domain:?}\t{standard}\t{class}\t{flag}\t{}\t{VALID}\t{reason}",
            id + 7
        )?;
        if let Some(code) = self.source_id(domain, number) {
            writeln!(concepts, "{code}\t{name} (code)\t{domain:?}\t{source}\tCode\t\tX{number}\t{VALID}\t")?;
            writeln!(links, "{code}\t{id}\tMaps to\t{VALID}\t\n{id}\t{code}\tMapped from\t{VALID}\t")?;
        }
        parents(number)
            .try_for_each(|parent| writeln!(links, "{id}\t{}\tIs a\t{VALID}\t", self.id(domain, parent)))
    }
}

/// One concept in six has a second parent, not far from its first.
fn parents(number: u64) -> impl Iterator<Item = u64> {
    let first = number.checked_sub(1).map(|before| before / CHILDREN);
    let second = first.filter(|_| number % 6 == 5).and_then(|first| first.checked_sub(1 + number % 61));
    first.into_iter().chain(second)
}

/// A concept and all above it, each with the fewest and the most levels between.
fn ancestors(number: u64) -> BTreeMap<u64, (u32, u32)> {
    let (mut found, mut pending) = (BTreeMap::new(), BTreeMap::from([(number, (0, 0))]));
    // A parent has a lower number, so the highest has been reached by all its paths.
    while let Some((concept, (least, most))) = pending.pop_last() {
        for parent in parents(concept) {
            let levels = pending.entry(parent).or_insert((least + 1, most + 1));
            *levels = (levels.0.min(least + 1), levels.1.max(most + 1));
        }
        found.insert(concept, (least, most));
    }
    found
}
