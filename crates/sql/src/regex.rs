//! The regular expressions that PostgreSQL and `regex-syntax` read alike. Any other is refused.

use regex_syntax::ast::{
    self, AssertionKind, Ast, ClassAsciiKind, ClassPerlKind, ClassSet, ClassSetItem, GroupKind, LiteralKind,
    RepetitionKind, RepetitionRange,
};

use crate::SqlError;

type Result<T> = std::result::Result<T, SqlError>;

/// PostgreSQL's greatest count in braces.
const MAX_COUNT: u32 = 255;
const MAX_DEPTH: u32 = 32;

/// A pattern, with the C locale's classes and cases.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Regex {
    /// One character that is, or else is not, among some of ASCII. Bit `i` stands for the code `i`.
    Class {
        members: u128,
        is_negated: bool,
    },
    /// One byte of a character outside ASCII.
    Byte(u8),
    Start,
    End,
    Sequence(Vec<Regex>),
    Either(Vec<Regex>),
    Repeated {
        of: Box<Regex>,
        fewest: u32,
        most: Option<u32>,
    },
}

impl Regex {
    /// Reads the right side of `~`, or of `~*`.
    pub fn parse(pattern: &str, ignores_case: bool) -> Result<Regex> {
        let parsed = ast::parse::ParserBuilder::new().nest_limit(MAX_DEPTH).build().parse(pattern);
        // In brackets, PostgreSQL takes two hyphens for a range.
        let ast = parsed.ok().filter(|_| !pattern.contains("--"));
        ast.and_then(|ast| Reader { pattern, ignores_case }.regex(&ast)).ok_or_else(|| {
            SqlError::unsupported(format!("the regular expression '{pattern}'"))
                .help(r"it may have characters, . ^ $ | ( ) * + ? {m,n}, \d \s \w, and ASCII in brackets")
        })
    }
}

struct Reader<'p> {
    pattern: &'p str,
    ignores_case: bool,
}

impl Reader<'_> {
    fn regex(&self, ast: &Ast) -> Option<Regex> {
        let each = |asts: &[Ast]| asts.iter().map(|ast| self.regex(ast)).collect::<Option<_>>();
        Some(match ast {
            Ast::Empty(_) => Regex::Sequence(Vec::new()),
            Ast::Literal(literal) => match character(literal)? {
                own if own.is_ascii() => self.class(1 << own as u32, false),
                own => Regex::Sequence(own.to_string().bytes().map(Regex::Byte).collect()),
            },
            Ast::Dot(_) => self.class(0, true),
            Ast::Assertion(it) if it.kind == AssertionKind::StartLine => Regex::Start,
            Ast::Assertion(it) if it.kind == AssertionKind::EndLine => Regex::End,
            Ast::ClassPerl(class) => self.class(shorthand(&class.kind), class.negated),
            Ast::ClassBracketed(class) if let ClassSet::Item(item) = &class.kind => {
                self.class(members(item)?, class.negated)
            }
            Ast::Group(group) => match &group.kind {
                GroupKind::CaptureIndex(_) => self.regex(&group.ast)?,
                GroupKind::NonCapturing(flags) if flags.items.is_empty() => self.regex(&group.ast)?,
                _ => return None,
            },
            Ast::Concat(it) => Regex::Sequence(each(&it.asts)?),
            Ast::Alternation(it) => Regex::Either(each(&it.asts)?),
            Ast::Repetition(it) if !matches!(*it.ast, Ast::Repetition(_) | Ast::Assertion(_)) => {
                let (fewest, most) = match it.op.kind {
                    RepetitionKind::ZeroOrOne => (0, Some(1)),
                    RepetitionKind::ZeroOrMore => (0, None),
                    RepetitionKind::OneOrMore => (1, None),
                    RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
                    RepetitionKind::Range(RepetitionRange::AtLeast(count)) => (count, None),
                    RepetitionKind::Range(RepetitionRange::Bounded(fewest, most)) => (fewest, Some(most)),
                };
                let written = &self.pattern[it.op.span.start.offset..it.op.span.end.offset];
                (most.unwrap_or(fewest) <= MAX_COUNT && !written.contains(char::is_whitespace))
                    .then_some(())?;
                Regex::Repeated { of: Box::new(self.regex(&it.ast)?), fewest, most }
            }
            _ => return None,
        })
    }

    fn class(&self, members: u128, is_negated: bool) -> Regex {
        let (upper, lower) =
            (members & those(u8::is_ascii_uppercase), members & those(u8::is_ascii_lowercase));
        let others = if self.ignores_case { upper << (b'a' - b'A') | lower >> (b'a' - b'A') } else { 0 };
        Regex::Class { members: members | others, is_negated }
    }
}

