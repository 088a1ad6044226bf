CREATE TABLE currencies (code text PRIMARY KEY, rate numeric(12, 6) NOT NULL);

CREATE TABLE users (
    id bigint PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL, country text NOT NULL,
    tier text NOT NULL, referrer bigint, joined_at timestamptz NOT NULL);
CREATE INDEX ON users (lower(name) text_pattern_ops);
CREATE INDEX ON users (referrer);

CREATE TABLE wallets (
    id bigint PRIMARY KEY, user_id bigint NOT NULL, currency text NOT NULL, kind text NOT NULL,
    balance numeric(18, 2) NOT NULL, is_frozen boolean NOT NULL);
CREATE INDEX ON wallets (user_id);

CREATE TABLE transfers (
    id bigint PRIMARY KEY, reference text NOT NULL UNIQUE, payer bigint NOT NULL, payee bigint NOT NULL,
    amount numeric(18, 2) NOT NULL, currency text NOT NULL, status text NOT NULL, created_at timestamptz NOT NULL, details jsonb);
CREATE INDEX ON transfers (payer, created_at);
CREATE INDEX ON transfers (payee, created_at);
CREATE INDEX ON transfers (status);
CREATE INDEX ON transfers (created_at);

CREATE TABLE postings (
    id bigint PRIMARY KEY, transfer_id bigint NOT NULL, wallet_id bigint NOT NULL, amount numeric(18, 2) NOT NULL, created_at timestamptz NOT NULL);
CREATE INDEX ON postings (wallet_id, created_at);
CREATE INDEX ON postings (transfer_id);

CREATE TABLE holds (wallet_id bigint, id bigint, amount numeric(18, 2) NOT NULL, expires_at timestamptz NOT NULL, PRIMARY KEY (wallet_id, id));

CREATE TABLE jobs (id bigint PRIMARY KEY, priority int NOT NULL, run_at timestamptz NOT NULL, state text NOT NULL);
CREATE INDEX ON jobs (priority DESC, run_at);
CREATE INDEX ON jobs (run_at) WHERE state = 'failed';

INSERT INTO currencies VALUES ('EUR', 1), ('USD', 0.92), ('GBP', 1.17), ('CHF', 1.04), ('ISK', 0.0067);
