//! `FOR VALUES`: works out a partition's bound, and checks it against its siblings'.

use catalog::{Column, PartitionBound, Partitioning, RangeEnd, Strategy};
use parser::ast::Expression;
use types::{Columns, Operation, Service, SqlError, SqlState, Value};

use crate::Bound;
use crate::definition::editor::Editor;
use crate::definition::refuse;

impl Editor<'_> {
    pub(super) fn partition_bound(
        &self,
        parent: &Partitioning,
        written: &PartitionBound<Expression>,
        name: &str,
    ) -> Bound<PartitionBound> {
        let invalid = |message: &str| refuse(SqlState::INVALID_TABLE_DEFINITION, message);
        let bound = match (parent.strategy, written) {
            (Strategy::Range | Strategy::List, PartitionBound::Default) => PartitionBound::Default,
            (Strategy::Range, PartitionBound::Range(from, to)) => {
                PartitionBound::Range(self.range_end(parent, from)?, self.range_end(parent, to)?)
            }
            (Strategy::List, PartitionBound::List(values)) => PartitionBound::List(
                values
                    .iter()
                    .map(|it| self.bound_value(parent, 0, it))
                    .collect::<Bound<_>>()?,
            ),
            (Strategy::Hash, &PartitionBound::Hash { modulus, remainder }) => match (0..modulus)
                .contains(&remainder)
            {
                true => PartitionBound::Hash { modulus, remainder },
                false => return invalid("remainder for hash partition must be less than modulus"),
            },
            (strategy, _) => {
                return invalid(&format!(
                    "invalid bound specification for a {} partition",
                    strategy.keyword().to_lowercase()
                ));
            }
        };
        let conflict = |message| refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
        if matches!(&bound, PartitionBound::Range(from, to) if from >= to) {
            return conflict(format!(
                "empty range bound specified for partition \"{name}\""
            ));
        }
        for (other, sibling) in &parent.partitions {
            if let (PartitionBound::Hash { modulus: own, .. }, PartitionBound::Hash { modulus, .. }) =
                (&bound, other)
                && own.max(modulus) % own.min(modulus) != 0
            {
                return conflict(
                    "every hash partition modulus must be a factor of the next larger modulus"
                        .to_owned(),
                );
            }
            if bound.overlaps(other) {
                return conflict(format!(
                    "partition \"{name}\" would overlap partition \"{}\"",
                    self.table(*sibling).name
                ));
            }
        }
        Ok(bound)
    }

    fn range_end(
        &self,
        parent: &Partitioning,
        written: &[RangeEnd<Expression>],
    ) -> Bound<Vec<RangeEnd>> {
        if written.len() != parent.keys.len() {
            return refuse(
                SqlState::INVALID_TABLE_DEFINITION,
                "FROM and TO must specify exactly one value per partitioning column",
            );
        }
        if written
            .windows(2)
            .any(|it| !matches!(it[0], RangeEnd::At(_)) && it[0] != it[1])
        {
            return refuse(
                SqlState::DATATYPE_MISMATCH,
                "every bound following MINVALUE or MAXVALUE must be the same",
            );
        }
        let each = written.iter().enumerate().map(|(place, end)| {
            Ok(match end {
                RangeEnd::Min => RangeEnd::Min,
                RangeEnd::Max => RangeEnd::Max,
                RangeEnd::At(value) => match self.bound_value(parent, place, value)? {
                    Value::Null => {
                        return refuse(
                            SqlState::INVALID_OBJECT_DEFINITION,
                            "cannot specify NULL in range bound",
                        );
                    }
                    value => RangeEnd::At(value),
                },
            })
        });
        each.collect()
    }

    fn bound_value(
        &self,
        parent: &Partitioning,
        place: usize,
        written: &Expression,
    ) -> Bound<Value> {
        self.default(
            written,
            &Column::new("partition key", parent.keys[place].ty),
        )?
        .evaluate(&Clock(self), &[])
    }
}

/// Answers for a bound such as `now() + interval '1 month'`, which is worked out once.
struct Clock<'a>(&'a Editor<'a>);

impl Columns for Clock<'_> {
    fn column(&self, _: usize) -> Bound<Value> {
        Err(SqlError::internal("a bound reads no columns"))
    }

    fn ask(&self, request: Operation, _: &[Value]) -> Bound<Value> {
        let style = crate::resolver::Resolver::new(&self.0.names).style();
        match (request, style.now) {
            (Operation::Service(Service::Now), Some(now)) => Ok(Value::TimestampTz(now)),
            (Operation::Service(Service::TimeZone), _) => (style.zone.iana_name().map(Value::from))
                .ok_or_else(|| {
                    SqlError::unsupported(
                        "working out a partition's bound in a time zone that has no name",
                    )
                }),
            _ => Err(SqlError::unsupported(
                "this function in a partition's bound",
            )),
        }
    }
}
