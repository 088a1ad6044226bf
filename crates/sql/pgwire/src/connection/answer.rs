//! Carries a running statement's rows and notices to its client.

use std::pin::pin;
use std::rc::Rc;

use base::waiting;
use catalog::Catalog;
use engine::{Audience, Charge, LateRows, ResultColumn, RowSink, Severity};
use smallvec::SmallVec;
use types::time::Style;
use types::{SqlError, SqlState, Type, Value, row};

use crate::copy::Encoder;
use crate::service::Service;
use crate::socket::{Gap, Output, chargeable};
use crate::wire::{Formats, Replies};

/// About what a running statement has read ahead from the shards. That is counted only while its
/// client keeps it waiting, since admission bounds the statements that are at work.
const READ_AHEAD_BYTES: usize = 4 << 20;

/// The messages that rows become.
pub trait Shape {
    fn columns(&mut self, columns: &[ResultColumn], replies: &mut Replies);
    fn row(&mut self, row: &[Value], replies: &mut Replies) -> Result<(), SqlError>;
    fn restyle(&mut self, style: Rc<Style>);
    fn define_by(&mut self, catalog: &Rc<Catalog>);

    /// See [`Audience::ClientOfUtility`].
    fn is_of_a_utility(&self) -> bool {
        false
    }

    /// How to write rows that will only come later, if they can be.
    fn gap(&mut self, _: LateRows) -> Option<Gap> {
        None
    }
}

/// Sends rows as they come, so that a slow client slows its own statement and fills no memory.
pub struct Answer<'a, S> {
    service: &'a Service,
    output: &'a mut Output,
    least_severity: Severity,
    shape: &'a mut S,
    is_withheld: bool,
}

impl<'a, S> Answer<'a, S> {
    pub fn new(
        service: &'a Service,
        output: &'a mut Output,
        least_severity: Severity,
        shape: &'a mut S,
    ) -> Self {
        Self {
            is_withheld: false,
            service,
            output,
            least_severity,
            shape,
        }
    }

    pub fn tell(&mut self, severity: Severity, notice: &SqlError) {
        if severity >= self.least_severity {
            self.output.replies.report(severity, notice);
        }
    }

    /// A client that is slow to read costs its statement its turn, and is charged for what it holds.
    async fn flush(&mut self, rows: &[Vec<Value>]) -> Result<(), SqlError> {
        let (host, mut flush) = (&self.service.host, pin!(self.output.flush()));
        let sent = match host.timeout(waiting::BRIEF_WAIT, &mut flush).await {
            Ok(sent) => sent,
            Err(_) => {
                waiting::announce();
                let row_bytes: usize = rows.iter().map(|it| row::held_bytes(it)).sum();
                let mut charge = self.service.engine.memory().charge();
                charge.try_set(row_bytes + READ_AHEAD_BYTES)?;
                flush.await
            }
        };
        sent.map_err(|error| {
            let message = format!("could not send data to client: {error}");
            SqlError::new(SqlState::CONNECTION_FAILURE, message)
        })
    }
}

impl<S: Shape> RowSink for Answer<'_, S> {
    fn columns(&mut self, columns: &[ResultColumn]) {
        self.shape.columns(columns, &mut self.output.replies);
    }

    async fn rows(&mut self, rows: Vec<Vec<Value>>) -> Result<(), SqlError> {
        for row in &rows {
            let mark = self.output.mark();
            self.shape.row(row, &mut self.output.replies)?;
            self.output.make_room_since(mark)?;
            if self.is_withheld && self.output.is_full() {
                return Err(cannot_wait());
            }
            if self.output.is_full() {
                Box::pin(self.flush(&rows)).await?;
            }
        }
        Ok(())
    }

    fn restyle(&mut self, style: Rc<Style>) {
        self.shape.restyle(style);
    }

    fn define_by(&mut self, catalog: &Rc<Catalog>) {
        self.shape.define_by(catalog);
    }

    fn audience(&self) -> Audience {
        match self.shape.is_of_a_utility() {
            true => Audience::ClientOfUtility,
            false => Audience::Client,
        }
    }

    fn warning(&mut self, warning: &SqlError) {
        self.tell(Severity::Warning, warning);
    }

    fn rows_later(&mut self, rows: LateRows) -> Result<(), SqlError> {
        // A row that cannot be converted must fail its statement before that commits.
        let is_safe = self.output.replies.encoding == types::wire::Encoding::Utf8;
        let gap = (self.shape.gap(rows).filter(|_| is_safe)).ok_or_else(cannot_wait)?;
        self.output.leave_gap(gap);
        Ok(())
    }

    fn withhold(&mut self) {
        self.is_withheld = true;
    }

    fn notice(&mut self, message: String) {
        self.tell(
            Severity::Notice,
            &SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message),
        );
    }
}

