//! The forms that use an operator without naming it, such as IN, BETWEEN and USING.
//!
//! None has a place for a schema, so under a dump's empty path each would compare `citext` as text.
//! They are unfolded here into plain operators, which can then be given one.

use parser::Reviser;
use parser::ast::{
    Alias, Case, ColumnName, Expression, FromItem, Join, JoinCondition, Literal, Output, Query,
    QueryBody, Select, SubqueryUse,
};

use super::choices::{Choices, Site};
use super::hidden_home;
use super::revision::name_to_keep;

pub(super) struct Unfolding<'a> {
    choices: &'a Choices,
    names: &'a catalog::Namespace,
    /// If one join needs it, all do: another may name the column that it has merged.
    unfolds_joins: bool,
}

impl<'a> Unfolding<'a> {
    pub fn new(choices: &'a Choices, names: &'a catalog::Namespace) -> Self {
        let mut unfolding = Self {
            choices,
            names,
            unfolds_joins: false,
        };
        unfolding.unfolds_joins = !choices.needs_merged_columns
            && choices.joins.keys().any(|it| unfolding.is_hidden(*it));
        unfolding
    }

    fn is_hidden(&self, site: Site) -> bool {
        let extension = self.choices.operators.get(&site);
        extension.is_some_and(|it| hidden_home(self.names, it).is_some())
    }

    /// What a name stands for, if some join merges columns of that name.
    fn unmerged(&self, column: &ColumnName) -> Option<Expression> {
        let mut merged = self.choices.joins.values().flat_map(|it| &it.merged);
        let is_merged = self.unfolds_joins && merged.any(|it| it.0 == column.name);
        let reference = self.choices.columns.get(&column.location.0);
        Some(
            reference
                .filter(|it| is_merged && !it.is_outdated)?
                .explicit
                .clone(),
        )
    }
}

impl Reviser for Unfolding<'_> {
    fn expression(&self, written: &Expression) -> Option<Expression> {
        match written {
            _ if self.choices.operators.is_empty() => None,
            Expression::Column(column) => self.unmerged(column),
            _ if self.is_hidden(Site::of(written)) => unfolded(written),
            _ => None,
        }
    }

    fn output_name(&self, written: &Expression) -> Option<String> {
        name_to_keep(written)
    }

    fn join(&self, written: &Join) -> Option<FromItem> {
        let site = self.unfolds_joins.then(|| Site::of(written))?;
        let (joining, mut join) = (self.choices.joins.get(&site)?, written.clone());
        let tests = Vec::from_iter(joining.merged.iter().map(|(_, [a, b])| compare("=", a, b)));
        if let JoinCondition::Using { .. } | JoinCondition::Natural = join.condition {
            join.condition = JoinCondition::On(match tests.is_empty() {
                true => Expression::Literal(Literal::Boolean(true)),
                false => Expression::And(tests),
            });
        }
        let (alias, item) = (join.alias.take(), FromItem::Join(join.into()));
        if alias.is_none() {
            return Some(item);
        }
        // Its alias would now show each merged column twice.
        let gap = joining.is_listed.then_some(Output::Expression {
            expression: Expression::Literal(Literal::Null),
            alias: None,
        });
        let outputs = (joining.outputs.iter()).filter_map(|it| it.as_ref().or(gap.as_ref()));
        let select = Select {
            outputs: outputs.cloned().collect(),
            from: vec![item],
            ..Select::default()
        };
        let query = Query::of(QueryBody::Select(select.into())).into();
        Some(FromItem::Subquery {
            query,
            alias,
            lateral: true,
        })
    }
}

fn compare(operator: &str, left: &Expression, right: &Expression) -> Expression {
    Expression::Operator(operator.to_owned(), vec![left.clone(), right.clone()])
}

/// Whether IN of these is better printed as `= ANY` of an array, which names its subject once.
pub(super) fn are_quoted(candidates: &[Expression]) -> bool {
    let is_quoted = |it| matches!(it, &Expression::Literal(Literal::String(_) | Literal::Null));
    candidates.iter().all(is_quoted)
}

