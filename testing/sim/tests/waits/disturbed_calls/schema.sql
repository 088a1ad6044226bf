CREATE TABLE accounts (id int PRIMARY KEY, owner int UNIQUE, balance bigint, visits int DEFAULT 0);
CREATE TABLE journal (step int, amount bigint);
CREATE TABLE payments (n int);

CREATE FUNCTION noted(step int, amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO journal VALUES (step, amount);
    RAISE NOTICE 'step % notes %', step, amount;
    RETURN amount;
END $$;

CREATE FUNCTION next_due(dues refcursor, reopens bool) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE due bigint;
BEGIN
    FETCH dues INTO due;
    IF reopens THEN
        CLOSE dues;
        OPEN dues FOR SELECT generate_series(due + 50, due + 99);
    END IF;
    RETURN due;
END $$;

CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql AS $$
    SELECT set_config('my.count', (current_setting('my.count')::int + 1)::text, false)::bigint
$$;

CREATE FUNCTION locked() RETURNS bigint LANGUAGE sql AS 'SELECT pg_try_advisory_lock_shared(7)::int';

CREATE FUNCTION fresh_payments() RETURNS bigint LANGUAGE sql AS $$
    SELECT count(*) FROM pg_logical_slot_get_changes('books', NULL, NULL) WHERE data LIKE 'table public.payments:%'
$$;

CREATE FUNCTION credit(who int, amount bigint) RETURNS void LANGUAGE sql AS
    'UPDATE accounts SET balance = balance + amount WHERE owner = who';

CREATE PROCEDURE carry_out(command text, commits bool) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE command;
    IF commits THEN COMMIT; END IF;
END $$;

CREATE TABLE orders (who int, amount bigint, is_deferred bool);
CREATE FUNCTION fill_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM credit(NEW.who, NEW.amount);
    RETURN NULL;
END $$;
CREATE TRIGGER at_once AFTER INSERT ON orders FOR EACH ROW WHEN (NOT NEW.is_deferred) EXECUTE FUNCTION fill_order();
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON orders INITIALLY DEFERRED
    FOR EACH ROW WHEN (NEW.is_deferred) EXECUTE FUNCTION fill_order();