/// A character that stands for itself, perhaps after a backslash.
fn character(literal: &ast::Literal) -> Option<char> {
    matches!(literal.kind, LiteralKind::Verbatim | LiteralKind::Meta | LiteralKind::Superfluous)
        .then_some(literal.c)
}

fn members(item: &ClassSetItem) -> Option<u128> {
    let code = |literal| character(literal).filter(char::is_ascii).map(|it| it as u8);
    Some(match item {
        ClassSetItem::Literal(literal) => 1 << code(literal)?,
        ClassSetItem::Range(range) => {
            let codes = code(&range.start)?..=code(&range.end)?;
            those(|code| codes.contains(code))
        }
        ClassSetItem::Ascii(class) if !class.negated => match class.kind {
            ClassAsciiKind::Alnum => those(u8::is_ascii_alphanumeric),
            ClassAsciiKind::Alpha => those(u8::is_ascii_alphabetic),
            ClassAsciiKind::Digit => shorthand(&ClassPerlKind::Digit),
            ClassAsciiKind::Lower => those(u8::is_ascii_lowercase),
            ClassAsciiKind::Punct => those(u8::is_ascii_punctuation),
            ClassAsciiKind::Space => shorthand(&ClassPerlKind::Space),
            ClassAsciiKind::Upper => those(u8::is_ascii_uppercase),
            _ => return None,
        },
        ClassSetItem::Perl(class) if !class.negated => shorthand(&class.kind),
        ClassSetItem::Union(union) => {
            // PostgreSQL allows a lone hyphen only at either end, and may begin a range with a bracket that comes first.
            let is_hyphen = |it: &ClassSetItem| matches!(it, ClassSetItem::Literal(it) if it.c == '-' && it.kind == LiteralKind::Verbatim);
            let inner = union.items.get(1..union.items.len().saturating_sub(1)).unwrap_or_default();
            (!inner.iter().any(is_hyphen)).then_some(())?;
            union.items.iter().try_fold(0, |all, item| Some(all | members(item)?))?
        }
        _ => return None,
    })
}

fn shorthand(kind: &ClassPerlKind) -> u128 {
    match kind {
        ClassPerlKind::Digit => those(u8::is_ascii_digit),
        ClassPerlKind::Space => those(|code| matches!(code, b'\t'..=b'\r' | b' ')),
        ClassPerlKind::Word => those(|code| code.is_ascii_alphanumeric() || *code == b'_'),
    }
}

fn those(is_member: impl Fn(&u8) -> bool) -> u128 {
    (0..128).filter(is_member).map(|code| 1 << code).sum()
}

/// The regular expression that a pattern of `SIMILAR TO` stands for.
pub(crate) fn of_similar(pattern: &str, escape: &str) -> Result<String> {
    let unsupported = || SqlError::unsupported(format!("the pattern '{pattern}' with the escape '{escape}'"));
    if escape.len() > 1 {
        return Err(unsupported());
    }
    let (mut regex, mut characters, mut in_brackets) = (String::new(), pattern.chars(), false);
    while let Some(own) = characters.next() {
        match own {
            // PostgreSQL's releases differ in where they take brackets with these to end.
            _ if in_brackets && (escape.starts_with(own) || matches!(own, '[' | '\\')) => {
                return Err(unsupported());
            }
            ']' if in_brackets && (regex.ends_with('[') || regex.ends_with("[^")) => {
                return Err(unsupported());
            }
            _ if escape.starts_with(own) => {
                regex.extend(['\\', characters.next().filter(|next| *next != '"').ok_or_else(unsupported)?]);
            }
            _ if in_brackets || own == '[' => {
                regex.push(own);
                in_brackets = own != ']';
            }
            '%' => regex.push_str(".*"),
            '_' => regex.push('.'),
            '(' => regex.push_str("(?:"),
            '\\' | '.' | '^' | '$' => regex.extend(['\\', own]),
            _ => regex.push(own),
        }
    }
    Ok(format!("^(?:{regex})$"))
}
