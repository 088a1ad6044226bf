-- A shop with {rows} payments. Every table is filled from a series, so both systems get the same rows.
CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL, country text NOT NULL, referrer bigint, profile jsonb, spent numeric NOT NULL DEFAULT 0);
INSERT INTO customers SELECT n, 'user' || n || '@example.com', md5(n::text), (ARRAY['de', 'fr', 'us', 'us', 'jp'])[n % 5 + 1], nullif(n / 3, 0), jsonb_build_object('tier', n % 7)
    FROM generate_series(1, {rows} / 10) n;
CREATE INDEX ON customers (referrer);

CREATE TABLE payments (id bigint PRIMARY KEY, customer bigint NOT NULL, amount numeric(12, 2) NOT NULL, at timestamp NOT NULL, state text NOT NULL, note text);
INSERT INTO payments SELECT n, n::bigint * 7919 % ({rows} / 10) + 1, n % 9973 / 100.0, timestamp '2025-01-01' + n * interval '5 min', CASE WHEN n % 50 = 0 THEN 'open' ELSE 'paid' END, 'order ' || n
    FROM generate_series(1, {rows}) n;
CREATE INDEX ON payments (at);
CREATE INDEX ON payments (customer, at);

CREATE TABLE refunds (id bigint PRIMARY KEY, payment bigint NOT NULL, amount numeric(12, 2));
INSERT INTO refunds SELECT n, n * 10, 1 FROM generate_series(1, {rows} / 10) n;
CREATE INDEX ON refunds (payment);

CREATE TABLE periods AS SELECT day AS starts, day + interval '3 days' AS ends
    FROM generate_series(timestamp '2025-01-01', timestamp '2025-01-01' + {rows} * interval '5 min', '3 days') day;

CREATE TABLE chain (id int PRIMARY KEY, next int);
INSERT INTO chain SELECT n, nullif(n, 500) + 1 FROM generate_series(1, 500) n;

CREATE TABLE events (id bigserial PRIMARY KEY, kind text NOT NULL, amount bigint, at timestamptz NOT NULL DEFAULT now());
CREATE TABLE lines (payment bigint NOT NULL REFERENCES payments ON DELETE CASCADE, number int NOT NULL, sku text NOT NULL, PRIMARY KEY (payment, number));
INSERT INTO lines SELECT n / 2 + 1, n % 2, 'sku' || n % 500 FROM generate_series(0, {rows} / 10 - 1) n;

CREATE TABLE readings (id bigint PRIMARY KEY, at timestamp NOT NULL, value int);
INSERT INTO readings SELECT n, timestamp '2025-01-01' + n * interval '1 min', n % 100 FROM generate_series(1, {rows}) n;
CREATE INDEX ON readings (at);

CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
CREATE TABLE prices (id bigserial PRIMARY KEY, sku text UNIQUE, cents bigint, updated_at timestamptz);
INSERT INTO prices (sku, cents) SELECT 'sku' || n, 0 FROM generate_series(1, {rows} / 10) n;
CREATE TRIGGER stamp BEFORE UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION stamp();

CREATE TABLE stock (id int PRIMARY KEY, units int NOT NULL);
INSERT INTO stock SELECT n, 100 FROM generate_series(1, {rows} / 100) n;
CREATE TABLE stock_history (id bigserial PRIMARY KEY, stock int, before int, after int, at timestamptz DEFAULT now());
CREATE FUNCTION record_stock() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO stock_history (stock, before, after) VALUES (NEW.id, OLD.units, NEW.units); RETURN NULL; END';
CREATE TRIGGER record AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION record_stock();

CREATE TABLE orders (id bigint PRIMARY KEY, customer bigint NOT NULL, country text);
CREATE FUNCTION fill_country() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT country INTO NEW.country FROM customers WHERE id = NEW.customer; RETURN NEW; END';
CREATE TRIGGER fill BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION fill_country();

CREATE TABLE charges (id bigint PRIMARY KEY, customer bigint NOT NULL, amount numeric NOT NULL);
CREATE FUNCTION add_charge() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE customers SET spent = spent + NEW.amount WHERE id = NEW.customer; RETURN NULL; END';
CREATE TRIGGER total AFTER INSERT ON charges FOR EACH ROW EXECUTE FUNCTION add_charge();

CREATE TABLE jobs (id bigint PRIMARY KEY, state text NOT NULL);
CREATE INDEX ON jobs (id) WHERE state = 'new';

CREATE FUNCTION payments_as_of(timestamp) RETURNS SETOF payments STABLE LANGUAGE sql AS 'SELECT * FROM payments WHERE at <= $1';
CREATE FUNCTION with_tax(amount numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT amount * 1.2';
CREATE FUNCTION is_open(state text) RETURNS boolean STABLE LANGUAGE sql AS $$SELECT state = 'open'$$;
CREATE FUNCTION country_of(customer bigint) RETURNS text STABLE LANGUAGE sql AS 'SELECT country FROM customers WHERE id = $1';
CREATE FUNCTION total_of_first(count int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE total numeric := 0; one numeric;
BEGIN
    FOR n IN 1..count LOOP
        SELECT amount INTO one FROM payments WHERE id = n;
        total := total + one;
    END LOOP;
    RETURN total;
END $$;
