//! The commands of a replication connection.

use base::waiting::announced;
use changefeed::{Command, Given};
use engine::{CommandTag, Failure, NamedRow, ResultColumn};
use types::{Lsn, Type, Value};

use super::Connection;
use super::statement::{interruptible, interruptible_past, interruption};
use crate::error::Error;
use crate::walsender::WalSender;
use crate::wire::{Bare, Formats};

impl Connection<'_> {
    /// Returns false if `text` is no such command.
    pub(super) async fn replicate(&mut self, text: &str) -> Result<bool, Error> {
        let Some(command) = Command::parse(text)? else {
            return Ok(false);
        };
        self.session.refuse_if_failed()?;
        // No command can be taken back, so whatever came before it in its batch must first be run in earnest.
        if self.session.is_provisional() {
            return Err(Failure::needs_snapshot().into());
        }
        let (host, tag) = (&self.service.host, command.tag());
        // None is part of a transaction, so none is retried unseen.
        announced(host, self.obey(command))
            .await
            .map_err(|error| match error {
                Error::Statement(failure) => failure.error.into(),
                ending => ending,
            })?;
        self.output.replies.command_complete(CommandTag::Plain(tag));
        Ok(true)
    }

    async fn obey(&mut self, command: Command) -> Result<(), Error> {
        if let Command::Start {
            name,
            from,
            options,
        } = &command
        {
            return self.send_changes(name, *from, options).await;
        }
        let (host, session) = (&self.service.host, &mut self.session);
        let shield = session.shield();
        let work = async {
            match command {
                Command::CreateSlot {
                    name,
                    plugin,
                    is_temporary,
                    snapshot,
                } => session
                    .create_slot(&name, plugin, is_temporary, snapshot)
                    .await
                    .map(Some),
                Command::DropSlot { name, waits } => {
                    session.drop_slot(&name, waits).await.map(|()| None)
                }
                _ => session.identify_system().await.map(Some),
            }
        };
        let row = interruptible_past(
            &shield,
            host,
            work,
            interruption(host, &self.seat, None),
            self.input,
        )
        .await?;
        row.map_or(Ok(()), |row| self.send_row(row))
    }

    fn send_row(&mut self, row: NamedRow) -> Result<(), Error> {
        let ty = |value: &Value| value.as_integer().map_or(Type::Text, |_| Type::Integer);
        let columns = Vec::from_iter(
            row.iter()
                .map(|(name, value)| ResultColumn::new(name, ty(value))),
        );
        let (types, values): (Vec<_>, Vec<_>) = row.into_iter().map(|it| (ty(&it.1), it.1)).unzip();
        let (replies, formats) = (&mut self.output.replies, Formats::default());
        replies.row_description(&columns, &formats);
        Ok(replies.data_row(
            &values,
            &types,
            &formats,
            (&self.session.output_style(), None),
        )?)
    }

    async fn send_changes(
        &mut self,
        slot: &str,
        from: Lsn,
        options: &[Given],
    ) -> Result<(), Error> {
        let (host, session, seat) = (&self.service.host, &self.session, &self.seat);
        let lease = interruptible(
            host,
            session.acquire_slot(slot),
            interruption(host, seat, None),
            self.input,
        )
        .await?;
        let opening = session.open_feed(&lease, from, options);
        let feed = interruptible(host, opening, interruption(host, seat, None), self.input).await?;
        let sender = WalSender::new(host, session, seat, &lease);
        sender
            .run(feed, &mut self.progress.batch, self.input, self.output)
            .await?;
        self.output.replies.bare(Bare::CopyDone);
        self.output
            .replies
            .command_complete(CommandTag::Plain("COPY 0"));
        Ok(())
    }
}