fn unfolded(written: &Expression) -> Option<Expression> {
    use Expression::{And, Between, BetweenEither, In, IsDistinct, Operator, Or, Row};
    let between = |subject, low, high| {
        And(vec![
            compare(">=", subject, low),
            compare("<=", subject, high),
        ])
    };
    Some(match written {
        Between(all) => between(&all[0], &all[1], &all[2]),
        BetweenEither(all) => Or(vec![
            between(&all[0], &all[1], &all[2]),
            between(&all[0], &all[2], &all[1]),
        ]),
        In(subject, all) if !are_quoted(all) => {
            Or(all.iter().map(|it| compare("=", subject, it)).collect())
        }
        Expression::Case(case) => {
            let (subject, arms) = (case.subject.as_ref()?, case.arms.iter());
            let arms = arms.map(|(when, then)| (compare("=", subject, when), then.clone()));
            Expression::Case(Box::new(Case {
                subject: None,
                arms: arms.collect(),
                otherwise: case.otherwise.clone(),
            }))
        }
        IsDistinct(pair) if let [Row(left), Row(right)] = &**pair => {
            let pairs = left.iter().cloned().zip(right.iter().cloned());
            Or(pairs.map(|it| IsDistinct(Box::new(it.into()))).collect())
        }
        Operator(name, operands) if let [Row(left), Row(right)] = &operands[..] => {
            compare_rows(name, left, right)?
        }
        _ => return None,
    })
}

fn compare_rows(operator: &str, left: &[Expression], right: &[Expression]) -> Option<Expression> {
    let each = || Vec::from_iter(left.iter().zip(right).map(|(a, b)| compare(operator, a, b)));
    Some(match (operator, left, right) {
        ("=", ..) | (_, [_], [_]) => Expression::And(each()),
        ("<>", ..) => Expression::Or(each()),
        (_, [a, left @ ..], [b, right @ ..]) => {
            let later = vec![compare("=", a, b), compare_rows(operator, left, right)?];
            Expression::Or(vec![
                compare(operator.get(..1)?, a, b),
                Expression::And(later),
            ])
        }
        _ => return None,
    })
}

/// A comparison of a row with a subquery, by `pg_catalog`'s operator, with each pair that `is_caseless`
/// given the form that `wrap` makes. The row stays outside the subquery, since it may hold an aggregate.
pub(super) fn with_pairs_wrapped(
    written: &Expression,
    is_caseless: &[bool],
    wrap: impl Fn(&Expression) -> Option<Expression>,
) -> Option<Expression> {
    let mut revised = written.clone();
    let (row, operator, query) = match &mut revised {
        Expression::Operator(name, operands) => match &mut operands[..] {
            [Expression::Row(row), Expression::Subquery(it)] => (row, name, &mut it.query),
            _ => return None,
        },
        Expression::Subquery(it) => match &mut it.usage {
            SubqueryUse::Any(row, name) | SubqueryUse::All(row, name) if is_caseless.len() > 1 => {
                (row, name, &mut it.query)
            }
            _ => return None,
        },
        _ => return None,
    };
    let columns = Vec::from_iter((1..=is_caseless.len()).map(|it| format!("compared {it}")));
    let column = |name: &String| Expression::Column(ColumnName::new(None, name.clone()));
    let mut others = Vec::from_iter(columns.iter().map(column));
    for at in (0..columns.len()).filter(|at| is_caseless[*at]) {
        (row[at], others[at]) = (wrap(row.get(at)?)?, wrap(&others[at])?);
    }
    *operator = operator.rsplit('.').next()?.to_owned();
    let output = |expression| Output::Expression {
        expression,
        alias: None,
    };
    let name = "compared".to_owned();
    *query = Query::of(QueryBody::Select(Box::new(Select {
        outputs: others.into_iter().map(output).collect(),
        from: vec![FromItem::Subquery {
            query: query.clone().into(),
            alias: Some(Alias { name, columns }),
            lateral: false,
        }],
        ..Select::default()
    })));
    Some(revised)
}
