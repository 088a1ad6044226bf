//! The canonical text of a path. It is PostgreSQL's, but for parentheses without which it could not be read again.

use std::fmt::{self, Display, Formatter};

use super::{Head, LAST_LEVEL, Path, Precedence, Step, Term};
use crate::json::jsonb::{Node, Quoted};

impl Display for Path {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mode = if self.is_strict { "strict " } else { "" };
        write!(f, "{mode}{}", self.term.under(Precedence::Primary))
    }
}

impl Display for Term {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.under(Precedence::Lowest).fmt(f)
    }
}

impl Term {
    /// As the operand of something that binds as tightly as `outer`.
    fn under(&self, outer: Precedence) -> impl Display {
        let has_steps = !self.steps.is_empty();
        let needs_parentheses = match &self.head {
            Head::Binary(_, operator, _) => has_steps || operator.precedence() <= outer,
            Head::Sign(..) => has_steps || Precedence::Sign <= outer,
            Head::LikeRegex(..) => has_steps || outer == Precedence::Primary,
            Head::Literal(it) => has_steps && matches!(it.node(), Node::Number(_)),
            head => has_steps && head.is_predicate(),
        };
        fmt::from_fn(move |f| {
            match needs_parentheses {
                true => write!(f, "({})", self.head)?,
                false => self.head.fmt(f)?,
            }
            self.steps.iter().try_for_each(|step| step.fmt(f))
        })
    }
}

impl Display for Head {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Literal(literal) => literal.fmt(f),
            Self::Root => f.write_str("$"),
            Self::Current => f.write_str("@"),
            Self::Last => f.write_str("last"),
            Self::Variable(name) => write!(f, "${}", Quoted(name)),
            Self::Sign(sign, it) => write!(f, "{}{}", sign.symbol(), it.under(Precedence::Sign)),
            Self::Binary(left, operator, right) => {
                let [left, right] = [left, right].map(|it| it.under(operator.precedence()));
                write!(f, "{left} {} {right}", operator.symbol())
            }
            Self::Not(it) => write!(f, "!({it})"),
            Self::IsUnknown(it) => write!(f, "({it}) is unknown"),
            Self::Exists(it) => write!(f, "exists ({it})"),
            Self::LikeRegex(it, pattern, flags) => {
                write!(
                    f,
                    "{} like_regex {}",
                    it.under(Precedence::Primary),
                    Quoted(pattern)
                )?;
                match flags.as_str() {
                    "" => Ok(()),
                    _ => write!(f, " flag \"{flags}\""),
                }
            }
        }
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let level = |level: &u32| match *level {
            LAST_LEVEL => "last".to_owned(),
            _ => level.to_string(),
        };
        match self {
            Self::Member(key) => write!(f, ".{}", Quoted(key)),
            Self::Members => f.write_str(".*"),
            Self::Elements => f.write_str("[*]"),
            Self::Subscripts(ranges) => {
                for (place, (first, last)) in ranges.iter().enumerate() {
                    write!(f, "{}{first}", if place == 0 { '[' } else { ',' })?;
                    last.iter().try_for_each(|last| write!(f, " to {last}"))?;
                }
                f.write_str("]")
            }
            Self::Descendants(0, LAST_LEVEL) => f.write_str(".**"),
            Self::Descendants(first, last) if first == last => write!(f, ".**{{{}}}", level(first)),
            Self::Descendants(first, last) => {
                write!(f, ".**{{{} to {}}}", level(first), level(last))
            }
            Self::Filter(condition) => write!(f, "?({condition})"),
            Self::Method(method) => write!(f, ".{}()", method.name()),
            Self::Datetime(None) => f.write_str(".datetime()"),
            Self::Datetime(Some(picture)) => write!(f, ".datetime({})", Quoted(picture)),
        }
    }
}
