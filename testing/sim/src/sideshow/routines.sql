CREATE TABLE tills (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE moves (id bigint PRIMARY KEY, payer bigint, payee bigint, amount bigint);
CREATE TABLE move_legs (move bigint, till bigint, amount bigint, PRIMARY KEY (move, till));

-- Reads nothing, and so can be committed blind.
CREATE FUNCTION move_blind(request bigint, source bigint, target bigint, money bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    remaining bigint;
BEGIN
    INSERT INTO moves VALUES (request, source, target, money) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN RETURN 0; END IF;
    PERFORM FROM tills WHERE id IN (source, target) ORDER BY id FOR UPDATE;
    UPDATE tills SET balance = balance - money WHERE id = source AND balance >= money
    RETURNING balance INTO remaining;
    IF NOT FOUND THEN RAISE check_violation; END IF;
    UPDATE tills SET balance = balance + money WHERE id = target;
    RETURN remaining;
END $$;

-- Loses an update unless each statement sees all that committed before the locks were granted.
CREATE FUNCTION move_by_reading(request bigint, source bigint, target bigint, money bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    till tills;
BEGIN
    INSERT INTO moves VALUES (request, source, target, money);
    PERFORM FROM tills WHERE id IN (source, target) ORDER BY id FOR UPDATE;
    FOR till IN SELECT * FROM tills WHERE id IN (source, target) LOOP
        UPDATE tills SET balance = till.balance + CASE id WHEN source THEN -money ELSE money END
        WHERE id = till.id;
    END LOOP;
    RETURN 0;
END $$;

CREATE FUNCTION move_after_a_slip(request bigint, source bigint, target bigint, money bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tills SET balance = balance + 1000000 WHERE id = target;
    UPDATE tills SET balance = balance - 1000000 WHERE id = source;
    RETURN -1;
EXCEPTION WHEN check_violation THEN
    RETURN move_blind(request, source, target, money);
END $$;

CREATE PROCEDURE move_and_commit(request bigint, source bigint, target bigint, money bigint)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tills SET balance = balance + 1 WHERE id = source;
    ROLLBACK;
    PERFORM move_by_reading(request, source, target, money);
    COMMIT;
END $$;

CREATE FUNCTION post_leg() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tills SET balance = balance + NEW.amount WHERE id = NEW.till;
    RETURN NULL;
END $$;
CREATE TRIGGER post_leg AFTER INSERT ON move_legs FOR EACH ROW EXECUTE FUNCTION post_leg();

CREATE FUNCTION check_legs() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(amount) FROM move_legs WHERE move = NEW.move) <> 0 THEN RAISE check_violation; END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_legs AFTER INSERT ON move_legs DEFERRABLE INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION check_legs();

CREATE FUNCTION unexplained(till tills) RETURNS bigint STABLE LANGUAGE sql
RETURN till.balance - 20
    - (SELECT coalesce(sum(amount), 0) FROM moves WHERE payee = till.id)
    + (SELECT coalesce(sum(amount), 0) FROM moves WHERE payer = till.id)
    - (SELECT coalesce(sum(amount), 0) FROM move_legs WHERE move_legs.till = (unexplained.till).id);
