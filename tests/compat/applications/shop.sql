-- One of each thing that tools read back.
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE SEQUENCE invoice_numbers START 1000 INCREMENT 10;
CREATE TABLE customers (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    email varchar(200) NOT NULL UNIQUE,
    tags text[] DEFAULT '{}',
    details jsonb,
    joined timestamptz(3) NOT NULL DEFAULT now()
);
CREATE TABLE invoices (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    number integer DEFAULT nextval('invoice_numbers'),
    customer uuid NOT NULL REFERENCES customers ON DELETE CASCADE,
    state state NOT NULL DEFAULT 'open',
    net numeric(12, 2) CHECK (net >= 0),
    gross numeric GENERATED ALWAYS AS (net * 1.2) STORED
);
CREATE TABLE lines (invoice bigint REFERENCES invoices, place serial, note text, PRIMARY KEY (invoice, place));
CREATE INDEX ON invoices (customer, number DESC) WHERE state = 'open';
CREATE UNIQUE INDEX ON customers (lower(email));
CREATE INDEX ON customers USING gin (details);
COMMENT ON TABLE lines IS 'What was sold';
COMMENT ON COLUMN invoices.net IS 'Before tax';
