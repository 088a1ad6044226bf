-- What each backup holds beside the tables of schema.sql.
CREATE ROLE app LOGIN PASSWORD 'sesame';
CREATE ROLE staff ROLE app;
CREATE DATABASE shop OWNER app;
ALTER DATABASE shop SET search_path = sales;
CREATE TABLE dropped AS SELECT generate_series(1, 100) AS id;
DROP TABLE dropped;
CREATE TABLE keyless AS SELECT repeat('x', 3000000) AS wide;
CREATE SEQUENCE unused START 5;

\connect shop
CREATE SCHEMA sales AUTHORIZATION staff;
CREATE DOMAIN remark AS text CHECK (VALUE <> '');
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START -10 INCREMENT -5) PRIMARY KEY, note remark);
GRANT SELECT, INSERT ON orders TO staff;
CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := upper(NEW.note); RETURN NEW; END';
CREATE TRIGGER shout BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION shout();
INSERT INTO orders (note) VALUES ('a');
