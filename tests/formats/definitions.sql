-- What the fixtures of format 6 and later hold beside the tables of schema.sql.
CREATE EXTENSION citext;
CREATE TABLE members (id int PRIMARY KEY, email citext, credit bigint NOT NULL DEFAULT 0);
INSERT INTO members VALUES (1, 'Ann@example.com'), (2, 'bob@example.com');
CREATE VIEW anns AS SELECT id FROM members WHERE email = 'ANN@example.com';

CREATE FUNCTION credit_of(member int) RETURNS bigint STABLE RETURN (SELECT credit FROM members WHERE id = member);
CREATE PROCEDURE move_credit(source int, target int, amount bigint) BEGIN ATOMIC
    UPDATE members SET credit = credit - amount WHERE id = source;
    UPDATE members SET credit = credit + amount WHERE id = target;
END;

CREATE TABLE gifts (id int, year int, member int, amount bigint, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE TABLE gifts_30 PARTITION OF gifts FOR VALUES IN (30);
CREATE TABLE gifts_31 PARTITION OF gifts FOR VALUES IN (31);
CREATE FUNCTION post_gift() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN UPDATE members SET credit = credit + NEW.amount WHERE id = NEW.member; RETURN NULL; END';
CREATE FUNCTION ignore_gift() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER post AFTER INSERT ON gifts FOR EACH ROW EXECUTE FUNCTION post_gift();
-- Release 0.4.0 leaves this one on the partitions.
CREATE TRIGGER dropped AFTER INSERT ON gifts FOR EACH ROW EXECUTE FUNCTION ignore_gift();
DROP TRIGGER dropped ON gifts;

CREATE PUBLICATION all_gifts FOR TABLE gifts;
SELECT FROM pg_create_logical_replication_slot('gifts', 'pgoutput');
INSERT INTO gifts VALUES (1, 30, 1, 100), (2, 31, 2, 50);
