//! What DataFusion's planner is told about tables and functions.
//!
//! It is told no types: to it every column and every call is of type NULL, which goes with anything.
//! PostgreSQL's rules for types are applied afterwards, in `convert`.

use std::sync::{Arc, LazyLock};

use datafusion_common::arrow::datatypes::{self, DataType, Field, FieldRef};
use datafusion_common::{Result, TableReference, config::ConfigOptions, not_impl_err, plan_err};
use datafusion_expr::function::{AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion_expr::logical_plan::builder::LogicalTableSource;
use datafusion_expr::planner::ContextProvider;
use datafusion_expr::*;
use datafusion_sql::planner::{ParserOptions, SqlToRel};
use datafusion_sql::sqlparser::ast;
use trefoil_schema::Schema;

/// The scalar functions that a query may call by name.
pub(crate) const SCALARS: &[&str] = &[
    "abs",
    "age",
    "btrim",
    "ceil",
    "ceiling",
    "char_length",
    "character_length",
    "coalesce",
    "concat",
    "date",
    "date_diff",
    "date_part",
    "date_trunc",
    "datediff",
    "day",
    "ends_with",
    "exp",
    "floor",
    "greatest",
    "least",
    "left",
    "length",
    "ln",
    "log",
    "log10",
    "lower",
    "lpad",
    "ltrim",
    "make_date",
    "mod",
    "month",
    "nullif",
    "pow",
    "power",
    "quarter",
    "regexp_like",
    "replace",
    "right",
    "round",
    "rtrim",
    "sign",
    "split_part",
    "sqrt",
    "starts_with",
    "strpos",
    "substr",
    "substring",
    "to_char",
    "to_date",
    "trunc",
    "upper",
    "year",
];

/// The aggregate functions.
pub(crate) const AGGREGATES: &[&str] = &[
    "arg_max",
    "arg_min",
    "avg",
    "bool_and",
    "bool_or",
    "corr",
    "count",
    "covar_pop",
    "covar_samp",
    "every",
    "grouping",
    "max",
    "median",
    "min",
    "mode",
    "percentile_cont",
    "percentile_disc",
    "regr_avgx",
    "regr_avgy",
    "regr_count",
    "regr_intercept",
    "regr_r2",
    "regr_slope",
    "regr_sxx",
    "regr_sxy",
    "regr_syy",
    "stddev",
    "stddev_pop",
    "stddev_samp",
    "string_agg",
    "sum",
    "var_pop",
    "var_samp",
    "variance",
];

/// The functions that need OVER.
pub(crate) const WINDOWS: &[&str] = &[
    "cume_dist",
    "dense_rank",
    "first_value",
    "lag",
    "last_value",
    "lead",
    "matched_pair",
    "ntile",
    "percent_rank",
    "propensity",
    "rank",
    "row_number",
];

/// DataFusion's logical plan for a respelled query.
pub(crate) fn plan(query: ast::Query, schema: &Schema) -> Result<LogicalPlan> {
    let options = ParserOptions::new().with_parse_float_as_decimal(true).with_collect_spans(true);
    let statement = ast::Statement::Query(Box::new(query));
    SqlToRel::new_with_options(&Catalog(schema), options).sql_statement_to_plan(statement)
}

struct Catalog<'a>(&'a Schema);

impl ContextProvider for Catalog<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let Some(table) = self.0.all_tables().find(|table| table.name == name.table()) else {
            return plan_err!("no table {name}");
        };
        let fields = table.columns.iter().map(|column| Field::new(&column.name, DataType::Null, true));
        Ok(Arc::new(LogicalTableSource::new(Arc::new(datatypes::Schema::new(fields.collect::<Vec<_>>())))))
    }

    /// Operators arrive as calls too, and `bind` has refused unknown names already.
    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        (!AGGREGATES.contains(&name) && !WINDOWS.contains(&name)).then(|| Arc::new(Named(name.into()).into()))
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        AGGREGATES.contains(&name).then(|| Arc::new(Named(name.into()).into()))
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        WINDOWS.contains(&name).then(|| Arc::new(Named(name.into()).into()))
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        static OPTIONS: LazyLock<ConfigOptions> = LazyLock::new(|| {
            let mut options = ConfigOptions::default();
            // In PostgreSQL the order of a subquery is that of the query that reads it.
            options.sql_parser.enable_subquery_sort_elimination = false;
            options
        });
        &OPTIONS
    }

    fn udf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }
}

/// A function of which DataFusion knows only the name. It never runs one.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Named(String);

static ANY_ARGUMENTS: LazyLock<Signature> = LazyLock::new(|| {
    Signature::one_of(vec![TypeSignature::VariadicAny, TypeSignature::Nullary], Volatility::Immutable)
});

impl ScalarUDFImpl for Named {
    fn name(&self) -> &str {
        &self.0
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Null)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        not_impl_err!("running {} in the clear", self.0)
    }
}

impl AggregateUDFImpl for Named {
    fn name(&self) -> &str {
        &self.0
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Null)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        not_impl_err!("running {} in the clear", self.0)
    }
}

impl WindowUDFImpl for Named {
    fn name(&self) -> &str {
        &self.0
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn field(&self, field: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::new(field.name(), DataType::Null, true)))
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        not_impl_err!("running {} in the clear", self.0)
    }
}
