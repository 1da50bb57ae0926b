//! The kinds of record that a criterion can name, and what it can ask of each.

use Attribute::*;

/// One of Circe's domains, in the terms of its table. In the SQL here, `c` is a record with its `start_date` and `end_date`.
pub(crate) struct Domain {
    pub name: &'static str,
    pub table: &'static str,
    pub id: &'static str,
    pub concept: &'static str,
    pub start: &'static str,
    pub end: &'static str,
    pub has_visits: bool,
    /// Beside those that are [`COMMON`].
    pub attributes: &'static [(&'static str, Attribute)],
}

/// What an attribute tests.
#[derive(Clone, Copy)]
pub(crate) enum Attribute {
    /// That the column is in a concept set. Like `CodesetId`, it applies before `First`.
    SourceSet(&'static str),
    /// That the column is in a list. `NameExclude` turns it round, and `NameCS` gives a concept set for the list.
    Concepts(&'static str),
    /// The same, of each hospital's report of a death, before the earliest is chosen.
    Reported(&'static str),
    /// The same, of a row in another table: what follows `FROM` to find it, and its column.
    Related(&'static str, &'static str),
    /// The difference between the year of this date and that of birth.
    Age(&'static str),
    Integer(&'static str),
    Decimal(&'static str),
    Date(&'static str),
    Text(&'static str),
    /// A condition that is asked for by `true`.
    Flag(&'static str),
}

pub(crate) const PERSON: &str = "person r WHERE r.person_id = c.person_id";
const VISIT: (&str, Attribute) = (
    "VisitType",
    Related(
        "visit_occurrence r WHERE r.person_id = c.person_id AND r.visit_occurrence_id = c.visit_occurrence_id",
        "r.visit_concept_id",
    ),
);
const PROVIDER: (&str, Attribute) = (
    "ProviderSpecialty",
    Related("provider r WHERE r.provider_id = c.provider_id", "r.specialty_concept_id"),
);
const PLACE: (&str, Attribute) = (
    "PlaceOfService",
    Related("care_site r WHERE r.care_site_id = c.care_site_id", "r.place_of_service_concept_id"),
);
const LENGTH: Attribute = Integer("c.end_date - c.start_date");
const UNIT: (&str, Attribute) = ("Unit", Concepts("c.unit_concept_id"));
const VALUE: (&str, Attribute) = ("ValueAsNumber", Decimal("c.value_as_number"));
const CODED_VALUE: (&str, Attribute) = ("ValueAsConcept", Concepts("c.value_as_concept_id"));

/// What can be asked of any record, and of an index event. All but those of the end hold alike for a day's records.
pub(crate) const COMMON: &[(&str, Attribute)] = &[
    ("Age", Age("c.start_date")),
    ("AgeAtStart", Age("c.start_date")),
    ("AgeAtEnd", Age("c.end_date")),
    ("Gender", Related(PERSON, "r.gender_concept_id")),
    ("Race", Related(PERSON, "r.race_concept_id")),
    ("Ethnicity", Related(PERSON, "r.ethnicity_concept_id")),
    ("OccurrenceStartDate", Date("c.start_date")),
    ("OccurrenceEndDate", Date("c.end_date")),
    ("EraStartDate", Date("c.start_date")),
    ("EraEndDate", Date("c.end_date")),
    ("PeriodStartDate", Date("c.start_date")),
    ("PeriodEndDate", Date("c.end_date")),
];

pub(crate) const DRUG_END: &str =
    "COALESCE(drug_exposure_end_date, drug_exposure_start_date + days_supply, drug_exposure_start_date + 1)";

pub(crate) const DOMAINS: &[Domain] = &[
    Domain {
        name: "ConditionOccurrence",
        table: "condition_occurrence",
        id: "condition_occurrence_id",
        concept: "condition_concept_id",
        start: "condition_start_date",
        end: "COALESCE(condition_end_date, condition_start_date + 1)",
        has_visits: true,
        attributes: &[
            ("ConditionSourceConcept", SourceSet("condition_source_concept_id")),
            ("ConditionType", Concepts("c.condition_type_concept_id")),
            ("ConditionStatus", Concepts("c.condition_status_concept_id")),
            ("StopReason", Text("c.stop_reason")),
            VISIT,
            PROVIDER,
        ],
    },
    Domain {
        name: "DrugExposure",
        table: "drug_exposure",
        id: "drug_exposure_id",
        concept: "drug_concept_id",
        start: "drug_exposure_start_date",
        end: DRUG_END,
        has_visits: true,
        attributes: &[
            ("DrugSourceConcept", SourceSet("drug_source_concept_id")),
            ("DrugType", Concepts("c.drug_type_concept_id")),
            ("RouteConcept", Concepts("c.route_concept_id")),
            // Circe tests the start here.
            ("OccurrenceEndDate", Date("c.start_date")),
            ("Refills", Integer("c.refills")),
            ("Quantity", Decimal("c.quantity")),
            ("DaysSupply", Integer("c.days_supply")),
            ("StopReason", Text("c.stop_reason")),
            ("LotNumber", Text("c.lot_number")),
            VISIT,
            PROVIDER,
        ],
    },
    Domain {
        name: "ProcedureOccurrence",
        table: "procedure_occurrence",
        id: "procedure_occurrence_id",
        concept: "procedure_concept_id",
        start: "procedure_date",
        end: "procedure_date + 1",
        has_visits: true,
        attributes: &[
            ("ProcedureSourceConcept", SourceSet("procedure_source_concept_id")),
            ("ProcedureType", Concepts("c.procedure_type_concept_id")),
            ("Modifier", Concepts("c.modifier_concept_id")),
            ("Quantity", Integer("c.quantity")),
            VISIT,
            PROVIDER,
        ],
    },
    Domain {
        name: "Measurement",
        table: "measurement",
        id: "measurement_id",
        concept: "measurement_concept_id",
        start: "measurement_date",
        end: "measurement_date + 1",
        has_visits: true,
        attributes: &[
            ("MeasurementSourceConcept", SourceSet("measurement_source_concept_id")),
            ("MeasurementType", Concepts("c.measurement_type_concept_id")),
            ("Operator", Concepts("c.operator_concept_id")),
            ("RangeLow", Decimal("c.range_low")),
            ("RangeHigh", Decimal("c.range_high")),
            ("RangeLowRatio", Decimal("c.value_as_number / NULLIF(c.range_low, 0)")),
            ("RangeHighRatio", Decimal("c.value_as_number / NULLIF(c.range_high, 0)")),
            (
                "Abnormal",
                Flag(
                    "(c.value_as_number < c.range_low OR c.value_as_number > c.range_high \
                     OR c.value_as_concept_id IN (4155142, 4155143))",
                ),
            ),
            VALUE,
            CODED_VALUE,
            UNIT,
            VISIT,
            PROVIDER,
        ],
    },
    Domain {
        name: "Observation",
        table: "observation",
        id: "observation_id",
        concept: "observation_concept_id",
        start: "observation_date",
        end: "observation_date + 1",
        has_visits: true,
        attributes: &[
            ("ObservationSourceConcept", SourceSet("observation_source_concept_id")),
            ("ObservationType", Concepts("c.observation_type_concept_id")),
            ("Qualifier", Concepts("c.qualifier_concept_id")),
            ("ValueAsString", Text("c.value_as_string")),
            VALUE,
            CODED_VALUE,
            UNIT,
            VISIT,
            PROVIDER,
        ],
    },
    Domain {
        name: "DeviceExposure",
        table: "device_exposure",
        id: "device_exposure_id",
        concept: "device_concept_id",
        start: "device_exposure_start_date",
        end: "COALESCE(device_exposure_end_date, device_exposure_start_date + 1)",
        has_visits: true,
        attributes: &[
            ("DeviceSourceConcept", SourceSet("device_source_concept_id")),
            ("DeviceType", Concepts("c.device_type_concept_id")),
            ("UniqueDeviceId", Text("c.unique_device_id")),
            ("Quantity", Integer("c.quantity")),
            VISIT,
            PROVIDER,
        ],
    },
    Domain {
        name: "VisitOccurrence",
        table: "visit_occurrence",
        id: "visit_occurrence_id",
        concept: "visit_concept_id",
        start: "visit_start_date",
        end: "visit_end_date",
        has_visits: true,
        attributes: &[
            ("VisitSourceConcept", SourceSet("visit_source_concept_id")),
            ("VisitType", Concepts("c.visit_type_concept_id")),
            ("VisitLength", LENGTH),
            PROVIDER,
            PLACE,
        ],
    },
    Domain {
        name: "VisitDetail",
        table: "visit_detail",
        id: "visit_detail_id",
        concept: "visit_detail_concept_id",
        start: "visit_detail_start_date",
        end: "visit_detail_end_date",
        has_visits: true,
        attributes: &[
            ("VisitDetailSourceConcept", SourceSet("visit_detail_source_concept_id")),
            ("VisitDetailType", Concepts("c.visit_detail_type_concept_id")),
            ("VisitDetailStartDate", Date("c.start_date")),
            ("VisitDetailEndDate", Date("c.end_date")),
            // Circe takes this age at the end.
            ("Age", Age("c.end_date")),
            ("VisitDetailLength", LENGTH),
            PROVIDER,
            PLACE,
        ],
    },
    Domain {
        name: "Death",
        table: "death",
        id: "person_id",
        concept: "cause_concept_id",
        start: "death_date",
        end: "death_date + 1",
        has_visits: false,
        attributes: &[
            ("DeathSourceConcept", SourceSet("cause_source_concept_id")),
            ("DeathType", Reported("death_type_concept_id")),
        ],
    },
    Domain {
        name: "Specimen",
        table: "specimen",
        id: "specimen_id",
        concept: "specimen_concept_id",
        start: "specimen_date",
        end: "specimen_date + 1",
        has_visits: false,
        attributes: &[
            ("SpecimenType", Concepts("c.specimen_type_concept_id")),
            ("AnatomicSite", Concepts("c.anatomic_site_concept_id")),
            ("DiseaseStatus", Concepts("c.disease_status_concept_id")),
            ("Quantity", Decimal("c.quantity")),
            ("SourceId", Text("c.specimen_source_id")),
            UNIT,
        ],
    },
    Domain {
        name: "ObservationPeriod",
        table: "observation_period",
        id: "observation_period_id",
        concept: "period_type_concept_id",
        start: "observation_period_start_date",
        end: "observation_period_end_date",
        has_visits: false,
        attributes: &[("PeriodType", Concepts("c.period_type_concept_id")), ("PeriodLength", LENGTH)],
    },
    Domain {
        name: "ConditionEra",
        table: "condition_era",
        id: "condition_era_id",
        concept: "condition_concept_id",
        start: "condition_era_start_date",
        end: "condition_era_end_date",
        has_visits: false,
        attributes: &[("OccurrenceCount", Integer("c.condition_occurrence_count")), ("EraLength", LENGTH)],
    },
    Domain {
        name: "DrugEra",
        table: "drug_era",
        id: "drug_era_id",
        concept: "drug_concept_id",
        start: "drug_era_start_date",
        end: "drug_era_end_date",
        has_visits: false,
        attributes: &[
            ("OccurrenceCount", Integer("c.drug_exposure_count")),
            ("GapDays", Integer("c.gap_days")),
            ("EraLength", LENGTH),
        ],
    },
    Domain {
        name: "DoseEra",
        table: "dose_era",
        id: "dose_era_id",
        concept: "drug_concept_id",
        start: "dose_era_start_date",
        end: "dose_era_end_date",
        has_visits: false,
        attributes: &[("DoseValue", Decimal("c.dose_value")), ("EraLength", LENGTH), UNIT],
    },
];
