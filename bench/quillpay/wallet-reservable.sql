CREATE TABLE IF NOT EXISTS currencies (code text PRIMARY KEY);

CREATE TABLE IF NOT EXISTS postings (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    transfer bigint NOT NULL REFERENCES transfers,
    account  bigint NOT NULL REFERENCES accounts,
    currency text NOT NULL REFERENCES currencies,
    amount   numeric(20, 2) NOT NULL,
    at       timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX IF NOT EXISTS postings_of_account ON postings (account, at);

CREATE TABLE IF NOT EXISTS outbox (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    status  text NOT NULL DEFAULT 'new',
    payload jsonb NOT NULL
);
CREATE INDEX IF NOT EXISTS outbox_by_status ON outbox (status, id);

CREATE TABLE IF NOT EXISTS turnover (
    currency   text PRIMARY KEY REFERENCES currencies,
    total      numeric(20, 2) NOT NULL CHECK (total >= 0),
    updated_at timestamptz NOT NULL DEFAULT now()
);

INSERT INTO currencies VALUES ('EUR') ON CONFLICT DO NOTHING;
INSERT INTO turnover VALUES ('EUR', 0) ON CONFLICT DO NOTHING;

-- Ledgerline only. It stays in force until the next load, so run this script last.
ALTER TABLE turnover ALTER COLUMN total SET (reservable = true);
