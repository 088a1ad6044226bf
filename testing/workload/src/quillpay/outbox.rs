//! The tables that only the `wallet` style writes: an outbox, and the total of its amounts.

use super::bank::DUPLICATE_TABLE;
use super::load::apply_once;
use crate::session::Session;

/// In the order in which they can be dropped.
pub const TABLES: [&str; 3] = ["bank_outbox", "bank_turnover", "bank_currencies"];

const CREATE: &str = "
    CREATE TABLE bank_currencies (code text PRIMARY KEY);
    CREATE TABLE bank_turnover (currency text PRIMARY KEY, total bigint NOT NULL, held bigint NOT NULL,
        updated_at timestamptz, CHECK (total >= held));
    CREATE TABLE bank_outbox (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        status text NOT NULL DEFAULT 'new', currency text NOT NULL REFERENCES bank_currencies,
        transfer bigint NOT NULL, amount bigint NOT NULL);
    CREATE INDEX ON bank_outbox (status, id);
    INSERT INTO bank_currencies VALUES ('EUR');
    INSERT INTO bank_turnover VALUES ('EUR', 0, 0)";

/// Does nothing if they exist. A run calls this too, since a bank that an earlier release loaded has none.
pub async fn create(session: &mut Session) -> anyhow::Result<()> {
    apply_once(session, CREATE, DUPLICATE_TABLE).await
}
