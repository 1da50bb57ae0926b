//! R's expressions: read, and written again as R names a term.

use std::fmt;

/// Everything that follows recurses over the tree, which can be as deep as the text is long.
const MAX_BYTES: usize = 4000;
const MAX_DEPTH: usize = 50;

/// With their precedence. None is a prefix of a later one.
const OPERATORS: [(&str, u8); 16] = [
    ("~", 1),
    ("|", 2),
    ("&", 3),
    ("==", 5),
    ("!=", 5),
    ("<=", 5),
    (">=", 5),
    ("<", 5),
    (">", 5),
    ("+", 6),
    ("-", 6),
    ("*", 7),
    ("/", 7),
    ("%in%", 8),
    (":", 9),
    ("^", 11),
];
const PREFIXES: [(&str, u8); 2] = [("!", 4), ("-", 10)];

/// A call's argument, and its name if it has one.
pub type Argument = (Option<String>, Expr);

#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Name(String),
    Number(f64),
    Text(String),
    Group(Box<Expr>),
    Prefix(&'static str, Box<Expr>),
    Infix(Box<Expr>, &'static str, Box<Expr>),
    Call(String, Vec<Argument>),
}

pub fn parse(text: &str) -> Result<Expr, String> {
    if text.len() > MAX_BYTES {
        return Err(format!("a formula may have {MAX_BYTES} bytes"));
    }
    let mut parser = Parser { rest: text };
    let expr = parser.expression(0, 0)?;
    if parser.rest.trim().is_empty() { Ok(expr) } else { Err(parser.expected("an operator")) }
}

#[derive(Clone, Copy)]
struct Parser<'a> {
    rest: &'a str,
}

fn is_in_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || matches!(letter, '_' | '.')
}

impl<'a> Parser<'a> {
    fn takes(&mut self, token: &str) -> bool {
        self.rest.trim_start().strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn expected(&self, what: &str) -> String {
        match self.rest.trim() {
            "" => format!("the formula ends where it needs {what}"),
            rest => format!("the formula needs {what} before `{}`", String::from_iter(rest.chars().take(30))),
        }
    }

    fn expression(&mut self, above: u8, depth: usize) -> Result<Expr, String> {
        if depth > MAX_DEPTH {
            return Err("the formula nests too deeply".to_owned());
        }
        let mut left = match PREFIXES.into_iter().find(|(prefix, _)| self.takes(prefix)) {
            Some((prefix, rank)) => Expr::Prefix(prefix, self.expression(rank, depth + 1)?.into()),
            None => self.operand(depth + 1)?,
        };
        while let Some((operator, rank)) =
            OPERATORS.into_iter().find(|&(operator, rank)| rank > above && self.takes(operator))
        {
            let right = self.expression(rank - u8::from(operator == "^"), depth + 1)?;
            left = Expr::Infix(left.into(), operator, right.into());
        }
        Ok(left)
    }

    fn operand(&mut self, depth: usize) -> Result<Expr, String> {
        if self.takes("(") {
            let inner = self.expression(0, depth)?;
            return if self.takes(")") { Ok(Expr::Group(inner.into())) } else { Err(self.expected("`)`")) };
        }
        if let Some(quote) = ["\"", "'", "`"].into_iter().find(|quote| self.takes(quote)) {
            let (text, rest) = self.rest.split_once(quote).ok_or("a quote in the formula is not closed")?;
            self.rest = rest;
            return match quote {
                _ if text.contains('\\') => Err("a backslash in a formula is not supported".to_owned()),
                "`" => Ok(Expr::Name(text.to_owned())),
                _ => Ok(Expr::Text(text.to_owned())),
            };
        }
        let (start, word) = (*self, self.word());
        if word.trim_start_matches('.').starts_with(|first: char| first.is_ascii_digit()) {
            let is_small = word.ends_with(['e', 'E']) && self.takes("-");
            let digits = if is_small { format!("{word}-{}", self.word()) } else { word.to_owned() };
            let number = digits.trim_end_matches('L').parse().ok().filter(|it: &f64| it.is_finite());
            return number.map(Expr::Number).ok_or_else(|| start.expected("a name or a number"));
        }
        match word {
            "" => Err(self.expected("a name or a number")),
            _ if self.takes("(") => Ok(Expr::Call(word.to_owned(), self.arguments(depth)?)),
            _ => Ok(Expr::Name(word.to_owned())),
        }
    }

    fn word(&mut self) -> &'a str {
        let text = self.rest.trim_start();
        self.rest = text.trim_start_matches(is_in_name);
        &text[..text.len() - self.rest.len()]
    }

    fn arguments(&mut self, depth: usize) -> Result<Vec<Argument>, String> {
        let mut arguments = Vec::new();
        while !self.takes(")") {
            if !arguments.is_empty() && !self.takes(",") {
                return Err(self.expected("`,` or `)`"));
            }
            let (start, name) = (*self, self.word());
            let is_named = !self.takes("==") && self.takes("=");
            if !is_named {
                *self = start;
            }
            arguments.push((is_named.then(|| name.to_owned()), self.expression(0, depth)?));
        }
        Ok(arguments)
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Expr::Name(name) if name.chars().all(is_in_name) => f.write_str(name),
            Expr::Name(name) => write!(f, "`{name}`"),
            Expr::Number(number) => write!(f, "{number}"),
            Expr::Text(text) => write!(f, "\"{text}\""),
            Expr::Group(inner) => write!(f, "({inner})"),
            Expr::Prefix(prefix, operand) => write!(f, "{prefix}{operand}"),
            Expr::Infix(left, operator @ ("/" | "^" | ":"), right) => write!(f, "{left}{operator}{right}"),
            Expr::Infix(left, operator, right) => write!(f, "{left} {operator} {right}"),
            Expr::Call(function, arguments) => {
                let argument = |(name, value): &Argument| {
                    name.as_ref().map_or_else(|| value.to_string(), |name| format!("{name} = {value}"))
                };
                write!(f, "{function}({})", Vec::from_iter(arguments.iter().map(argument)).join(", "))
            }
        }
    }
}
