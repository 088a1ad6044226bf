//! The predicates of a path. They have three values, and an error in an operand makes one unknown.

use std::cmp::Ordering;

use super::evaluate::{EFFORT_FOR_A_STEP, Query, Scope, suppress};
use super::item::Item;
use super::{Head, Operator, Term};
use crate::json::jsonb::Node;
use crate::{Locale, SqlError, SqlState};

type Truth = Result<Option<bool>, SqlError>;

impl Query<'_> {
    pub(super) fn truth(&self, predicate: &Head, scope: Scope<'_>) -> Truth {
        let scope = scope.quiet();
        let truth = |term: &Term| self.truth(&term.head, scope);
        match predicate {
            Head::Not(operand) => Ok(truth(operand)?.map(|it| !it)),
            Head::IsUnknown(operand) => Ok(Some(truth(operand)?.is_none())),
            Head::Exists(operand) => suppress(self.has_item(operand, scope)),
            Head::Binary(left, operator @ (Operator::And | Operator::Or), right) => {
                let (decisive, left) = (Some(*operator == Operator::Or), truth(left)?);
                if left == decisive {
                    return Ok(left);
                }
                truth(right).map(|it| if it == decisive { it } else { left.and(it) })
            }
            Head::Binary(left, operator, right) => self.comparison(left, *operator, right, scope),
            Head::LikeRegex(operand, pattern, flags) => {
                let test = |text: &str| like_regex(text, pattern, flags, self.locale);
                match suppress(self.operand(operand, scope, self.is_lax()))? {
                    Some(items) => {
                        self.any(items.iter().map(|it| it.string().map(test).transpose()))
                    }
                    None => Ok(None),
                }
            }
            _ => Err(SqlError::ill_typed()),
        }
    }

    fn comparison(&self, left: &Term, operator: Operator, right: &Term, scope: Scope<'_>) -> Truth {
        let unwraps_right = self.is_lax() && operator != Operator::StartsWith;
        let operands = (self.operand(left, scope, self.is_lax()))
            .and_then(|left| Ok((left, self.operand(right, scope, unwraps_right)?)));
        let Some((left, right)) = suppress(operands)? else {
            return Ok(None);
        };
        let pairs = left
            .iter()
            .flat_map(|left| right.iter().map(move |right| (left, right)));
        self.any(pairs.map(|(left, right)| self.compare(left, operator, right)))
    }

    /// In lax mode one that is true decides, and in strict mode one that is unknown.
    fn any(&self, truths: impl Iterator<Item = Truth>) -> Truth {
        let (decisive, mut so_far) = (self.is_lax().then_some(true), Some(false));
        for truth in truths {
            base::effort::spend(EFFORT_FOR_A_STEP);
            match truth? {
                Some(false) => {}
                truth if truth == decisive => return Ok(truth),
                truth => so_far = truth,
            }
        }
        Ok(so_far)
    }

    fn compare(&self, left: &Item, operator: Operator, right: &Item) -> Truth {
        let strings = left.string().zip(right.string());
        let holds = match operator {
            Operator::Equal => Ordering::is_eq,
            Operator::NotEqual => Ordering::is_ne,
            Operator::Less => Ordering::is_lt,
            Operator::LessOrEqual => Ordering::is_le,
            Operator::Greater => Ordering::is_gt,
            Operator::GreaterOrEqual => Ordering::is_ge,
            _ => return Ok(strings.map(|(whole, start)| whole.starts_with(start))),
        };
        if let (Item::Datetime(left), Item::Datetime(right)) = (left, right) {
            return Ok(left.compare(*right, self.clock.as_ref())?.map(holds));
        }
        let order = match (left.node(), right.node()) {
            (Some(Node::Null), Some(Node::Null)) => Some(Ordering::Equal),
            (Some(Node::Null), _) | (_, Some(Node::Null)) => {
                return Ok(Some(operator == Operator::NotEqual));
            }
            (Some(Node::Boolean(left)), Some(Node::Boolean(right))) => Some(left.cmp(right)),
            (Some(Node::Number(left)), Some(Node::Number(right))) => Some(left.cmp(right)),
            _ => strings.map(|(left, right)| left.cmp(right)),
        };
        Ok(order.map(holds))
    }
}

/// XQuery's flags, each once and in order.
pub(super) fn regex_flags(written: &str) -> Result<String, SqlError> {
    const FLAGS: &str = "ismxq";
    if let Some(flag) = written.chars().find(|it| !FLAGS.contains(*it)) {
        let message = "invalid input syntax for type jsonpath";
        let detail = format!("Unrecognized flag character \"{flag}\" in LIKE_REGEX predicate.");
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).with_detail(detail));
    }
    if written.contains('x') && !written.contains('q') {
        return Err(SqlError::unsupported("XQuery's \"x\" flag"));
    }
    Ok(FLAGS.chars().filter(|it| written.contains(*it)).collect())
}

pub(super) fn like_regex(
    text: &str,
    pattern: &str,
    flags: &str,
    locale: Locale,
) -> Result<bool, SqlError> {
    let case = if flags.contains('i') { 'i' } else { 'c' };
    let mode = match ['q', 's', 'm'].map(|it| flags.contains(it)) {
        [true, ..] => 'q',
        [_, false, false] => 'p',
        [_, false, true] => 'n',
        [_, true, false] => 's',
        [_, true, true] => 'w',
    };
    crate::library::regex::is_match(text, pattern, &String::from_iter([case, mode]), locale)
}
