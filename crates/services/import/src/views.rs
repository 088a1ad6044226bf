//! Materialized views, whose rows no feed carries.

use anyhow::{Context, Result};
use tokio_postgres::Client;

use crate::settings::Settings;
use crate::{Import, retry, sql};

/// Refreshes on `to` the views that have rows on `from`, and empties the others. One of the two is `source`.
/// Each is refreshed after those that it reads, and under the settings that its owner's sessions get.
/// Returns the refusals, one for each view that could not be refreshed.
pub async fn refresh(source: &Client, from: &Client, to: &Client) -> Result<Vec<anyhow::Error>> {
    let (name, views) = (sql::RELATION_NAME, sql::relations("m"));
    let in_order = format!(
        "WITH RECURSIVE reads (reader, depth, relation) AS (
           SELECT oid, 0, oid FROM pg_class WHERE relkind = 'm'
           UNION SELECT reader, depth + 1, d.refobjid FROM reads JOIN pg_rewrite w ON w.ev_class = relation
             JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = w.oid
             WHERE d.refclassid = 'pg_class'::regclass AND d.refobjid <> relation AND depth < 100)
         SELECT {name}, pg_get_userbyid(c.relowner) {views} ORDER BY (SELECT max(depth) FROM reads WHERE reader = c.oid)"
    );
    let populated =
        sql::texts(from, &format!("SELECT {name} {views} AND c.relispopulated")).await?;
    let (settings, mut refusals) = (Settings::of_source(source).await?, Vec::new());
    for row in sql::rows(source, &in_order).await? {
        let (view, owner) = (row.text(0), row.text(1));
        let data = match populated.iter().any(|it| it == view) {
            true => "DATA",
            false => "NO DATA",
        };
        to.batch_execute("BEGIN").await?;
        settings.assume(owner, to).await?;
        let refresh = format!("REFRESH MATERIALIZED VIEW {view} WITH {data}; COMMIT");
        let refreshed = to.batch_execute(&refresh).await;
        if let Err(error) = refreshed.with_context(|| format!("cannot refresh {view}")) {
            if retry::is_transient(&error) {
                return Err(error);
            }
            to.batch_execute("ROLLBACK").await?;
            refusals.push(error);
        }
    }
    Ok(refusals)
}

impl Import<'_> {
    /// Refreshes as [`refresh`] does, where a view's failure must not keep the rows from moving.
    pub(crate) async fn refresh_views_or_warn(
        &self,
        source: &Client,
        from: &Client,
        to: &Client,
    ) -> Result<()> {
        for refusal in refresh(source, from, to).await? {
            self.warn(format!(
                "{refusal:#}\nhint: it is out of date until you mend the cause, and refresh it"
            ));
        }
        Ok(())
    }
}
