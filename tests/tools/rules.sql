-- Rules, a trigger on a view and an event trigger, for a dump to carry.
CREATE TABLE kept (id int PRIMARY KEY, amount int);
INSERT INTO kept VALUES (1, 5);
CREATE VIEW total AS SELECT sum(amount) AS amount FROM kept;
CREATE RULE no_delete AS ON DELETE TO kept WHERE old.amount > 0 DO INSTEAD NOTHING;
CREATE RULE no_update AS ON UPDATE TO total DO INSTEAD NOTHING;
CREATE RULE idle AS ON UPDATE TO kept DO INSTEAD NOTHING;
ALTER TABLE kept DISABLE RULE idle;
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_notify(''kept'', ''''); RETURN NEW; END';
CREATE TRIGGER keep INSTEAD OF INSERT ON total FOR EACH ROW EXECUTE FUNCTION keep();
CREATE FUNCTION announce() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY schema; END';
CREATE EVENT TRIGGER announce ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'DROP TABLE') EXECUTE FUNCTION announce();
