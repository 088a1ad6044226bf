//! The extended protocol: Parse, Bind, Describe, Execute and Close.

use std::iter::repeat_n;
use std::sync::Arc;

use bytes::Bytes;
use sql::{CommandTag, Description, Origin};
use value::{SqlError, SqlState, Type, Value, wire};

use super::Connection;
use super::answer::Rows;
use super::portal::{Portal, Stage};
use super::statement::Call;
use crate::error::Error;
use crate::wire::{Bare, Bind, Formats, Parse, Replies, Target, split_messages, violation};

const UNKNOWN_OID: u32 = 705;
const VARCHAR_OID: u32 = 1043;

impl Connection<'_> {
    pub(super) async fn parse(&mut self, parse: &Parse<'_>) -> Result<(), Error> {
        let declared = parse.parameter_oids.iter().map(|&oid| declared_type(oid));
        let declared = declared.collect::<Result<Vec<_>, _>>()?;
        self.session
            .prepare(parse.statement, parse.text, &declared)
            .await?;
        self.output.replies.bare(Bare::ParseComplete);
        Ok(())
    }

    pub(super) fn bind(&mut self, bind: Bind<'_>) -> Result<(), SqlError> {
        let statement = self.session.statement(bind.statement)?.clone();
        if let Some(prepared) = &statement.prepared {
            self.session.admit(prepared)?;
        }
        let parameters = read_parameters(&bind, &statement.description.parameters)?;
        let formats = bind.result_formats;
        if let Some(columns) = &statement.description.columns {
            formats.check_count(columns.len(), "columns")?;
        }
        let portal = Portal {
            statement,
            parameters,
            formats,
            stage: Stage::Ready,
        };
        self.progress.portals.open(bind.portal, portal)?;
        self.output.replies.bare(Bare::BindComplete);
        Ok(())
    }

    pub(super) fn describe(&mut self, target: &Target<'_>) -> Result<(), SqlError> {
        let replies = &mut self.output.replies;
        match target {
            Target::Statement(name) => {
                let description = &self.session.statement(name)?.description;
                replies.parameter_description(&description.parameters);
                describe_rows(description, &Formats::default(), replies);
            }
            Target::Portal(name) => {
                let portal = self.progress.portals.get(name)?;
                describe_rows(&portal.statement.description, &portal.formats, replies);
            }
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, name: &str, row_limit: usize) -> Result<(), Error> {
        let portal = self.progress.portals.get(name)?.clone();
        let Some(prepared) = &portal.statement.prepared else {
            self.output.replies.bare(Bare::EmptyQuery);
            return Ok(());
        };
        self.session.admit(prepared)?;
        let description = &portal.statement.description;
        let (rows, tag, is_suspended) = match portal.stage {
            Stage::Ready => {
                let call = Call {
                    prepared,
                    origin: Origin::Bound(description),
                    parameters: &portal.parameters,
                };
                let room_bytes = self.progress.portals.room_bytes();
                let mut rows = Rows::of_portal(&portal.formats, row_limit, room_bytes);
                let tag = self.run(call, &mut rows).await?;
                match rows.into_held() {
                    Some(held) => (Bytes::from(held.bytes), tag, true),
                    None => (Bytes::new(), tag, false),
                }
            }
            Stage::Ran { mut rows, tag } if description.columns.is_some() => {
                let (fetched, count) = split_messages(&mut rows, row_limit);
                self.output.replies.bytes.extend_from_slice(&fetched);
                (rows, recount(tag, count as u64), count == row_limit)
            }
            Stage::Ran { .. } => {
                let message = format!("portal \"{name}\" cannot be run");
                return Err(
                    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into(),
                );
            }
        };
        self.progress
            .portals
            .advance(name, Stage::Ran { rows, tag });
        if is_suspended {
            self.output.replies.bare(Bare::PortalSuspended);
        } else {
            self.output.replies.command_complete(tag);
        }
        Ok(())
    }

    pub(super) fn close(&mut self, target: &Target<'_>) {
        match target {
            Target::Statement(name) => self.session.close_statement(name),
            Target::Portal(name) => self.progress.portals.close(name),
        }
        self.output.replies.bare(Bare::CloseComplete);
    }
}

fn declared_type(oid: u32) -> Result<Option<Type>, SqlError> {
    match oid {
        0 | UNKNOWN_OID => Ok(None),
        // Several drivers declare every string so.
        VARCHAR_OID => Ok(Some(Type::Text)),
        _ => Type::from_oid(oid)
            .map(Some)
            .ok_or_else(|| SqlError::unsupported(format_args!("the type with OID {oid}"))),
    }
}

fn read_parameters(bind: &Bind<'_>, types: &[Type]) -> Result<Arc<[Value]>, SqlError> {
    let (given, needed) = (bind.parameters.len(), types.len());
    bind.parameter_formats.check_count(given, "parameters")?;
    if given != needed {
        return Err(violation(format!(
            "bind message supplies {given} parameters, but statement \"{}\" requires {needed}",
            bind.statement
        )));
    }
    if needed == 0 {
        return Ok(Arc::default());
    }
    // Filled in place, which takes one allocation where collecting results would take several.
    let mut parameters: Arc<[Value]> = repeat_n(Value::Null, needed).collect();
    for (index, value) in Arc::make_mut(&mut parameters).iter_mut().enumerate() {
        if let Some(bytes) = bind.parameters[index] {
            *value = wire::read(types[index], bind.parameter_formats.of(index), bytes)
                .map_err(|error| error.with_context(format!("parameter ${}", index + 1)))?;
        }
    }
    Ok(parameters)
}

fn describe_rows(description: &Description, formats: &Formats, replies: &mut Replies) {
    match &description.columns {
        Some(columns) => replies.row_description(columns, formats),
        None => replies.bare(Bare::NoData),
    }
}

/// As in PostgreSQL, a portal's tag counts only the rows of its last fetch.
fn recount(tag: CommandTag, rows: u64) -> CommandTag {
    match tag {
        CommandTag::Select(_) => CommandTag::Select(rows),
        CommandTag::Insert(_) => CommandTag::Insert(rows),
        CommandTag::Update(_) => CommandTag::Update(rows),
        CommandTag::Delete(_) => CommandTag::Delete(rows),
        CommandTag::Copy(_) | CommandTag::Plain(_) => tag,
    }
}
