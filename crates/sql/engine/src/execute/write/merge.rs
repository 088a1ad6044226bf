//! MERGE.
//!
//! A row of the table is locked only once something is to be done to it. If it has changed by then,
//! as it may at READ COMMITTED, the deed is chosen again; and if it no longer matches, the source's
//! row is taken to have matched nothing.

use binder::{Deed, Merging};
use coordinator::{Aim, Change, Mode};
use planner::{Batch, IfMoved, Node};
use types::{SqlError, SqlState, Value};

use super::Writer;
use crate::execute::{Row, Stream};
use crate::{Failure, RowSink};

/// Joined rows, each with the place of its deed.
type Chosen = Vec<(usize, Row)>;

impl<S: RowSink> Writer<'_, '_, S> {
    pub(super) async fn merge(
        &mut self,
        rows: &Node,
        merging: &Merging,
        if_moved: IfMoved,
    ) -> Result<(), Failure> {
        let mut found = Stream::open(rows, self.parameters);
        while let Some(rows) = self.next_to_lock(&mut found).await? {
            let chosen = self.choose(merging, rows).await?;
            let (mut chosen, changed) = self.lock_matched(merging, if_moved, chosen).await?;
            chosen.extend(self.choose_again(merging, changed).await?);
            self.carry_out(merging, chosen).await?;
        }
        Ok(())
    }

    async fn choose(&self, merging: &Merging, rows: Vec<Row>) -> Result<Chosen, Failure> {
        let choice = std::slice::from_ref(&merging.choice);
        let places = self.cx.evaluate(choice, &rows, self.parameters).await?;
        let chosen = |(place, row): (Row, Row)| Some((place[0].as_integer()? as usize, row));
        Ok(places.into_iter().zip(rows).filter_map(chosen).collect())
    }

    /// Returns the choices that stand, and the rows whose newest versions differ from what was seen.
    async fn lock_matched(
        &self,
        merging: &Merging,
        if_moved: IfMoved,
        chosen: Chosen,
    ) -> Result<(Chosen, Vec<Row>), Failure> {
        let (table, mut batch) = (self.table(), Batch::default());
        let is_matched = |deed: usize| !matches!(merging.deeds[deed], Deed::Insert(_));
        for (_, row) in chosen.iter().filter(|(deed, _)| is_matched(*deed)) {
            self.refuse_if_touched(row)?;
            batch.add(
                0,
                table.key_of(row),
                Change::lock(Mode::NoKeyUpdate, Aim::Row),
            );
        }
        let locked = self.cx.send(table, batch).await?;
        self.cx.refuse_moved(table, if_moved, &locked)?;
        let mut locked = locked.into_iter();
        let (mut standing, mut changed) = (Chosen::new(), Vec::new());
        for (deed, mut row) in chosen {
            if is_matched(deed) {
                let newest = locked.next().and_then(|it| Some(table.decode(it.row()?)));
                let newest =
                    newest.unwrap_or_else(|| Ok(vec![Value::Null; table.columns.len()]))?;
                let seen: Row = row.splice(..newest.len(), newest).collect();
                if !seen
                    .iter()
                    .zip(&row)
                    .all(|(then, now)| then.is_identical(now))
                {
                    changed.push(row);
                    continue;
                }
            }
            standing.push((deed, row));
        }
        Ok((standing, changed))
    }

    async fn choose_again(&self, merging: &Merging, mut rows: Vec<Row>) -> Result<Chosen, Failure> {
        let matches = (self.cx.test(&merging.condition, &rows, self.parameters)).await?;
        for (row, _) in rows.iter_mut().zip(matches).filter(|(_, it)| !it) {
            row[..self.table().columns.len()].fill(Value::Null);
        }
        self.choose(merging, rows).await
    }

    /// In the order of the rows, though the values of each deed are worked out together.
    async fn carry_out(&mut self, merging: &Merging, chosen: Chosen) -> Result<(), Failure> {
        let mut values = Vec::new();
        for (place, deed) in merging.deeds.iter().enumerate() {
            let exprs = match deed {
                Deed::Insert(exprs) | Deed::Update(_, exprs) => &exprs[..],
                Deed::Delete => &[],
            };
            let own = chosen.iter().filter(|(deed, _)| *deed == place);
            let rows: Vec<_> = own.map(|(_, row)| row.clone()).collect();
            values.push((self.cx.evaluate(exprs, &rows, self.parameters).await?).into_iter());
        }
        for (deed, row) in chosen {
            let values = values[deed].next().expect("each row has its values");
            self.merge_row(&merging.deeds[deed], &row, values)?;
            self.count += 1;
            if self.is_full() {
                self.flush().await?;
            }
        }
        Ok(())
    }

    fn merge_row(&mut self, deed: &Deed, row: &[Value], values: Row) -> Result<(), SqlError> {
        let (target, old) = (&self.write.target, &row[..self.table().columns.len()]);
        if let Deed::Insert(_) = deed {
            let batch = &mut self.effects.batch;
            let row = self.cx.services().admit(target, values)?;
            return target.insert(row, &[], batch).map(drop);
        }
        self.refuse_if_touched(old)?;
        self.cx.touch(&self.table().key_of(old))?;
        match deed {
            Deed::Update(columns, _) => drop(self.update(old, columns, values)?),
            _ => target.delete(old, &mut self.effects)?,
        }
        Ok(())
    }

    fn refuse_if_touched(&self, row: &[Value]) -> Result<(), SqlError> {
        if !self.cx.has_touched(&self.table().key_of(row)) {
            return Ok(());
        }
        let message = "MERGE command cannot affect row a second time";
        Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
            .with_hint("Ensure that not more than one source row matches any one target row."))
    }
}
