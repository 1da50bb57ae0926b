//! Where PostgreSQL 15 takes no keyword for a name, though the parser does. The lists are from `pg_get_keywords()`.

use super::*;

/// These name no table, window or column, but after a dot or as an output's alias.
const RESERVED: &str = "\
    all analyse analyze and any array as asc asymmetric authorization binary both case cast check collate \
    collation column concurrently constraint create cross current_catalog current_date current_role \
    current_schema current_time current_timestamp current_user default deferrable desc distinct do else end \
    except false fetch for foreign freeze from full grant group having ilike in initially inner intersect \
    into is isnull join lateral leading left like limit localtime localtimestamp natural not notnull null \
    offset on only or order outer overlaps placing primary references returning right select session_user \
    similar some symmetric table tablesample then to trailing true union unique user using variadic verbose \
    when where window with";

/// These are an output's alias only after `AS`. So is `at`, unless the output is a lone value.
const NEED_AS: &str = "\
    array as char character create day except fetch filter for from grant group having hour intersect into \
    isnull limit minute month notnull offset on order over overlaps precision returning second to union \
    varying where window with within without year";

/// Whether a table or a column of this name must be written in double quotes.
pub fn is_reserved(name: &str) -> bool {
    is_among(RESERVED, &Ident::new(name))
}

fn is_among(keywords: &str, name: &Ident) -> bool {
    name.quote_style.is_none() && keywords.split(' ').any(|keyword| name.value.eq_ignore_ascii_case(keyword))
}

impl Binder<'_> {
    /// Rejects a name that is a reserved word.
    pub(super) fn check_name(&self, name: &Ident) -> Result<()> {
        if name.quote_style == Some('\'') {
            return self.reject("a quoted text is no name; use double quotes", name.span);
        }
        if is_among(RESERVED, name) {
            let error = SqlError::new(format!("syntax error: {name} is a reserved word"));
            return Err(error.help("put a name like this in double quotes").at(name.span, self.text));
        }
        Ok(())
    }

    /// The name that an alias gives to an output.
    pub(super) fn label(&self, alias: &Ident, output: &Expr) -> Result<String> {
        let is_lone = matches!(
            output,
            Expr::Identifier(_)
                | Expr::CompoundIdentifier(_)
                | Expr::Function(_)
                | Expr::Value(_)
                | Expr::Nested(_)
                | Expr::Subquery(_)
                | Expr::Cast { .. }
                | Expr::Case { .. }
        );
        if (is_among(NEED_AS, alias) || is_among("at", alias) && !is_lone)
            && !self.after_as.contains(&alias.span)
        {
            let error = SqlError::new(format!("syntax error: the alias {alias} needs AS before it"));
            return Err(error.at(alias.span, self.text));
        }
        self.alias(alias)
    }
}
