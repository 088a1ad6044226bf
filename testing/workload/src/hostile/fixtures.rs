//! The tables that scripts share, in the schema `hostile`.

use anyhow::Context;

use super::boundaries;
use super::bystander;
use super::catalog::{Catalog, Type};
use crate::connection::Error;
use crate::{Target, TcpConnection};

pub const SAMPLE_ROWS: usize = 24;
const SCHEMA: &str = "
    DROP SCHEMA IF EXISTS hostile CASCADE;
    CREATE SCHEMA hostile;
    SET search_path = hostile;
    CREATE TYPE mood AS ENUM ('sad', 'glad');
    CREATE SEQUENCE counter;
    CREATE TABLE many (id int PRIMARY KEY, v int);
    INSERT INTO many SELECT g, g FROM generate_series(1, 100000) g";

/// Makes the tables afresh, the bystanders' too, and reads the server's catalogs.
pub async fn create(target: &Target) -> anyhow::Result<Catalog> {
    target.expect_reachable().await?;
    let create = async {
        let mut connection = target.connect(0, &[]).await?;
        connection.query(SCHEMA).await?;
        let catalog = Catalog::read(&mut connection).await?;
        create_samples(&mut connection, &catalog).await?;
        bystander::create(&mut connection, target.coordinators().len()).await?;
        Ok::<_, Error>(catalog)
    };
    create.await.context("making the hostile client's tables")
}

/// Makes `samples`, which has a column of each type, full of the boundary values that it accepts.
async fn create_samples(connection: &mut TcpConnection, catalog: &Catalog) -> Result<(), Error> {
    let column = |ty: &Type| Some(format!(", {} {}", ty.column()?, ty.sql));
    let columns: String = catalog.column_types().filter_map(column).collect();
    let create = format!(
        "CREATE TABLE samples (id int PRIMARY KEY{columns});
        INSERT INTO samples (id) SELECT generate_series(1, {SAMPLE_ROWS})"
    );
    connection.query(&create).await?;
    for ty in catalog.column_types() {
        let column = ty.column().expect("it is a column's type");
        let values = sample_values(ty, catalog);
        // A short list is repeated, which leaves the last row null.
        let period = values.len().min(SAMPLE_ROWS);
        for (value, place) in values.iter().zip(0..) {
            let update = format!(
                "UPDATE samples SET {column} = {value}
                WHERE (id - 1) % {period} = {place} % {period} AND id < {SAMPLE_ROWS}"
            );
            match connection.query(&update).await {
                Err(Error::Server(refusal)) if refusal.code != "XX000" => {}
                outcome => drop(outcome?),
            }
        }
    }
    Ok(())
}

fn sample_values(ty: &Type, catalog: &Catalog) -> Vec<String> {
    let element = ty.element.and_then(|oid| catalog.types[&oid].column());
    let pool = boundaries::pool(element.as_ref().map_or(&ty.name, |_| "arrays"));
    let listed = pool.into_iter().flat_map(|it| &it.small);
    let literals = listed.map(|text| format!("'{}'", text.replace('\'', "''")));
    let pairs = element.map(|it| vec![format!("ARRAY[{it}, {it}]"); 5]);
    pairs.into_iter().flatten().chain(literals).collect()
}
