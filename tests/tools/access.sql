-- Roles, and objects with every kind of privilege.
CREATE ROLE staff;
CREATE ROLE "Shop Keeper" LOGIN CREATEDB CONNECTION LIMIT 3 VALID UNTIL '2100-01-01 00:00+00'
  PASSWORD 'SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU=';
CREATE ROLE teller LOGIN NOINHERIT;
COMMENT ON ROLE staff IS 'All who work here';
ALTER ROLE teller SET statement_timeout = '5s';
GRANT staff TO "Shop Keeper" WITH ADMIN OPTION GRANTED BY postgres;
GRANT pg_read_all_data, staff TO teller GRANTED BY postgres;

CREATE SCHEMA till AUTHORIZATION "Shop Keeper";
REVOKE USAGE ON SCHEMA public FROM PUBLIC;
GRANT USAGE ON SCHEMA till, public TO staff;
SET ROLE "Shop Keeper";
ALTER DEFAULT PRIVILEGES IN SCHEMA till GRANT SELECT ON TABLES TO staff;
ALTER DEFAULT PRIVILEGES REVOKE USAGE ON TYPES FROM PUBLIC;
CREATE TYPE till.coin AS ENUM ('penny');
CREATE TABLE till.sales (id serial PRIMARY KEY, total bigint, note text);
CREATE VIEW till.totals AS SELECT 1 AS total;
GRANT INSERT ON till.sales TO staff WITH GRANT OPTION;
GRANT UPDATE (note) ON till.sales TO teller;
GRANT USAGE ON SEQUENCE till.sales_id_seq TO PUBLIC;
REVOKE TRUNCATE ON till.sales FROM "Shop Keeper";
SET ROLE staff;
GRANT INSERT ON till.sales TO teller;