/// Makes the connection take its provisional answers back. No client sees it.
fn cannot_wait() -> SqlError {
    SqlError::internal("these rows cannot wait for the commit")
}

impl Shape for Encoder {
    fn columns(&mut self, columns: &[ResultColumn], replies: &mut Replies) {
        self.start(columns, replies);
    }

    fn row(&mut self, row: &[Value], replies: &mut Replies) -> Result<(), SqlError> {
        self.encode(row, replies)
    }

    fn restyle(&mut self, style: Rc<Style>) {
        self.style = style;
    }

    fn define_by(&mut self, catalog: &Rc<Catalog>) {
        self.catalog = Some(catalog.clone());
    }
}

/// Ordinary rows.
pub struct Rows<'a> {
    formats: &'a Formats,
    style: Rc<Style>,
    catalog: Option<Rc<Catalog>>,
    types: SmallVec<[Type; 16]>,
    destination: Destination,
    pub is_of_a_utility: bool,
}

enum Destination {
    /// To a client that has yet to learn the columns.
    Undescribed,
    /// To a portal's client, as far as it has asked for them. The rest are held for later.
    Portal {
        wanted: usize,
        held: Replies,
        room_bytes: usize,
        charge: Charge,
    },
}

impl<'a> Rows<'a> {
    pub fn undescribed(formats: &'a Formats, style: Rc<Style>) -> Self {
        let destination = Destination::Undescribed;
        Self {
            formats,
            style,
            catalog: None,
            types: SmallVec::new(),
            destination,
            is_of_a_utility: false,
        }
    }

    pub fn of_portal(
        formats: &'a Formats,
        style: Rc<Style>,
        wanted: usize,
        room_bytes: usize,
        charge: Charge,
    ) -> Self {
        let destination = Destination::Portal {
            wanted,
            held: Replies::default(),
            room_bytes,
            charge,
        };
        Self {
            formats,
            style,
            catalog: None,
            types: SmallVec::new(),
            destination,
            is_of_a_utility: false,
        }
    }

    /// The rows that were held back, if the client got as many as it wanted.
    pub fn into_held(self) -> Option<Replies> {
        match self.destination {
            Destination::Portal {
                wanted: 0, held, ..
            } => Some(held),
            _ => None,
        }
    }
}

impl Shape for Rows<'_> {
    fn is_of_a_utility(&self) -> bool {
        self.is_of_a_utility
    }

    fn restyle(&mut self, style: Rc<Style>) {
        self.style = style;
    }

    fn define_by(&mut self, catalog: &Rc<Catalog>) {
        self.catalog = Some(catalog.clone());
    }

    fn gap(&mut self, rows: LateRows) -> Option<Gap> {
        if !rows.are_cheap_to_show() {
            return None;
        }
        if let Destination::Portal { wanted, .. } = &mut self.destination {
            *wanted = wanted.checked_sub(rows.count())?;
        }
        let (types, formats, style) =
            (self.types.clone(), self.formats.clone(), self.style.clone());
        let catalog = self.catalog.clone();
        Some(Box::new(move |echoes, replies| {
            for row in rows.resolve(echoes)? {
                replies.data_row(&row, &types, &formats, (&style, catalog.as_deref()))?;
            }
            Ok(())
        }))
    }

    fn columns(&mut self, columns: &[ResultColumn], replies: &mut Replies) {
        self.types = columns.iter().map(|column| column.ty).collect();
        if let Destination::Undescribed = self.destination {
            replies.row_description(columns, self.formats);
        }
    }

    fn row(&mut self, row: &[Value], replies: &mut Replies) -> Result<(), SqlError> {
        let replies = match &mut self.destination {
            Destination::Undescribed => replies,
            Destination::Portal {
                wanted: wanted @ 1..,
                ..
            } => {
                *wanted -= 1;
                replies
            }
            Destination::Portal {
                held,
                room_bytes,
                charge,
                ..
            } if held.bytes.len() < *room_bytes => {
                charge.try_set(chargeable(held.bytes.len()))?;
                held.encoding = replies.encoding;
                held
            }
            Destination::Portal { .. } => {
                let message = "the rows beyond the row limit are too many to hold";
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                    .with_hint("Fetch without a row limit, or use LIMIT or COPY."));
            }
        };
        replies.data_row(
            row,
            &self.types,
            self.formats,
            (&self.style, self.catalog.as_deref()),
        )
    }
}
