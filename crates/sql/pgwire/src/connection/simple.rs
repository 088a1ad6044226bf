//! Simple queries: text that holds any number of statements, which share an implicit transaction.

use std::pin::pin;
use std::rc::Rc;

use engine::SimpleStatement;
use futures_lite::future::or;

use super::Connection;
use super::answer::Rows;
use super::decode::Call;
use super::statement::{contained, interruption};
use crate::error::Error;
use crate::wire::{Bare, Formats};

#[derive(Clone)]
pub struct Query {
    pub statements: Rc<[SimpleStatement]>,
    pub next: usize,
}

impl Query {
    /// What follows the next statement.
    pub fn rest(&self) -> Option<Self> {
        let next = self.next + 1;
        (next < self.statements.len()).then(|| Self {
            statements: self.statements.clone(),
            next,
        })
    }
}

impl Connection<'_> {
    pub(super) async fn start_query(&mut self, text: &str) -> Result<(), Error> {
        self.session.close_statement("");
        self.progress.portals.close("");
        if self.session.takes_replication_commands() && Box::pin(self.replicate(text)).await? {
            return Ok(());
        }
        let host = &self.service.host;
        let stop = interruption(host, &self.seat, self.time_left());
        let statements = or(contained(host, pin!(self.session.parse(text))), stop).await?;
        if statements.is_empty() {
            self.commit_implicit_block().await?;
            self.output.replies.bare(Bare::EmptyQuery);
        } else {
            self.progress.query = Some(Query {
                statements,
                next: 0,
            });
        }
        Ok(())
    }

    pub(super) async fn continue_query(&mut self, query: Query) -> Result<(), Error> {
        if query.statements.len() > 1 {
            self.session.open_implicit_block();
        }
        let statement = &query.statements[query.next];
        self.progress.query = query.rest();
        let call = Call::from(statement);
        let tag = self
            .run(
                call,
                &mut Rows::undescribed(&Formats::default(), self.session.output_style()),
            )
            .await?;
        if self.progress.query.is_none() {
            // First, so that the last statement is answered by its tag or an error, never both.
            self.commit_implicit_block().await?;
        }
        self.output.replies.command_complete(tag);
        Ok(())
    }
}
