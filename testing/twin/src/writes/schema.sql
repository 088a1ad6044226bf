CREATE DOMAIN cash AS numeric(8, 2) CHECK (VALUE >= 0);
CREATE TABLE owners (id int PRIMARY KEY);
INSERT INTO owners SELECT generate_series(0, 5);
CREATE TABLE log (line text);

CREATE FUNCTION poke(target int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    UPDATE t SET hits = hits + 1 WHERE id = target;
    RETURN 1;
END $$;
CREATE FUNCTION census() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
CREATE FUNCTION holders(wanted text) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t WHERE code = wanted); END $$;
CREATE FUNCTION recode(i bigint, n bigint) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
    UPDATE t SET code = upper(code), amount = amount + 1 WHERE id = i AND k = n AND code <> upper(code);
    RETURN FOUND;
END $$;
CREATE FUNCTION third(whole anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN whole / 3 - 1; END $$;

CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_WHEN, TG_OP, to_jsonb(OLD) - 'hits',
        -- A BEFORE trigger may not read a new row's generated column.
        to_jsonb(NEW) - 'hits' - CASE TG_WHEN WHEN 'BEFORE' THEN 'y' ELSE '' END));
    RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
    NEW.price := NEW.price / 3;
    NEW.amount := NEW.amount - 3.333;
    RETURN NEW;
END $$;
CREATE FUNCTION adjust_record() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
    SELECT NEW.price, NEW.amount INTO r;
    r.price := r.price / 7;
    r.amount := r.amount - r.price * 3;
    NEW.amount := r.amount;
    RETURN NEW;
END $$;
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF coalesce(NEW.id, OLD.id) % 4 = 3 THEN RETURN NULL; END IF;
    RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION steer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.id % 3 = 2 THEN NEW.k := (NEW.k + 1) % 6; END IF;
    RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF pg_trigger_depth() = 1 THEN PERFORM poke(0); END IF;
    RETURN coalesce(NEW, OLD);
END $$
