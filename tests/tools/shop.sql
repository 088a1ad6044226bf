-- A schema with a little of everything, and a few awkward rows.
CREATE SCHEMA audit;
COMMENT ON SCHEMA audit IS 'Who did what';
CREATE TYPE status AS ENUM ('open', 'frozen', 'closed');
COMMENT ON TYPE status IS 'Of an account';
CREATE SEQUENCE ticket START 100 INCREMENT 5 MAXVALUE 100000 CYCLE;

CREATE TABLE customers (
    id serial PRIMARY KEY,
    email varchar(80) NOT NULL UNIQUE CHECK (email LIKE '%@%'),
    name text DEFAULT 'nobody''s' CHECK (length(name) BETWEEN 1 AND 50),
    fax text,
    tags text[] DEFAULT '{}',
    born date CHECK (born > '1900-01-01'),
    profile jsonb DEFAULT '{"tier": 1}',
    "Is Active" boolean NOT NULL DEFAULT true
);
ALTER TABLE customers DROP COLUMN fax;
CREATE UNIQUE INDEX customers_lower ON customers (lower(email));
CREATE INDEX customers_prefix ON customers (email varchar_pattern_ops);

CREATE TABLE accounts (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    customer integer NOT NULL REFERENCES customers ON DELETE CASCADE,
    currency char(3) NOT NULL CHECK (currency IN ('EUR', 'USD')),
    balance numeric(18, 2) NOT NULL DEFAULT 0 CHECK (balance >= 0),
    overdraft bigint DEFAULT -1,
    state status DEFAULT 'open',
    opened timestamptz(3) NOT NULL DEFAULT now(),
    UNIQUE (customer, currency),
    CONSTRAINT closed_is_empty CHECK (state <> 'closed' OR (balance = 0 AND overdraft IS NULL))
);
CREATE INDEX ON accounts (customer, opened DESC) WHERE state <> 'closed';
COMMENT ON TABLE accounts IS 'Money';
COMMENT ON COLUMN accounts.balance IS 'Never negative';

CREATE TABLE audit.events (
    number bigint GENERATED ALWAYS AS IDENTITY,
    ticket integer DEFAULT nextval('ticket'),
    customer integer,
    currency char(3),
    at timestamp DEFAULT CURRENT_TIMESTAMP,
    took interval DEFAULT '1 minute',
    body bytea,
    score double precision DEFAULT 0.5,
    doubled double precision GENERATED ALWAYS AS (score * 2) STORED,
    FOREIGN KEY (customer, currency) REFERENCES accounts (customer, currency)
        MATCH FULL ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED
);

CREATE VIEW holdings AS SELECT c.name,
    sum(a.balance) AS total
   FROM customers c
     JOIN accounts a ON a.customer = c.id
  GROUP BY c.name;
CREATE VIEW great_holdings AS SELECT holdings.name
   FROM holdings
  WHERE holdings.total > 100::numeric;
CREATE VIEW by_key AS SELECT customers.name FROM customers GROUP BY customers.id;

INSERT INTO customers (email, name, tags, born, profile) VALUES
    ('ada@example.com', 'Ada', '{founder,"two words",NULL}', '1915-12-10', '{"b": [1, 2.50], "a": null}'),
    ('bo@example.com', E'tab\there\\and\nline', NULL, NULL, NULL),
    ('zoë@example.com', DEFAULT, DEFAULT, '2000-02-29', DEFAULT);
INSERT INTO accounts VALUES
    ('00000000-0000-4000-8000-000000000001', 1, 'EUR', 1200.5, 100, 'open', '2024-03-31 02:30:00.123+02'),
    ('00000000-0000-4000-8000-000000000002', 1, 'USD', 0, NULL, 'closed', '2020-01-01 00:00+00'),
    ('00000000-0000-4000-8000-000000000003', 2, 'EUR', 7, -1, 'frozen', 'infinity');
INSERT INTO audit.events (customer, currency, at, took, body, score) VALUES
    (1, 'EUR', '2024-04-01 12:00', '1 year 2 days 03:04:05.6', '\x00ff5c', 0.1),
    (NULL, NULL, NULL, '-1 day', '', 'NaN');
